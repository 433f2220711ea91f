"""Files that are open when a mount is detached (umount -l) go on giving right answers, or fail.

The node keeps serving them, as it does for a moment in every clean stop. Exits 1 on an old or absurd size, or on zeroes.
"""
from kernel_cases import *


def detached(cluster, a, b, meanwhile):
    save(b, b"x" * 10000)
    fd, (out, into) = os.open(a, os.O_RDONLY), os.pipe()
    os.sendfile(into, fd, 0, 10000), os.read(out, 10000)
    assert libc.umount2(cluster.mounts[0].encode(), 2) == 0
    meanwhile()
    looks = [lambda: os.lseek(fd, 0, os.SEEK_END), lambda: os.sendfile(into, fd, 0, 20000)]
    seen = [(thread := in_background(look), thread.join(10), thread.result)[2] for look in looks]
    size = os.stat(b).st_size
    cluster.processes[0].kill(), cluster.processes[0].wait(), cluster.start(0), cluster.wait(lambda: cluster.is_mounted(0))
    seen = [it[0] if it else "no answer" for it in seen]
    is_wrong = any(isinstance(it, int) and it != size for it in seen)
    return is_wrong, f"the file has {size} bytes; lseek(SEEK_END) gave {seen[0]}, and sendfile {seen[1]}"


def truncated_elsewhere(cluster, a, b, c):
    return detached(cluster, a, b, lambda: (os.truncate(b, 10), time.sleep(1)))


def after_a_pause(cluster, a, b, c):
    def pause():
        cluster.signal(0, signal.SIGSTOP), time.sleep(3), cluster.signal(0, signal.SIGCONT), time.sleep(5)
    return detached(cluster, a, b, pause)


main([truncated_elsewhere, after_a_pause])

"""Files that are open when a mount is detached (umount -l) go on giving right answers, or fail.

The node serves them until it has stopped. The same holds if the mount's path comes to lead elsewhere. Exits 1 on an old or absurd size, or on zeroes.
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


def out_of_sight(a, b, hide, show):
    """The mount is still attached, so nothing may fail."""
    save(b, b"x" * 10000)
    fd, other, (out, into) = os.open(a, os.O_RDONLY), os.open(b, os.O_WRONLY), os.pipe()
    os.sendfile(into, fd, 0, 10000), os.read(out, 10000)
    hide()
    try:
        os.ftruncate(other, 10)
        seen = [os.lseek(fd, 0, os.SEEK_END), os.sendfile(into, fd, 0, 20000)]
    finally:
        show(), os.close(fd), os.close(other)
    return seen != [10, 10], f"the file has 10 bytes; lseek(SEEK_END) gave {seen[0]}, and sendfile {seen[1]}"


def under_a_renamed_directory(cluster, a, b, c):
    above = os.path.dirname(cluster.mounts[0])
    return out_of_sight(a, b, lambda: os.rename(above, f"{above}.moved"), lambda: os.rename(f"{above}.moved", above))


def under_another_mount(cluster, a, b, c):
    place = cluster.mounts[0]
    return out_of_sight(a, b, lambda: common.run("mount", "-t", "tmpfs", "cover", place), lambda: common.run("umount", place))


main([truncated_elsewhere, after_a_pause, under_a_renamed_directory, under_another_mount])

"""A write waits beyond its user's share, and its bytes are in a mapping whose pages are dropped meanwhile.

Its turn comes while the cluster is still out of reach, so the node waits for a page of its own mount. The node is then killed.
Exits 1 if the node or the program does not end.
"""
from programs import *

import resource

THREADS = 520


def case(cluster):
    def fill_the_share(files):
        threading.stack_size(1 << 18)
        [in_background(lambda it=it: os.write(it, data)) for it in files], time.sleep(999)

    def map_source():
        source = Map(os.open(f"{top}/source", os.O_RDONLY), MIB, mmap.PROT_READ)
        libc.madvise(ctypes.c_void_p(source.at), MIB, mmap.MADV_RANDOM), source.load(0, MIB)
        return source, create("target")

    def create(name):
        os.fsync(file := os.open(f"{top}/{name}", os.O_WRONLY | os.O_CREAT))
        return file
    top, node, data = cluster.mounts[0], cluster.processes[0], bytes(MIB)
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    save(f"{top}/source", data)
    filler = Program(lambda: common.each(create, range(THREADS), 8), fill_the_share)
    writer = Program(map_source, lambda it: libc.write(it[1], ctypes.c_void_p(it[0].at), MIB))
    [cluster.processes[other].send_signal(signal.SIGSTOP) for other in (1, 2)]
    filler.go(), time.sleep(0.7), writer.go(), time.sleep(8)
    os.kill(filler.pid, signal.SIGKILL), time.sleep(3)
    node.kill()
    has_ended = cluster.wait(lambda: node.poll() is not None, 60)
    if has_ended:
        # The call waits for the next node.
        [cluster.processes[other].send_signal(signal.SIGCONT) for other in (1, 2)], cluster.start(0)
    answer = writer.answer(30)
    say(f"the node has {'' if has_ended else 'not '}ended, and the write gave {answer}")
    if not has_ended:
        os._exit(1)  # The cluster would wait for it for ever.
    return answer is None


common.judge(case, 3, "--capacity", "1GiB")

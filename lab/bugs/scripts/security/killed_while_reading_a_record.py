"""A `writev` appends a record of 300 parts, of which the last four lie in a mapping of the mount that has not been read yet.

The kernel splits the call, as it does before Linux 6.13, so the node reads the record from its caller and waits for those pages.
The cluster has been out of reach for longer than a lease, and the node is killed. Controls: with `ahead` there is no `MADV_RANDOM`,
and with `new_kernel` the call is not split.
It needs a mount namespace of its own. Exits 1 if the node or the program does not end.
"""
from programs import *

LIMIT = "/proc/sys/fs/fuse/max_pages_limit"


def case(cluster):
    def prepare():
        source = Map(os.open(f"{top}/source", os.O_RDONLY), MIB, mmap.PROT_READ)
        "ahead" in sys.argv or libc.madvise(ctypes.c_void_p(source.at), MIB, mmap.MADV_RANDOM)
        os.write(log := os.open(f"{top}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), b"."), os.fsync(log)
        return log, [bytes(100)] * 296 + [(ctypes.c_char * 100).from_address(source.at + it * PAGE) for it in range(4)]
    top, node = cluster.mounts[0], cluster.processes[0]
    save(f"{cluster.mounts[1]}/source", os.urandom(MIB))
    writer = Program(prepare, lambda it: in_background(lambda: os.writev(*it)).join())
    [cluster.processes[other].send_signal(signal.SIGSTOP) for other in (1, 2)]
    time.sleep(8), writer.go(), time.sleep(3)
    node.kill()
    has_ended = cluster.wait(lambda: node.poll() is not None, 30)
    if has_ended:
        # The call waits for the next node.
        [cluster.processes[other].send_signal(signal.SIGCONT) for other in (1, 2)], cluster.start(0)
    has_returned = writer.answer(10) is not None
    say(f"the node has ended: {has_ended}; the call has returned: {has_returned}")
    if not has_ended:
        for thread in glob.glob(f"/proc/{node.pid}/task/*"):
            say(open(f"{thread}/comm").read().strip(), open(f"{thread}/wchan").read())
        os._exit(1)  # The cluster would wait for it for ever.
    return not has_returned


if os.path.exists(LIMIT) and "new_kernel" not in sys.argv:
    assert common.run("mount", "--bind", "-o", "ro", LIMIT, LIMIT)[0] == 0
common.judge(case, 3, "--capacity", "1GiB")

"""A write waits beyond its user's share, and its bytes are in a mapping whose pages are dropped meanwhile.

Its turn comes while the cluster is still out of reach, so the node waits for a page of its own mount. The other machines are then gone for good,
and the operator founds the council anew, for which the node replaces itself. Controls: `ahead` has no `MADV_RANDOM`, and `idle` no such write.
Exits 1 if the node does not serve again.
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
        "ahead" in sys.argv or libc.madvise(ctypes.c_void_p(source.at), MIB, mmap.MADV_RANDOM)
        source.load(0, MIB)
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
    filler.go(), time.sleep(0.7), "idle" in sys.argv or writer.go(), time.sleep(8)
    os.kill(filler.pid, signal.SIGKILL), time.sleep(3)
    [(cluster.processes[other].kill(), cluster.processes[other].wait()) for other in (1, 2)]
    status, text = common.run("larkfs", "accept-loss", "--yes", "--gone", "node-1,node-2", cluster.disk(0) / "data", limit=45)
    has_returned = (cluster.home / "0.log").read_text().count(" serving ") > 1
    say(f"accept-loss gave {status}, and the node serves again: {has_returned}; its state is {state(node.pid)}")
    return not has_returned


common.judge(case, 3, "--capacity", "1GiB")

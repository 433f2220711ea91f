"""A walk that Linux has repeated once already meets a directory that the kernel cannot move yet, because a `rename` is slow.

The path begins with a symbolic link in another file system, which says `ESTALE` once, as NFS may.
Exits 1 if the call fails with `ESTALE`.
"""
import errno, itertools, os, signal, struct, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from common import judge, say
from kernel_cases import in_child, libc

LOOKUP, FORGET, GETATTR, READLINK, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 5, 26, 36, 42


def mount_a_link(place, target):
    """Every name in `place` is a link to `target`, and every second reading of one is stale."""
    def attributes(node):
        return struct.pack("6Q10I", node, *[0] * 8, 0o40755 if node == 1 else 0o120777, 1, *[0] * 5)

    def serve():
        is_stale = itertools.cycle([True, False])
        while True:
            _, call, unique, node = struct.unpack_from("IIQQ", os.read(device, 1 << 21))
            body = {INIT: struct.pack("4I2HI", 7, 31, 0, 0, 0, 0, 4096) + bytes(40), READLINK: target.encode(),
                    LOOKUP: struct.pack("4Q2I", 2, 0, 999, 999, 0, 0) + attributes(2),
                    GETATTR: struct.pack("Q2I", 999, 0, 0) + attributes(node)}.get(call)
            error = errno.ENOSYS if body is None else errno.ESTALE if call == READLINK and next(is_stale) else 0
            body = b"" if error else body
            if call not in (FORGET, INTERRUPT, BATCH_FORGET):
                os.write(device, struct.pack("IiQ", 16 + len(body), -error, unique) + body)
    place.mkdir()
    device = os.open("/dev/fuse", os.O_RDWR)
    assert libc.mount(b"link", bytes(place), b"fuse", 0, b"fd=%d,rootmode=40000,user_id=0,group_id=0" % device) == 0
    server = in_child(serve)
    os.close(device)
    return server


def case(cluster):
    a, b, c = map(Path, cluster.mounts[:3])
    for name in "old/shot/take", "new", "tmp", "out":
        (a / name).mkdir(parents=True)
    held, links = os.open(b / "old/shot/take", os.O_PATH), cluster.home / "links"
    server = mount_a_link(links, f"/proc/self/fd/{held}")
    try:
        assert os.stat(links / "take") == os.fstat(held), "one repetition alone must do no harm"
        cluster.processes[1].send_signal(signal.SIGSTOP)
        (a / "old/shot").rename(a / "new/shot")
        (a / "old").rename(a / "new/shot/take/old")
        cluster.processes[1].send_signal(signal.SIGCONT)
        assert cluster.wait(lambda: cluster.is_ok(1))
        (b / "tmp/file").touch(), os.listdir(c / "out")
        cluster.processes[2].send_signal(signal.SIGSTOP)
        with ThreadPoolExecutor() as pool:
            # This keeps the kernel's lock on all moves until the paused node's lease ends.
            pool.submit(os.rename, b / "tmp/file", b / "out/file")
            time.sleep(0.2)
            error = pool.submit(os.stat, links / "take/old").exception()
    finally:
        os.kill(server, signal.SIGKILL), os.waitpid(server, 0), libc.umount2(bytes(links), 2)
    say(f"the walk gave {error or 'no error'}")
    if error and error.errno != errno.ESTALE:
        raise error
    return bool(error)


judge(case, 5, "--capacity", "128MiB")

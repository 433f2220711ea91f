"""A node's memory must stay within what the guide allows: 300 MiB beyond `cache`.

An ordinary user opens one directory of 1,000 names 3,000 times, and reads a few entries through each descriptor.
Needs root. Exits 1 if the node then has over 600 MiB.
"""
import ctypes, os, resource, shutil, signal, sys, tempfile, time
from pathlib import Path
from common import Cluster, each, not_set_up, say

USER, HANDLES = 60002, 3000


def resident(process):
    return int(Path(f"/proc/{process}/statm").read_text().split()[1]) * 4096 >> 20


home = tempfile.mkdtemp()
os.chmod(home, 0o755)
try:
    with Cluster("larkfs", f"{home}/c", 3, "--capacity", "256MiB") as cluster:
        try:
            cluster.up()
        except AssertionError:
            sys.exit(not_set_up())
        directory, node = f"{cluster.mounts[1]}/d", cluster.processes[1].pid
        os.mkdir(directory, 0o755)
        each(lambda number: os.mknod(f"{directory}/{number:0>250}"), range(1000))
        before, (wait, ready) = resident(node), os.pipe()
        if not (child := os.fork()):
            os.setgroups([]), os.setgid(USER), os.setuid(USER)
            resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
            libc, buffer = ctypes.CDLL(None), ctypes.create_string_buffer(1024)
            for _ in range(HANDLES):
                libc.getdents64(os.open(directory, os.O_RDONLY), buffer, ctypes.c_size_t(len(buffer)))
            os.write(ready, b"."), time.sleep(60), os._exit(0)
        os.close(ready)
        if not os.read(wait, 1):
            sys.exit(not_set_up())
        after, own = resident(node), resident(child)
        os.kill(child, signal.SIGKILL)
finally:
    shutil.rmtree(home, ignore_errors=True)
say(f"with a cache of 16 MiB, the node went from {before} MiB to {after} MiB; the user's own process has {own} MiB")
sys.exit(1 if after > 600 else 0)

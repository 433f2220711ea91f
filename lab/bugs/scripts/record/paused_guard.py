"""Only the guard process of node 0 is paused, for 40 s. A program there has a file mapped. Node 1 saves to that file.

When the whole of node 0 is paused, that save waits about 2 s. It should wait no longer here.
Exits 1 if the save takes over 10 s, 0 if not, 2 if the case could not be set up.
"""
import mmap, os, shutil, signal, subprocess, sys, tempfile, time
from pathlib import Path
from common import Cluster, brief, children_of, say


def main():
    with tempfile.TemporaryDirectory() as home, Cluster(shutil.which("larkfs"), f"{home}/c", 5, "--capacity", "128MiB") as c:
        c.up()
        Path(c.mounts[1], "file").write_bytes(b"old" * 3000)
        with open(f"{c.mounts[0]}/file", "rb") as file, mmap.mmap(file.fileno(), 9000, prot=mmap.PROT_READ) as pages:
            assert pages[:3] == b"old"
            guards = children_of(c.processes[0].pid)
            assert guards
            # Started before the pause, so that nothing here touches node 0's mount meanwhile.
            save = subprocess.Popen(["sh", "-c", f"read go; printf new | dd of={c.mounts[1]}/file conv=notrunc,fsync status=none"], stdin=subprocess.PIPE)
            for guard in guards:
                os.kill(guard, signal.SIGSTOP)
            began = time.time()
            save.stdin.close()
            ended = c.wait(lambda: save.poll() is not None, 40)
            took, status = time.time() - began, brief(c.status(1))
            for guard in guards:
                if os.path.exists(f"/proc/{guard}"):
                    os.kill(guard, signal.SIGCONT)
            save.wait(30)
    say(f"the save on node 1 {'took' if ended else 'was still waiting after'} {took:.1f} s; status: {status}")
    return int(took > 10)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (AssertionError, OSError) as error:
        say("could not set the case up:", repr(error))
        sys.exit(2)

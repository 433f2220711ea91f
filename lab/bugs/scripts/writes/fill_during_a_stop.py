"""A node with an unsaved write is stopped just as the shard's manager dies. A program then opens for writing a file that has pages, and loads another.

That fill waits for the new manager, which waits for the file's pages to be dropped. Exits 1 if the two wait for each other
until the stop gives up, or if the write is lost.
"""
import mmap, os, signal, time
from pathlib import Path
from common import judge, say


def case(c):
    there, here = Path(c.mounts[1], "shot"), Path(c.mounts[4], "shot")
    there.mkdir()
    (there / "pack").write_bytes(bytes(1 << 20)), (there / "log").touch()
    # The new manager must wait for the lease of a node that has the shard's files open, and so must the stop.
    _open_there = os.open(there / "pack", os.O_RDONLY)
    top, log = os.open(here, os.O_RDONLY), os.open(here / "log", os.O_WRONLY)
    first = mmap.mmap(os.open(here / "pack", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    first.madvise(mmap.MADV_RANDOM), first[0]
    os.write(log, b"a line")
    c.processes[1].send_signal(signal.SIGSTOP)
    c.processes[4].terminate()
    while "stopping" not in (c.home / "4.log").read_text():
        time.sleep(0.002)
    time.sleep(0.02)
    try:
        second = mmap.mmap(os.open("pack", os.O_RDWR, dir_fd=top), 0)
        second.madvise(mmap.MADV_RANDOM)
        # Unlike a load, this gives no signal if the node has ended by then.
        os.write(os.pipe()[1], memoryview(second)[-1:])
    except OSError as error:
        say("the program got", error)
    c.processes[4].wait()
    saved = Path(c.mounts[0], "shot/log").read_bytes()
    has_given_up = "stopping with unsaved writes" in (c.home / "4.log").read_text()
    say(f"the stop gave up: {has_given_up}; the log holds", saved)
    return has_given_up or saved != b"a line"


judge(case, 7, "--capacity", "128MiB")

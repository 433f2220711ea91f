"""No fault and no race. Unlocking and renaming must also hand on what was stored through a shared mapping.

1. Node 0 locks a file, stores to it, and unlocks. Node 1 takes the lock, and must read that store. It writes, calls fsync
   and unlocks, and that write must stay.
2. Node 0 fills a temporary file through a mapping, and renames it over a scene. Node 1 must read one whole version.

Exits 1 if one of these fails, 0 if all hold, 2 if the case could not be set up.
"""
import fcntl, mmap, os, shutil, sys, tempfile
from pathlib import Path
from common import Cluster, say


def case(c, lock):
    first, second, third = (Path(mount, lock.__name__) for mount in c.mounts[:3])
    first.write_bytes(b"initial ".ljust(4096, b"."))
    with open(first, "r+b", 0) as a, open(second, "r+b", 0) as b, mmap.mmap(a.fileno(), 4096) as pages:
        lock(a, fcntl.LOCK_EX)
        pages[:8] = b"NODE--00"
        lock(a, fcntl.LOCK_UN)

        lock(b, fcntl.LOCK_EX)
        seen = b.read(8)
        os.pwrite(b.fileno(), b"node++11", 0)
        os.fsync(b)
        lock(b, fcntl.LOCK_UN)
    last = third.read_bytes()[:8]
    return seen != b"NODE--00" or last != b"node++11", f"{lock.__name__}: the second holder read {seen} and saved b'node++11'; the file ends up with {last}"


def renamed(c):
    Path(c.mounts[1], "scene").write_bytes(b"o" * 100_000)
    with open(f"{c.mounts[0]}/draft", "w+b", 0) as file:
        file.truncate(100_000)
        with mmap.mmap(file.fileno(), 100_000) as pages:
            pages[:] = b"n" * 100_000
            os.rename(f"{c.mounts[0]}/draft", f"{c.mounts[0]}/scene")
            found = Path(c.mounts[1], "scene").read_bytes()
    return found != b"n" * 100_000, f"rename: another node read {found.count(b'n')} new bytes and {found.count(0)} zeroes"


def main():
    with tempfile.TemporaryDirectory() as home, Cluster(shutil.which("larkfs"), f"{home}/c", 5, "--capacity", "128MiB") as c:
        c.up()
        results = [case(c, lock) for lock in (fcntl.flock, fcntl.lockf)] + [renamed(c)]
    for _, words in results:
        say(words)
    return int(any(is_broken for is_broken, _ in results))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (AssertionError, OSError) as error:
        say("could not set the case up:", repr(error))
        sys.exit(2)

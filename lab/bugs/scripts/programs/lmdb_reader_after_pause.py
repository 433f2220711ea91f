"""A program reads an LMDB database, and its node is paused. Another machine opens the database meanwhile, and changes it.

The reader makes no call that could fail: it only follows pointers in its mapping. It may be ended, or get an error.
Exits 1 if it is shown anything but its own snapshot, or is disturbed by a pause in which nobody else came, and 0 if not.
Needs Debian's python3-lmdb.
"""
import resource, signal, subprocess, sys, time
from common import judge, run, say

PYTHON = next((it for it in (sys.executable, "/usr/bin/python3") if run(it, "-c", "import lmdb")[0] == 0), None) or sys.exit(2)
WRITE = """
import lmdb, sys
db = lmdb.open(sys.argv[1], map_size=1 << 24)
for value in sys.argv[2:]:
    with db.begin(write=True) as change:
        for key in range(20):
            change.put(b"%02d" % key, value.encode() * 50)
"""
READ = """
import lmdb, sys
snapshot = lmdb.open(sys.argv[1], map_size=1 << 24).begin()
for _ in sys.stdin:
    print(*{value[:3].decode() for _, value in snapshot.cursor()}, flush=True)
"""


def case(c):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    here, there = (f"{c.mounts[index]}/db" for index in (4, 2))
    assert run(PYTHON, "-c", WRITE, here, "old", "old", "old")[0] == 0
    with subprocess.Popen([PYTHON, "-c", READ, here], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as reader:
        def read():
            reader.stdin.write(b"\n")
            return reader.stdout.readline().decode().strip() or "nothing"

        assert read() == "old"
        c.processes[4].send_signal(signal.SIGSTOP)
        time.sleep(4)
        c.processes[4].send_signal(signal.SIGCONT)
        if (found := read()) != "old":
            say(f"after a pause in which nobody else came, the reader found: {found}")
            return True
        c.processes[4].send_signal(signal.SIGSTOP)
        has_written = c.wait(lambda: run(PYTHON, "-c", WRITE, there, *["new"] * 8)[0] == 0)
        c.processes[4].send_signal(signal.SIGCONT)
        assert has_written
        if "copied" in sys.argv:
            run(PYTHON, "-c", "import mmap, os, sys; mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)[:]", f"{here}/data.mdb")
        found = read()
    works_again = c.wait(lambda: run(PYTHON, "-c", READ, here, input="\n") == (0, "new"), 30)
    say(f"in its old snapshot the reader found: {found}; it ended with {reader.returncode}; the next reader works: {works_again}")
    return found not in ("old", "nothing") or not works_again


judge(case, 5, "--capacity", "128MiB")

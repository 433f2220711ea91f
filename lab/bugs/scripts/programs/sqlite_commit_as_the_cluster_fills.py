"""The cluster becomes full just after SQLite, in WAL mode, has saved a commit, and before it notes that in its index.

Once there is room again, the program closes the database. With `newcomer`, another program on its machine first tries to commit.
Exits 1 if a confirmed commit is gone, or if either of two machines cannot use the database afterwards. Exits 2 if the case could not be set up.
"""
import subprocess, sys
from pathlib import Path
from common import judge, not_set_up, run, say

# SQLite lets a program wrap its system calls. The wrapper only chooses the moment at which the cluster fills up.
WRITER = r'''
import _sqlite3, ctypes as c, os, resource, sqlite3, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
library, libc, armed = c.CDLL(getattr(_sqlite3, "__file__", None)), c.CDLL(None), []
library.sqlite3_vfs_find.restype = c.POINTER(c.c_void_p)
vfs = library.sqlite3_vfs_find(None)
wrap = c.CFUNCTYPE(c.c_int, c.c_void_p, c.c_char_p, c.c_void_p)(vfs[18])
def wait(words):
    print(words, flush=True), sys.stdin.readline()
@c.CFUNCTYPE(c.c_ssize_t, c.c_int, c.c_void_p, c.c_size_t, c.c_int64)
def pwrite(fd, data, size, offset):
    count = libc.pwrite(fd, c.c_void_p(data), c.c_size_t(size), c.c_int64(offset))
    if size == 4096 and armed and armed.pop():
        os.fdatasync(fd), wait("saved")
    return count
for name in b"pwrite64", b"pwrite":
    wrap(vfs, name, c.cast(pwrite, c.c_void_p))
db = sqlite3.connect(sys.argv[1], isolation_level=None)
for statement in "pragma journal_mode=wal", "pragma synchronous=full", "create table t(name)", "insert into t values('first')":
    db.execute(statement)
armed.append(True)
try:
    db.execute("insert into t values('second')")
    wait("committed")
except sqlite3.Error as error:
    wait(error)
db.close()
'''
VISITOR = r'''
import resource, sqlite3, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.execute("insert into t values(?)", [sys.argv[2]])
print(*(it for it, in db.execute("select name from t")), *db.execute("pragma integrity_check").fetchone())
db.close()
'''


def case(c):
    def visit(index, name):
        """Commits the name, and notes what the table then has. Returns whether that worked."""
        status, output = run(sys.executable, "-c", VISITOR, f"{c.mounts[index]}/db", name)
        say(f"{name} ends with {status}:", *output.splitlines()[-1:])
        if status == 0:
            confirmed.add(name), tables.append((set(confirmed), set(output.split())))
        return status == 0

    confirmed, tables, filler = {"first"}, [], Path(c.mounts[0], "filler")
    words = [sys.executable, "-c", WRITER, f"{c.mounts[0]}/db"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1) as writer:
        if writer.stdout.readline() != "saved\n":
            return not_set_up()
        for size in "4M", "4K":
            if run("dd", "if=/dev/urandom", f"of={filler}", f"bs={size}", "oflag=sync,append", "conv=notrunc")[0] != 1:
                return not_set_up()
        print(file=writer.stdin)
        answer = writer.stdout.readline().strip()
        confirmed.update(["second"] * (answer == "committed"))
        filler.unlink()
        if not c.wait(c.is_ok):
            return not_set_up()
        if "newcomer" in sys.argv:
            visit(0, "newcomer")
    say(f"the COMMIT: {answer}; the program ends with {writer.returncode}")
    is_usable = c.wait(lambda: visit(0, "neighbour"), 60) and c.wait(lambda: visit(1, "stranger"), 60)
    return not is_usable or not all(wanted | {"ok"} <= found for wanted, found in tables)


judge(case, 3, "--capacity", "64MiB")

"""SQLite commits in WAL mode with `synchronous=NORMAL`, and its node is paused after the commit's last write.

With `early`, it is paused just before that write. The only call that follows is an unlock, whose result SQLite does not look at. Another machine takes the database meanwhile.
Exits 1 if a COMMIT that succeeded is lost or the database is damaged, 0 if not, 2 if the case could not be set up.
"""
import contextlib, signal, sqlite3, subprocess, sys
from common import judge, not_set_up, say

# SQLite lets a program wrap its system calls. The wrapper only chooses the moment of the pause.
WRITER = r'''
import _sqlite3, ctypes as c, os, signal, sqlite3, sys
library, libc, armed = c.CDLL(getattr(_sqlite3, "__file__", None)), c.CDLL(None), []
library.sqlite3_vfs_find.restype = c.POINTER(c.c_void_p)
vfs = library.sqlite3_vfs_find(None)
wrap = c.CFUNCTYPE(c.c_int, c.c_void_p, c.c_char_p, c.c_void_p)(vfs[18])
@c.CFUNCTYPE(c.c_ssize_t, c.c_int, c.c_void_p, c.c_size_t, c.c_int64)
def pwrite(fd, data, size, offset):
    count = libc.pwrite(fd, c.c_void_p(data), c.c_size_t(size), c.c_int64(offset))
    if size == int(sys.argv[3]) and armed and armed.pop():
        os.kill(int(sys.argv[2]), signal.SIGSTOP)
        print("paused", flush=True)
    return count
for name in b"pwrite64", b"pwrite":
    wrap(vfs, name, c.cast(pwrite, c.c_void_p))
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.execute("pragma journal_mode=wal")
db.execute("pragma synchronous=normal")
db.execute("create table t(name)")
armed.append(True)
try:
    db.execute("insert into t values('first')")
    print("committed", flush=True)
except sqlite3.Error as error:
    print(error, flush=True)
'''


def execute(mount, statement):
    with contextlib.suppress(sqlite3.Error), contextlib.closing(sqlite3.connect(f"{mount}/db", isolation_level=None)) as db:
        return [it for it, in db.execute(statement)]


def case(c):
    words = [sys.executable, "-c", WRITER, f"{c.mounts[4]}/db", str(c.processes[4].pid), "24" if "early" in sys.argv else "4096"]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as first:
        if first.stdout.readline() != "paused\n":
            return not_set_up()
        has_committed = c.wait(lambda: execute(c.mounts[2], "insert into t values('second')") is not None, 20)
        c.processes[4].send_signal(signal.SIGCONT)
        answer = first.stdout.readline().strip()
    assert c.wait(lambda: execute(c.mounts[3], "select name from t") is not None)
    names, check = execute(c.mounts[3], "select name from t"), execute(c.mounts[3], "pragma integrity_check")
    say(f"the first COMMIT: {answer}; the second succeeded: {has_committed}; the table has {names}; integrity_check: {check}")
    return answer == "committed" and "first" not in names or has_committed and "second" not in names or check != ["ok"]


judge(case, 5, "--capacity", "128MiB")

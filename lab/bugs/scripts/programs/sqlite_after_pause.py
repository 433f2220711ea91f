"""One pause of one node must not cost SQLite a transaction whose COMMIT succeeded, or damage the database.

A writer on node 1 is in a transaction when its node is stopped for a few seconds. Another writer commits meanwhile.
Any call may fail. Only what succeeded is judged. Exits 1 if the bug shows, 0 if not, 2 if the case could not be set up.
"""
import os, shutil, signal, sqlite3, subprocess, sys, tempfile, time
from common import Cluster, not_set_up, say

# SQLite lets a program wrap its system calls. The wrapper only chooses the moment of the pause, and then makes the same call.
WRITER = r'''
import _sqlite3, ctypes as c, os, signal, sqlite3, sys
path, mode, node = sys.argv[1], sys.argv[2], int(sys.argv[3])
library, libc, armed = c.CDLL(getattr(_sqlite3, "__file__", None)), c.CDLL(None), []
library.sqlite3_vfs_find.restype = c.POINTER(c.c_void_p)
vfs = library.sqlite3_vfs_find(None)
wrap = c.CFUNCTYPE(c.c_int, c.c_void_p, c.c_char_p, c.c_void_p)(vfs[18])
def pause():
    if armed and armed.pop():
        os.kill(node, signal.SIGSTOP)
        print("paused", flush=True)
@c.CFUNCTYPE(c.c_int, c.c_char_p)
def unlink(name):
    pause()
    return libc.unlink(name)
@c.CFUNCTYPE(c.c_ssize_t, c.c_int, c.c_void_p, c.c_size_t, c.c_int64)
def pread(fd, data, size, offset):
    if size == 8:  # SQLite has its exclusive lock, and is about to sync the journal.
        pause()
    return libc.pread(fd, c.c_void_p(data), c.c_size_t(size), c.c_int64(offset))
for name, wrapper in [(b"unlink", unlink)] if mode == "delete" else [(b"pread64", pread), (b"pread", pread)]:
    wrap(vfs, name, c.cast(wrapper, c.c_void_p))
db = sqlite3.connect(path, isolation_level=None, timeout=2)
db.execute(f"pragma journal_mode={mode}")
db.execute("begin immediate")
db.execute("insert into t values('first', randomblob(3000))")
armed.append(True)
try:
    db.execute("commit")
    print("committed", flush=True)
except sqlite3.Error as error:
    print(error, flush=True)
input()
'''


def connect(mount, mode):
    db = sqlite3.connect(f"{mount}/{mode}.db", isolation_level=None, timeout=8)
    db.execute(f"pragma journal_mode={mode}")
    return db


def attempt(db, *statements):
    try:
        for statement in statements:
            db.execute(statement)
        return True
    except sqlite3.Error as error:
        say(f"  the second writer gets: {error}")


def case(cluster, mode):
    node = cluster.processes[1]
    db = connect(cluster.mounts[1], mode)
    db.execute("create table t(name primary key, data)")
    db.close()
    first = subprocess.Popen([sys.executable, "-c", WRITER, f"{cluster.mounts[1]}/{mode}.db", mode, str(node.pid)],
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    if first.stdout.readline() != "paused\n":
        sys.exit(not_set_up())
    time.sleep(4)
    committed, second = set(), None
    try:
        second = connect(cluster.mounts[2], mode)
    except sqlite3.Error as error:
        say(f"  the second writer gets: {error}")
    for number in range(5 if second else 0):
        if not attempt(second, f"insert into t values('second {number}', randomblob(3000))"):
            break
        committed.add(f"second {number}")
    is_open = mode == "delete" and attempt(second, "begin immediate", "insert into t values('second 5', 0)")
    node.send_signal(signal.SIGCONT)
    answer = first.stdout.readline().strip()
    if answer == "committed":
        committed.add("first")
    if is_open and attempt(second, "commit"):
        committed.add("second 5")
    first.communicate("\n")
    second and second.close()
    try:
        db = connect(cluster.mounts[3], mode)
        lost = sorted(committed - {name for name, _ in db.execute("select name, data from t")})
        check = db.execute("pragma integrity_check").fetchone()[0].replace("\n", " ")
        db.close()
    except sqlite3.Error as error:
        lost, check = sorted(committed), str(error)
    return (f"journal_mode={mode}: the first writer's COMMIT: {answer}; {len(committed)} succeeded in all; "
            f"lost: {lost}; integrity_check: {check[:70]}"), bool(lost) or check != "ok"


with tempfile.TemporaryDirectory() as home, Cluster(shutil.which("larkfs"), f"{home}/c", 5, "--capacity", "256MiB") as cluster:
    try:
        cluster.up()
    except AssertionError:
        sys.exit(not_set_up())
    results = []
    for mode in sys.argv[1:] or ["delete", "truncate", "persist"]:
        cluster.wait(cluster.is_ok)
        results.append(case(cluster, mode))
    for line, _ in results:
        say(line)
sys.exit(int(any(is_bad for _, is_bad in results)))

"""A program is in a transaction that reads an SQLite database in WAL mode, and its node is paused.

Another machine changes the database meanwhile, copies its log into it, and keeps it open. The reader may get an error.
Exits 1 if it is shown anything but its own snapshot, and 0 if not.
"""
import contextlib, signal, sqlite3, subprocess, sys
from common import judge, say

READ = """
import sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.execute("begin")
for table in sys.stdin:
    try:
        print(db.execute(f"select value from {table}").fetchone()[0], flush=True)
    except sqlite3.Error:
        print("nothing", flush=True)
"""


def case(c):
    with contextlib.closing(sqlite3.connect(f"{c.mounts[4]}/db")) as db:
        db.executescript("pragma journal_mode=wal; create table a as select 'old' as value; create table b as select * from a")
    writer = sqlite3.connect(f"{c.mounts[2]}/db")

    def write():
        with contextlib.suppress(sqlite3.Error):
            return writer.executescript("update a set value = 'new'; update b set value = 'new'; pragma wal_checkpoint(full)")

    with subprocess.Popen([sys.executable, "-c", READ, f"{c.mounts[4]}/db"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as reader:
        def read(table):
            reader.stdin.write(table + b"\n")
            return reader.stdout.readline().decode().strip() or "nothing"

        assert read(b"a") == "old"
        c.processes[4].send_signal(signal.SIGSTOP)
        has_written = c.wait(write)
        c.processes[4].send_signal(signal.SIGCONT)
        assert has_written
        found = read(b"b")
    writer.close()
    say(f"in its old snapshot the reader found: {found}")
    return found not in ("old", "nothing")


judge(case, 5, "--capacity", "128MiB")

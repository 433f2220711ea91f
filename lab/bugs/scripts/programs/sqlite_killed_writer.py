"""A program is killed in the middle of a SQLite transaction, with `synchronous=OFF`. No node fails. On a local disk that is safe.

A writer on another node is waiting for the database. Is the dead program's transaction undone whole?
Needs `larkfs-lab` too, for links of 1 Gbit/s. With `--late`, the other writer comes three seconds later.
"""
import os, signal, sqlite3, subprocess, sys, tempfile, time, traceback
from common import run, say

WRITER = """
import sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.executescript("pragma synchronous=off; begin; update t set state = 'never committed'")
print(flush=True)
input()
"""


def attempt(writers_path, others_path, rows):
    """Returns what is wrong, if anything."""
    db = sqlite3.connect(writers_path)
    db.execute("create table t(state, data)")
    db.executemany("insert into t values('saved long ago.', randomblob(1000))", [()] * rows)
    db.commit()
    db.close()
    other = sqlite3.connect(others_path, timeout=0, isolation_level=None)
    writer = subprocess.Popen([sys.executable, "-c", WRITER, writers_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    writer.kill()
    time.sleep(3 if "--late" in sys.argv else 0)
    try:
        while True:
            try:
                other.execute("insert into t values('new', 0)")
                break
            except sqlite3.OperationalError as error:
                assert "locked" in str(error), error
        writer.wait()
        time.sleep(1.5)
        found = dict(other.execute("select state, count(*) from t group by 1"))
    except sqlite3.DatabaseError as error:
        found = str(error)
    other.close()
    os.unlink(writers_path)
    return None if found == {"saved long ago.": rows, "new": 1} else found


def case(home):
    assert not attempt(f"{home}/db", f"{home}/db", 20000), "it fails on a local disk too"
    sizes = [12000, 14000, 16000, 18000, 20000, 22000, 24000, 26000]
    outcomes = [attempt(f"{home}/c/mnt/1/{rows}.db", f"{home}/c/mnt/2/{rows}.db", rows) for rows in sizes]
    wrong = [it for it in outcomes if it]
    say(f"{len(wrong)} of {len(sizes)} databases are wrong for good. Rows by state:", *wrong[:2])
    return bool(wrong)


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as home:
    status = 2
    try:
        if run(*f"larkfs-lab up --nodes 5 --dir {home}/c --capacity 256MiB --cache 32MiB --link 1gbit".split())[0] == 0:
            if (child := os.fork()) == 0:
                try:
                    signal.alarm(150)
                    os._exit(int(case(home)))
                except BaseException:
                    traceback.print_exc()
                    os._exit(2)
            status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    finally:
        run("larkfs-lab", "down", "--dir", f"{home}/c")
sys.exit(status if status in (0, 1) else 2)

"""A node is stopped cleanly, and another is killed, under programs that write logs, store to mappings and use SQLite.

The files of the first must be free of marks. Those of the second can be recovered, made anew, and moved aside once the loss has been reported.
"""
import signal, sqlite3, subprocess, sys
from pathlib import Path
from common import judge, run, say

WORK = """
import mmap, os, sqlite3, sys, time
log, job, mapped = (os.open(f"{sys.argv[1]}/{name}", os.O_RDWR | os.O_CREAT) for name in ("log", "job", "mapped"))
os.ftruncate(mapped, 4096)
pages = mmap.mmap(mapped, 0)
pages[0] = 1
pages.flush()
db = sqlite3.connect(f"{sys.argv[1]}/db")
db.execute("create table rows (it)"), db.execute("insert into rows values (1)"), db.commit()
db.execute("pragma cache_size = 1"), db.executemany("insert into rows values (?)", [["x" * 2000]] * 50)
print(flush=True)
while True:
    os.write(log, b"a line"), os.write(job, b"a part"), time.sleep(0.002)
"""


def case(cluster):
    top, programs = Path(cluster.mounts[0]), []
    for node, name in (3, "stopped"), (4, "killed"):
        (top / name).mkdir()
        words = [sys.executable, "-c", WORK, f"{cluster.mounts[node]}/{name}"]
        programs.append(subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        assert programs[-1].stdout.readline()
    cluster.stop(3)
    cluster.processes[4].send_signal(signal.SIGKILL)
    [(program.kill(), program.wait()) for program in programs]
    commands = ["echo again > killed/job && touch scene && mv killed/job scene"]
    commands += ["! mv killed/log killed/log.1", "! sync killed/log && mv killed/log killed/log.1", "! mv killed/log.1 scene && touch killed/log.1 && mv killed/log.1 scene"]
    commands += ["mv killed old", "! mv old/mapped scene", f"grep -q 'gets no new name.*mapped' {cluster.home}/0.log"]
    commands += [f"sync stopped/{name} && mv stopped/{name} scene" for name in ("log", "job", "mapped")]
    outcomes = {command: run("sh", "-c", command, cwd=top) for command in commands}
    failures = {command: output for command, (status, output) in outcomes.items() if status != 0}
    rows = [sqlite3.connect(db).execute("select * from rows").fetchall() for db in top.glob("*/db")]
    say(f"failed: {failures}; the databases hold {rows}")
    return bool(failures) or rows != [[(1,)]] * 2


judge(case, 7, "--capacity", "128MiB")

"""One program has a write transaction of LMDB open, and a second waits for its turn. The cluster fills up, and a third reads the database.

    lmdb_waiter_as_the_cluster_fills.py [with_room]

Once there is room again, the first commits. Exits 1 if the second then waits for ever, or if the database cannot be used.
"""
import subprocess, sys, time
from pathlib import Path
from common import judge, run, say

PROGRAM = """
import lmdb, resource, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
db = lmdb.open(sys.argv[1], max_readers=1024)  # A lock file of up to 16 KiB is kept with the metadata, and needs no room.
print("open", flush=True)
if sys.argv[2] == "reader":
    db.begin().abort()
else:
    with db.begin(write=True) as it:
        it.put(sys.argv[2].encode(), b"x")
        print("writing", flush=True), sys.stdin.readline()
    print("committed", [key for key, _ in db.begin().cursor()], flush=True)
db.close()
"""


def case(c):
    words = lambda index, name: ["/usr/bin/python3", "-c", PROGRAM, f"{c.mounts[index]}/db", name]
    start = lambda name, stdin: subprocess.Popen(words(0, name), stdin=stdin, stdout=subprocess.PIPE, text=True)
    visit = lambda index, name: run(*words(index, name), stdin=subprocess.DEVNULL, limit=8)
    assert visit(0, "first")[0] == 0
    holder = start("holder", subprocess.PIPE)
    holder.stdout.readline(), holder.stdout.readline()
    waiter = start("waiter", subprocess.DEVNULL)
    waiter.stdout.readline(), time.sleep(1)
    filler = Path(c.mounts[0], "filler")
    filler.touch()
    if "with_room" not in sys.argv:
        for size in "4M", "4K":
            assert run("dd", "if=/dev/urandom", f"of={filler}", f"bs={size}", "oflag=sync,append", "conv=notrunc")[0] == 1
    say("the readers end with", [(status, output[-30:]) for status, output in (visit(0, "reader") for _ in range(3))])
    filler.unlink()
    assert c.wait(c.is_ok)
    time.sleep(3)
    say("the holder says", holder.communicate("\n")[0].strip(), "and ends with", holder.returncode)
    hangs = not c.wait(lambda: waiter.poll() is not None, 20)
    say("the waiter", f"hangs in {Path(f'/proc/{waiter.pid}/wchan').read_text()}" if hangs else f"ends with {waiter.returncode}")
    results = [visit(index, f"visitor{index}") for index in (0, 1)]
    say("visitors:", [(status, output[-90:]) for status, output in results])
    waiter.kill(), waiter.wait()
    say("once the waiter has gone:", [visit(index, f"later{index}")[0] for index in (0, 1)])
    return hangs or any(status != 0 for status, _ in results)


judge(case, 3, "--capacity", "64MiB")

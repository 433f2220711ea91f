"""A node's crash drops pages that Berkeley DB has evicted, which its regions call clean. Every synced commit must stay.

A new program comes while the first is still in the environment, or with `later`, afterwards. It runs no recovery.
With `together` too, four come at once.
"""

import sys
import time

from databases import before_crash, end, start_again
from mounts import Program, judge

KEYS = 300
OPEN = """from bsddb3 import db as B
env = B.DBEnv()
env.open({!r}, B.DB_CREATE | B.DB_INIT_MPOOL | B.DB_INIT_LOCK | B.DB_INIT_LOG | B.DB_INIT_TXN | {})
db = B.DB(env)
db.open('shots', None, B.DB_BTREE, B.DB_CREATE | B.DB_AUTO_COMMIT)
def put(take, keys):
    change = env.txn_begin()
    for key in keys: db.put(b'%03d' % key, take * 900, change)
    change.commit()
takes = lambda: [value[:1] for key, value in db.items()]"""


def case(cluster):
    # Debian's python3-bsddb3 is for this one.
    sys.executable = "/usr/bin/python3"
    here, there = cluster.mounts[:2]
    first, second, checker = Program(), Program(), Program()
    newcomers = [second] + [Program() for _ in range(3 if "together" in sys.argv else 0)]
    assert all(it("import bsddb3") is None for it in newcomers), "no python3-bsddb3"
    first(OPEN.format(here, 0))
    first(f"put(b'1', range({KEYS})), env.txn_checkpoint()")
    # A region that loses stores of its own is of no use to a new program anyway.
    time.sleep(3)
    # This outgrows the default cache, which writes pages and syncs none.
    before_crash(first, cluster.processes[0], f"put(b'2', range({KEYS}))")
    start_again(cluster, 0)
    if "later" in sys.argv:
        end(first)
        # A region's lock is an `flock`, and goes a moment after its program.
        probe = f"with open('{here}/__db.001') as region: fcntl.flock(region, fcntl.LOCK_EX)"
        assert cluster.wait(lambda: second(probe) is None), "the region's lock has not gone"
    work = f"exec({OPEN.format(here, 0)!r}); seen = takes().count(b'2'); put(b'2', [0]); env.txn_checkpoint()"
    for program in newcomers:
        program.begin(f"try: {work}\nexcept Exception as error: seen = str(error)")
    print(f"of {KEYS} keys with take 2, new programs see:", [it.end() or it("seen") for it in newcomers])
    end(first, *newcomers)
    # It is refused until the other machine has heard that its programs have gone.
    checker(f"""while True:
    try: exec({OPEN.format(there, "B.DB_RECOVER")!r}); break
    except Exception: time.sleep(0.1)""")
    kept = checker("takes().count(b'2')")
    end(checker)
    print("and another machine, after recovery:", kept)
    return kept != KEYS


judge(case, 3)

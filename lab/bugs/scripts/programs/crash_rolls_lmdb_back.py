"""A node's crash drops LMDB's last commit, which `MDB_NOMETASYNC` risks. The synced one before it must stay."""

import sys

from databases import before_crash, end, start_again
from mounts import Program, judge

OPEN = """import lmdb
db = lmdb.open({!r}, metasync=False)
def put(key):
    with db.begin(write=True) as change: change.put(key, bytes(500))"""


def case(cluster):
    # Debian's python3-lmdb is for this one.
    sys.executable = "/usr/bin/python3"
    here, there = (f"{mount}/assets" for mount in cluster.mounts[:2])
    first, second, checker = Program(), Program(), Program()
    first(OPEN.format(here))
    before_crash(first, cluster.processes[0], "put(b'early'), put(b'synced'), db.sync(True), put(b'unsynced')")
    start_again(cluster, 0)
    # It may be refused, as long as the first is in the database.
    second(f"try: exec({OPEN.format(here)!r}); put(b'new')\nexcept lmdb.Error: pass")
    end(first, second)
    # So may the first try after another machine's programs have left.
    checker(f"""import lmdb
while True:
    try: keys = [key for key, _ in lmdb.open({there!r}).begin().cursor()]; break
    except lmdb.Error: time.sleep(0.1)""")
    keys = checker("keys")
    end(checker)
    print("another machine finds:", keys)
    return not isinstance(keys, list) or b"synced" not in keys


judge(case, 3)

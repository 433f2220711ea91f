"""A node's crash drops LMDB's last commit. A reader that was in the database must still see the synced one, or fail."""

import sys

from databases import before_crash, end, start_again
from mounts import Program, judge


def case(cluster):
    # Debian's python3-lmdb is for this one.
    sys.executable = "/usr/bin/python3"
    path, writer, reader = f"{cluster.mounts[0]}/assets", Program(), Program()
    writer(f"""import lmdb
db = lmdb.open({path!r}, metasync=False)
def put(key):
    with db.begin(write=True) as change: change.put(key, bytes(500))""")
    reader(f"import lmdb; db = lmdb.open({path!r}, readonly=True)")
    before_crash(writer, cluster.processes[0], "put(b'early'), put(b'synced'), db.sync(True), put(b'unsynced')")
    start_again(cluster, 0)
    keys = reader("[key for key, _ in db.begin().cursor()]")
    end(writer, reader)
    print("the reader finds:", keys)
    return isinstance(keys, list) and b"synced" not in keys


judge(case, 3)

"""shared_create.py: five users on five machines create and remove one lock file, with O_CREAT and without O_EXCL.
They share the directory through a supplementary group, as a studio's artists do. There is no fault.

Exit 1 if an `open` fails, which it never does on a local disk. Needs root, and `larkfs` on PATH."""
import collections, sys, tempfile
from common import *

USER = """
import collections, errno, json, os, sys, time
os.umask(0o007)
seen, end = collections.Counter(), time.time() + 20
while time.time() < end:
    try:
        os.close(os.open(sys.argv[1], os.O_RDWR | os.O_CREAT, 0o666))
        seen["opened"] += 1
    except OSError as error:
        seen[errno.errorcode[error.errno]] += 1
    try:
        os.unlink(sys.argv[1])
    except OSError:
        pass
print(json.dumps(seen))
"""


def main(cluster):
    cluster.up()
    os.mkdir(shared := f"{cluster.mounts[0]}/shot")
    os.chown(shared, 0, 2000)
    os.chmod(shared, 0o2770)
    work = lambda index: run("setpriv", f"--reuid={1001 + index}", f"--regid={1001 + index}", "--groups=2000",
                             "/usr/bin/python3", "-c", USER, f"{cluster.mounts[index]}/shot/lock", limit=90)
    outcomes = each(work, range(5))
    assert all(code == 0 for code, _ in outcomes), outcomes
    seen = sum((collections.Counter(json.loads(text)) for _, text in outcomes), collections.Counter())
    say("open(O_CREAT):", dict(seen))
    return int(set(seen) != {"opened"})


try:
    with tempfile.TemporaryDirectory() as top, Cluster(shutil.which("larkfs"), f"{top}/c", 5, "--capacity", "256MiB") as cluster:
        os.chmod(top, 0o755)
        code = main(cluster)
except AssertionError as error:
    say("could not set the case up", error)
    code = 2
sys.exit(code)

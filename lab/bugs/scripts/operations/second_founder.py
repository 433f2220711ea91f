"""The README's recipe. After a power cut the first machine boots with an empty disk, and still has --new. Needs root.

Only one disk is gone. The other five machines have all the data, and remember one another. They must start.
Exits 1 if they do not, 0 if they do, 2 if the case could not be set up.
"""
import sys, tempfile
from common import *

LARKFS, COUNT = shutil.which("larkfs"), 6
OTHERS = range(1, COUNT)


def start(cluster, index):
    run("umount", "-l", "-c", cluster.mounts[index])
    words = [LARKFS, "node", "--data", cluster.disk(index) / "data", "--listen", f"{cluster.net}.{index + 1}:7400",
             "--key-file", cluster.home / "key", "--mount", cluster.mounts[index], "--name", f"node-{index}",
             *(["--join", f"{cluster.net}.1:7400"] if index else ["--new"]), *cluster.options]
    log = open(cluster.home / f"{index}.log", "a")
    cluster.processes[index] = subprocess.Popen(list(map(str, words)), stdout=log, stderr=log, start_new_session=True)


with tempfile.TemporaryDirectory() as top, Cluster(LARKFS, f"{top}/c", COUNT, "--capacity", "128MiB") as cluster:
    for index in range(COUNT):
        start(cluster, index)
    if not cluster.wait(lambda: all(map(cluster.is_mounted, range(COUNT))) and cluster.is_ok()):
        sys.exit(not_set_up())
    sums = fill(cluster.mounts, 2, 100 << 10)
    if not cluster.wait(cluster.is_ok):
        sys.exit(not_set_up())
    for process in cluster.processes.values():
        os.killpg(process.pid, signal.SIGKILL)
    for process in cluster.processes.values():
        process.wait()
    shutil.rmtree(cluster.disk(0) / "data")
    start(cluster, 0)
    time.sleep(2)
    for attempt in range(8):  # As systemd would.
        for index in OTHERS:
            if cluster.processes[index].poll() is not None:
                start(cluster, index)
        time.sleep(3)
    mounts = [cluster.mounts[index] for index in OTHERS if cluster.is_mounted(index)]
    say(len(mounts), "of", len(OTHERS), "have mounted. A log ends:", (cluster.home / "1.log").read_text().splitlines()[-1])
    files = read_back(mounts, sums, 30) if mounts else {"no mount": len(sums)}
    say("files:", files)
sys.exit(int(set(files) != {"right"}))

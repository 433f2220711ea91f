"""All machines have one host name, as from one image. After a power cut, three get the addresses of three that are still off.

No disk is harmed or changed. The verdict may be `unavailable`, and reads may wait. Needs root.
Exits 1 if the verdict is `lost` or a read fails, 0 if not, 2 if the case could not be set up.
"""
import sys, tempfile
from common import *

LARKFS, COUNT = shutil.which("larkfs"), 10
EVERYONE = range(COUNT)


def start(cluster, index, host):
    run("umount", "-l", "-c", cluster.mounts[index])
    words = [LARKFS, "node", "--data", cluster.disk(index) / "data", "--listen", f"{cluster.net}.{host + 1}:7400",
             "--key-file", cluster.home / "key", "--mount", cluster.mounts[index], "--name", "render",
             *(["--join", f"{cluster.net}.1:7400"] if index else ["--new"]), *cluster.options]
    log = open(cluster.home / f"{index}.log", "a")
    cluster.processes[index] = subprocess.Popen(list(map(str, words)), stdout=log, stderr=log, start_new_session=True)


with tempfile.TemporaryDirectory() as top, Cluster(LARKFS, f"{top}/c", COUNT, "--capacity", "128MiB") as cluster:
    for index in EVERYONE:
        start(cluster, index, index)
    if not cluster.wait(lambda: all(map(cluster.is_mounted, EVERYONE)) and cluster.is_ok()):
        sys.exit(not_set_up())
    sums = fill(cluster.mounts, 3, 2 << 20)
    if not cluster.wait(cluster.is_ok):
        sys.exit(not_set_up())
    seats = cluster.status()["council"]
    plain = [index for index in EVERYONE if index and cluster.status(index)["node"] not in seats]
    off = plain[:3]
    moved = (plain[3:] + [index for index in EVERYONE if index and index not in plain])[:3]
    for process in cluster.processes.values():
        os.killpg(process.pid, signal.SIGKILL)
    for process in cluster.processes.values():
        process.wait()
    for index in set(EVERYONE) - set(off):
        start(cluster, index, dict(zip(moved, off)).get(index, index))
    if not cluster.wait(lambda: cluster.is_mounted(0), 60):
        sys.exit(not_set_up())
    time.sleep(20)
    files, report = read_back(cluster.mounts[:1], sums, 8, len(sums)), cluster.status()
    say("status:", report["health"], "|", " | ".join(it.split(": render")[0] for it in report["concerns"]))
    say("files:", files)
sys.exit(int(report["health"] == "lost" or not set(files) <= {"right", "hangs"}))

"""After a power cut, most of the council's machines come back with other addresses, as DHCP may give them. Needs root.

operations.md: "A machine whose address has changed rejoins as itself", and "switch the machines on in any order".
The nodes run as in the README: --new on the first, and --join with the first's address on the others. That address stays.
Exits 1 if the files cannot be read 60 s after all machines are up, 0 if they can, 2 if the case could not be set up.
"""
import sys, tempfile
from common import *

LARKFS = shutil.which("larkfs")


def start(cluster, index, host):
    run("umount", "-l", "-c", cluster.mounts[index])
    words = [LARKFS, "node", "--data", cluster.disk(index) / "data", "--listen", f"{cluster.net}.{host}:7400",
             "--key-file", cluster.home / "key", "--mount", cluster.mounts[index], "--name", f"node-{index}",
             *(["--join", f"{cluster.net}.1:7400"] if index else ["--new"]), *cluster.options]
    log = open(cluster.home / f"{index}.log", "a")
    cluster.processes[index] = subprocess.Popen(list(map(str, words)), stdout=log, stderr=log, start_new_session=True)


def case(count, moved_count):
    name, everyone = f"{moved_count} of {count} moved:", range(count)
    with tempfile.TemporaryDirectory() as top, Cluster(LARKFS, f"{top}/c", count, "--capacity", "128MiB") as cluster:
        are_mounted = lambda: all(map(cluster.is_mounted, everyone))
        for index in everyone:
            start(cluster, index, index + 1)
        assert cluster.wait(lambda: are_mounted() and cluster.is_ok())
        sums = fill(cluster.mounts, 2, 100 << 10)
        assert cluster.wait(cluster.is_ok)
        seats = cluster.status()["council"]
        moved = [index for index in everyone if index and cluster.status(index)["node"] in seats][:moved_count]
        time.sleep(2)
        for process in cluster.processes.values():
            os.killpg(process.pid, signal.SIGKILL)
        for process in cluster.processes.values():
            process.wait()
        for index in everyone:
            start(cluster, index, index + (101 if index in moved else 1))
        cluster.wait(are_mounted, 60)
        say(name, sum(map(cluster.is_mounted, everyone)), "of", count, "have mounted")
        if not are_mounted():
            say(name, "the first's log ends:", (cluster.home / "0.log").read_text().splitlines()[-1])
            return True
        files = read_back(cluster.mounts, sums, 30)
        say(name, "files:", files)
        return set(files) != {"right"}


try:
    shown = each(lambda it: case(*it), [(3, 2), (8, 3)])
except AssertionError:
    sys.exit(not_set_up())
say("the cluster stays down:", {"2 of 3": shown[0], "3 of 8": shown[1]})
sys.exit(int(any(shown)))

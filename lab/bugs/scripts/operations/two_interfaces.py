"""A member that listens on 0.0.0.0 starts while its seeds' names cannot be found, and its default route leads elsewhere.

Needs root, and a network namespace of its own. Exits 1 if it tells the cluster the address of that other interface.
"""
from common import *

ELSEWHERE = "198.51.100.2"


def require(holds, what):
    if not holds:
        say("cannot be set up:", what)
        sys.exit(2)


def start(cluster, seed):
    log = cluster.home / "wanderer.log"
    words = ["larkfs", "node", "--data", cluster.disk(2) / "other", "--listen", "0.0.0.0:7411", "--join", seed,
             "--key-file", cluster.home / "key", "--mount", cluster.home / "wanderer", *cluster.options]
    cluster.processes[3] = subprocess.Popen(list(map(str, words)), stderr=open(log, "w"), start_new_session=True)
    require(cluster.wait(lambda: "serving" in log.read_text()), "the node serves")
    cluster.stop(3)
    return next(line for line in log.read_text().splitlines() if "serving" in line)


def main(cluster):
    require(not run("ip", "route", "show", "default")[1], "a network of its own")
    for words in ["link add away type veth peer name far", f"address add {ELSEWHERE}/24 dev away", "link set away up",
                  "link set far up", "route add default dev away"]:
        require(run("ip", *words.split())[0] == 0, words)
    (cluster.home / "wanderer").mkdir(), cluster.mounts.append(cluster.home / "wanderer")
    require(ELSEWHERE not in start(cluster, f"{cluster.net}.1:7400"), "the right address at first")
    # The resolver refuses an empty label without asking anybody.
    say(line := start(cluster, "no..name:7400"))
    return ELSEWHERE in line


judge(main, 3, "--capacity", "64MiB")

"""`larkfs drain` says "holds nothing" of nodes that still vote in a shard, once some other node goes down. Needs root.

Five machines hold a directory of 16 MB. The other ten have no room for it. Two of the five are drained, and the commands
wait. A third machine then dies. The operator follows the guide: if a drain ends, stop that node and forget it.
One machine has failed, so every file must be readable. At the end the dead machine is given up with `accept-loss`.
Exits 1 if files cannot be read, 0 if they can, 2 if the case could not be set up.
"""
import re, sys, tempfile
from common import *

LARKFS, COUNT = shutil.which("larkfs"), 15

with tempfile.TemporaryDirectory() as top, Cluster(LARKFS, f"{top}/c", COUNT) as cluster:
    sums = {}

    def save(number):
        data = random.randbytes(4000)
        Path(cluster.mounts[0], f"big/f{number}").write_bytes(data)
        if number % 400 == 0:
            sums[f"big/f{number}"] = hashlib.md5(data).hexdigest()

    try:
        cluster.up()
        os.mkdir(f"{cluster.mounts[0]}/big")
        each(save, range(4000), 32)
        assert cluster.wait(cluster.is_ok)
        where = run(LARKFS, "where", f"{cluster.mounts[0]}/big/f0")[1]
        holders = [int(it) for it in re.findall(r"node-(\d+)", re.search("replicas.*", where)[0])]
        others = [index for index in range(COUNT) if index not in holders]
        for index in others:
            cluster.stop(index)
            cluster.start(index, options=["--capacity", "8MiB"])
            assert cluster.wait(lambda: cluster.is_mounted(index) and cluster.is_ok(index))
    except (AssertionError, TypeError):
        sys.exit(not_set_up())
    mount, retired, dead = cluster.mounts[others[0]], holders[:2], holders[2]
    drains = [subprocess.Popen([LARKFS, "drain", f"node-{index}", mount], text=True, stdout=subprocess.PIPE,
                               stderr=subprocess.DEVNULL) for index in retired]
    time.sleep(15)
    say("drains that have ended:", sum(it.poll() is not None for it in drains), ";", brief(cluster.status(others[0])))
    os.killpg(cluster.processes[dead].pid, signal.SIGKILL)
    say(f"node-{dead} has died")
    cluster.wait(lambda: all(it.poll() is not None for it in drains), 15)
    done = [index for index, drain in zip(retired, drains) if drain.poll() == 0]
    for drain in drains:
        drain.kill()
        say("drain:", drain.communicate()[0].strip())
    cluster.stop(*done)
    time.sleep(10)
    for index in done:
        say("forget:", run(LARKFS, "forget", f"node-{index}", mount))
    files = read_back([mount], sums, 15)
    say("files:", files, ";", brief(cluster.status(others[0])))
    if set(files) != {"right"}:
        say("accept-loss:", run(LARKFS, "accept-loss", "--yes", "--gone", f"node-{dead}", mount, limit=60))
        say("files after that:", read_back([mount], sums, 10), ";", brief(cluster.status(others[0])))
sys.exit(int(set(files) != {"right"}))

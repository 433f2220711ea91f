"""The program is replaced by a new copy while nodes run, as an upgrade does. Then the council is founded anew. Needs root.

operations.md: "Every node restarts by itself." Exits 1 if the node that has kept its disk ends instead.
"""
import sys, tempfile
from common import *

with tempfile.TemporaryDirectory() as top:
    program = shutil.copy(shutil.which("larkfs"), top)
    with Cluster(program, f"{top}/c", 3, "--capacity", "96MiB") as cluster:
        cluster.up()
        if "control" not in sys.argv:
            os.rename(shutil.copy(program, f"{top}/new"), program)
        cluster.stop(1, 2)
        for index in 1, 2:
            shutil.rmtree(cluster.disk(index) / "data")
            cluster.start(index)
        time.sleep(5)
        say(run(program, "accept-loss", "--yes", cluster.disk(0) / "data", limit=25))
        has_ended = cluster.processes[0].poll() is not None
        say("ended:", has_ended, (cluster.home / "0.log").read_text().splitlines()[-1])
sys.exit(int(has_ended))

"""one_bad_path.py [no_tcp | switch]: large packets are dropped between one machine and two of the seven others, as by a wrong MTU on one
switch. Do saves on those two end, and does status name anybody?

With `no_tcp`, all of TCP is dropped on those paths. With `switch`, large packets are dropped between the manager and one
neighbour on one side, and all other machines on the other, so that no third machine can pass messages on.

Exit 1 if a save has not ended after 60 s. Needs root, nft, and `larkfs` on PATH. It runs in a network namespace of its own."""
import sys, tempfile
from common import *

if "inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "inside", *sys.argv[1:]])
LARKFS, LIMIT = shutil.which("larkfs"), 60


class Tagged(Cluster):
    """On loopback all connections come from one address, so each node's packets are told apart by its group."""
    def start(self, index, **more):
        os.setgid(5000 + index)
        super().start(index, **more)
        os.setgid(0)


def main(cluster):
    assert run("ip", "link", "set", "lo", "up", "mtu", "1500")[0] == 0
    if "switch" in sys.argv:
        # Or the firewall would see small packets merged into large ones, which no switch does.
        assert run("ip", "link", "set", "lo", "gso_max_segs", "1")[0] == 0
    cluster.up()
    os.mkdir(f"{cluster.mounts[7]}/shot")
    Path(cluster.mounts[7], "shot/scene").touch()
    manager = json.loads(run(LARKFS, "where", "--json", f"{cluster.mounts[7]}/shot/scene")[1])["manager"]
    sick = int(manager.split()[0].split("-")[1])
    far = [index for index in range(8) if index != sick][1:3]

    def save(index):
        began = time.time()
        path = f"{cluster.mounts[index]}/shot/note{index}"
        outcome = run("dd", "if=/dev/urandom", f"of={path}", "bs=3000", "count=1", "conv=fsync", limit=LIMIT)[0]
        return "still waiting" if outcome is None else f"{time.time() - began:.1f} s" if outcome == 0 else "failed"

    say("saves of 3 kB before the fault:", each(save, far))
    pairs = [pair for index in far for pair in [(sick, index), (index, sick)]]
    if "switch" in sys.argv:
        behind = [sick, next(index for index in range(8) if index != sick)]
        pairs = [(a, b) for a in range(8) for b in range(8) if (a in behind) != (b in behind)]
    dropped = "meta l4proto tcp" if "no_tcp" in sys.argv else "ip length > 1000"
    marks = "".join(f"meta skgid {5000 + a} ip daddr {cluster.net}.{b + 1} meta mark set 7; " for a, b in pairs)
    rules = f"""table ip sick {{
        chain out {{ type filter hook output priority 0; {marks} }}
        chain in {{ type filter hook input priority 0; meta mark 7 {dropped} drop; }}
    }}\n"""
    assert run("nft", "-f", "-", input=rules)[0] == 0
    say(f"the manager is node {sick}; packets with `{dropped}` are now dropped on the paths {pairs}")
    saves = each(save, far)
    verdicts = {brief(cluster.status(index)) for index in [sick, *far]}
    run("nft", "delete", "table", "ip", "sick")
    say("saves once the path is mended:", each(save, far))
    say(f"saves during the fault, after up to {LIMIT} s:", saves, "; status then:", verdicts)
    return int(any(it in ("still waiting", "failed") for it in saves))


try:
    with tempfile.TemporaryDirectory() as top, Tagged(LARKFS, f"{top}/c", 8, "--capacity", "256MiB") as cluster:
        code = main(cluster)
except AssertionError:
    code = 2
sys.exit(code)

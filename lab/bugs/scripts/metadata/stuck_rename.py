"""One mv that touches an unavailable shard freezes a healthy directory on every node, here the root. Needs root.

Three of twelve nodes are killed. They are the majority of one directory's shard, but not of the council or of any
other shard that is used here. Everything else works. Then somebody tries to move that directory, and kills the mv.
"""
import itertools, json, os, shutil, signal, sys, tempfile, time
from pathlib import Path
import common
from common import not_set_up

LARKFS = shutil.which("larkfs")


def nodes_in(names):
    return {int(name.split()[0].removeprefix("node-")) for name in names}


def keepers(path):
    return nodes_in(json.loads(common.run(LARKFS, "where", "--json", path)[1])["replicas"])


def try_it(cluster):
    root = cluster.mounts[0]
    for directory in ("shots", "a/d", "b", *(f"shots/{number}" for number in range(20))):
        os.makedirs(f"{root}/{directory}")
    Path(root, "notes").write_text("kept in the root's shard")
    time.sleep(10)
    listed = json.loads(common.run(LARKFS, "nodes", "--json", root)[1])
    needed = [nodes_in(it["name"] for it in listed if it["in_council"])]
    needed += [keepers(f"{root}/{name}") for name in ("", "shots", "a", "a/d", "b")]
    choices = ((name, set(three)) for name in os.listdir(f"{root}/shots")
               for three in itertools.combinations(keepers(f"{root}/shots/{name}"), 3))
    name, victims = next((it for it in choices if all(len(it[1] & group) < 3 for group in needed)), (None, None))
    if not victims:
        return not_set_up()
    mover, *others = (mount for index, mount in enumerate(cluster.mounts) if index not in victims)
    os.stat(f"{mover}/shots/{name}")
    for index in victims:
        os.killpg(cluster.processes[index].pid, signal.SIGKILL)
    time.sleep(10)

    def answers(limit):
        calls = [("cat", f"{others[0]}/notes"), ("ls", f"{others[1]}/a"), ("touch", f"{others[2]}/b/new")]
        return common.each(lambda call: common.run(*call, limit=limit)[0] == 0, calls)

    before = answers(20)
    print(f"nodes {sorted(victims)} are down. cat, ls and touch elsewhere succeed: {before}")
    if not all(before):
        return not_set_up()
    rename = f"import os; os.rename('{mover}/shots/{name}', '{mover}/moved')"
    print("the move:", common.run(sys.executable, "-c", rename, limit=5)[0] or "waits, and is killed")
    time.sleep(15)
    after = answers(40)
    print(f"cat, ls and touch elsewhere succeed within 40 s: {after}")
    return int(not all(after))


def main():
    home = tempfile.mkdtemp()
    try:
        with common.Cluster(LARKFS, f"{home}/cluster", 12, "--capacity", "64MiB") as cluster:
            try:
                cluster.up()
            except AssertionError:
                print("the cluster did not start")
                return 2
            return try_it(cluster)
    finally:
        shutil.rmtree(home, ignore_errors=True)


sys.exit(main())

"""lost_shards.py: eight of twelve machines get a new image at once, so that some shards have no copy left.

After `larkfs accept-loss --yes` the cluster must be whole, every name must lead somewhere, and new directories must work.
Small files are kept in their shards, so each one that is found must be right, and a directory that has lost its parent must be
in lost+found. Exit 1 if not. Needs root, and `larkfs` on PATH."""
import os, shutil, sys, tempfile
from common import *

LARKFS = shutil.which("larkfs")
COUNT, KEPT, PROJECTS = 12, 4, 120

with tempfile.TemporaryDirectory() as top, Cluster(LARKFS, f"{top}/c", COUNT, "--capacity", "256MiB") as cluster:
    cluster.up()
    for number in range(PROJECTS):
        # The two directories are made on different machines, so that they begin in different shards.
        os.mkdir(f"{cluster.mounts[number % COUNT]}/project{number}")
        shot = f"{cluster.mounts[(number * 5 + 1) % COUNT]}/project{number}/shot"
        os.mkdir(shot)
        with open(f"{shot}/scene{number}", "w") as scene:
            scene.write(f"scene{number}")
    if not cluster.wait(cluster.is_ok, 120):
        sys.exit(not_set_up())
    shards = [cluster.replicas_of(f"{cluster.mounts[0]}/project{number}/shot") for number in range(2 * COUNT)]
    kept = cluster.choose_survivors(KEPT, lambda kept: any(not kept & it for it in shards))
    if not kept:
        sys.exit(not_set_up())
    cluster.stop(*(away := sorted(set(range(COUNT)) - kept)))
    for index in away:
        shutil.rmtree(cluster.disk(index) / "data")
        cluster.start(index)
    data = cluster.disk(0) / "data"
    if not cluster.wait(lambda: "begin again empty" in run(LARKFS, "accept-loss", data, limit=60)[1], 60):
        say("no shard has lost every copy")
        sys.exit(2)
    status, text = run(LARKFS, "accept-loss", "--yes", data, limit=240)
    say("accept-loss --yes:", status, text)
    is_whole = cluster.wait(cluster.is_ok, 120) and cluster.wait(lambda: cluster.is_mounted(0), 60)
    say("status:", brief(cluster.status(0)))
    if status != 0 or not is_whole:
        sys.exit(1)

    mount = cluster.mounts[0]
    found = [f"{directory}/{name}" for directory, _, names in os.walk(mount) for name in names]
    wrong = [path for path in found if open(path).read() != os.path.basename(path)]
    for number in range(PROJECTS):
        os.mkdir(f"{mount}/later{number}")
    fsck = run(LARKFS, "fsck", mount, limit=120)
    say(len(found), "files,", sum("lost+found" in path for path in found), "in lost+found; wrong:", wrong, "; fsck:", fsck)
    sys.exit(int(bool(wrong) or not found or fsck[0] != 0))

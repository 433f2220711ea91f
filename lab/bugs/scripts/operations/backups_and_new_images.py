#!/usr/bin/env python3
"""Follows docs/operations.md for backups, for restoring and for a council that is gone, on a cluster of the given size.

After each procedure status must come back to `ok`. Every file from before the backups must read right, unless
`accept-loss` has named it, and it may name files only where more disks were emptied than parity covers, or small
files that the cleaner has moved between copies that were taken in turn. Needs root.
"""
import sys, tempfile
from common import *

COUNT = int(sys.argv[1])
EVERYONE = range(COUNT)

with tempfile.TemporaryDirectory() as top, Cluster("larkfs", f"{top}/c", COUNT, "--capacity", "128MiB") as cluster:
    data = [cluster.disk(index) / "data" for index in EVERYONE]

    def require(holds, what):
        if not holds:
            say("FAILED:", what, ";", brief(cluster.status()))
            sys.exit(1)

    def is_well():
        report = cluster.status()
        return report["health"] == "ok" and report["nodes_up"] == COUNT and all(map(cluster.is_mounted, EVERYONE))

    def check(procedure, named=()):
        require(cluster.wait(is_well, 180), f"no `ok` after {procedure}")
        for path in named:
            os.unlink(cluster.mounts[0] + path)
            sums.pop(path[1:], None)
        files = read_back(cluster.mounts[::-1], sums, 120)
        require(list(files) == ["right"], f"{procedure}: {files}")
        Path(cluster.mounts[-1], f"after {procedure}").write_bytes(random.randbytes(100_000))
        require(cluster.wait(is_well, 180), f"no `ok` after {procedure}, and a save")
        say(f"{procedure}: {files}")

    def back_up(name, *machines):
        cluster.stop(*machines)
        for index in machines:
            require(run("cp", "-a", data[index], cluster.disk(index) / name)[0] == 0, "cp")
        each(cluster.start, machines)
        require(cluster.wait(is_well, 180), "no `ok` after a backup")

    def restore(name, *machines):
        cluster.stop(*machines)
        for index in machines:
            shutil.rmtree(data[index])
            require(run("cp", "-a", cluster.disk(index) / name, data[index])[0] == 0, "cp")
        each(cluster.start, machines)

    def accept_loss(index):
        """Returns the files that it names. Until every node has opened its disk, it says that some do not answer."""
        def is_ready():
            answer = run("larkfs", "accept-loss", "--json", data[index], limit=120)[1]
            council = json.loads(answer)["council"] if answer.startswith("{") else None
            return council and not council["nodes_awaited"]
        require(cluster.wait(is_ready, 120), "accept-loss does not offer to found the council anew")
        say(run("larkfs", "accept-loss", data[index], limit=120)[1])
        status, answer = run("larkfs", "accept-loss", "--yes", "--json", data[index], limit=300)
        require(status == 0, answer)
        say("it names", json.loads(answer)["files"])
        return [it["path"] for it in json.loads(answer)["files"] if it["condition"] == "lost"]

    try:
        cluster.up()
    except AssertionError:
        sys.exit(not_set_up())
    # The small files are due to be packed together while the machines are being copied.
    sums = fill(cluster.mounts, 1, 4 << 20)
    for number in range(36):
        path, contents = f"d{number % COUNT}/small{number}", random.randbytes(100 << 10)
        Path(cluster.mounts[number % COUNT], path).write_bytes(contents)
        sums[path] = hashlib.md5(contents).hexdigest()
    require(cluster.wait(is_well, 180), "no `ok` after the first saves")

    back_up("all", *EVERYONE)
    check("a backup of all")
    restore("all", 1)
    check("restoring one machine")

    restore("all", *EVERYONE)
    check("restoring all from one backup")

    for index in EVERYONE:
        back_up("each", index)
    restore("each", *EVERYONE)
    named = accept_loss(COUNT - 1)
    require(all("small" in path for path in named if path[1:] in sums), f"files that never moved are lost: {named}")
    check("restoring all from backups of different ages", named)

    seats = cluster.status()["council"]
    seated = [index for index in EVERYONE if index > 0 and cluster.status(index)["node"] in seats]
    emptied = seated[:len(seats) // 2 + 1]
    cluster.stop(*emptied)
    for index in emptied:
        shutil.rmtree(data[index])
        cluster.start(index)
    named = accept_loss(0)
    require(len(emptied) > 2 or not named, f"two new images have cost {named}")
    check("new images on most seats", named)
    is_tidy = lambda: not any(list(directory.glob("aside.*")) for directory in data)
    require(cluster.wait(is_tidy, 60), "what was set aside is never deleted")

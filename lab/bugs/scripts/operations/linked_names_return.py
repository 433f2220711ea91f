"""Six machines of nine are given up, so that some shards have no copy, and then all come back with their disks. Needs root.

    linked_names_return.py [control]

docs/operations.md: the files of such a shard "all return if one of the five disks turns up". Each file here has been published
in another directory by `link` and `unlink`, as Git does with its objects. With `control` it has been by `rename`.
Exits 1 if a file is not under its name in the end, 0 if all are, and 2 if the case could not be set up.
"""
import sys
from common import *

COUNT, KEPT, FILES = 9, 3, 200


def case(cluster):
    mount, data = cluster.mounts[0], cluster.disk(0) / "data"
    for number in range(FILES):
        os.mkdir(f"{cluster.mounts[number % COUNT]}/d{number}")
    places = [Path(mount, f"d{(number + 1) % FILES}/published") for number in range(FILES)]
    for number, place in enumerate(places):
        draft = Path(mount, f"d{number}/draft")
        draft.write_text(str(number))
        if "control" in sys.argv:
            draft.rename(place)
        else:
            os.link(draft, place)
            draft.unlink()
    if not cluster.wait(cluster.is_ok):
        return not_set_up()
    # Some file's shard must be lost, and not that of its directory.
    shards = each(lambda place: [cluster.replicas_of(it) for it in (place, place.parent)], places[:4 * COUNT], 4)
    kept = cluster.choose_survivors(KEPT, lambda kept: any(kept & names and not kept & file for file, names in shards))
    if not kept:
        return not_set_up()
    cluster.stop(*(away := sorted(set(range(COUNT)) - kept)))
    if not cluster.wait(lambda: "begin again empty" in run("larkfs", "accept-loss", data)[1], 20):
        say("no shard has lost every copy")
        return 2
    text = run("larkfs", "accept-loss", "--yes", "--gone", ",".join(f"node-{index}" for index in away), data, limit=120)[1]
    say("names removed:", removed := [line.split()[1] for line in text.splitlines() if line.startswith("dangling")])
    if not any(path.endswith("published") for path in removed):
        return not_set_up()

    for index in away:
        cluster.start(index)
    if not cluster.wait(lambda: all(map(cluster.is_mounted, away)) and "have turned up" in brief(cluster.status()), 60):
        return not_set_up()
    say("accept-loss:", run("larkfs", "accept-loss", "--yes", data, limit=120)[1][-300:])
    if not cluster.wait(lambda: cluster.is_mounted(0) and cluster.is_ok(), 60):
        return not_set_up()
    missing = [str(place.relative_to(mount)) for place in places if run("cat", place, limit=10)[0] == 1]
    say("lost+found has:", run("ls", f"{mount}/lost+found")[1].split(), "; missing with every disk back:", missing)
    return bool(missing)


judge(case, COUNT, "--capacity", "128MiB")

"""Two machines of five are put back to snapshots of their volumes, from when the cluster had three. Needs root.

    early_snapshots.py RETIRED

The third machine of that time, which is the founder if RETIRED is 0, has since been retired, and every file has been saved again.
The other three stay up.
Exits 1 if a file is read as it was at the snapshots or cannot be read, 0 if all are right, 2 if the case could not be set up.
"""
import sys
from common import *

EARLY, LATE, RETIRED, FOLDERS = range(3), range(3, 6), int(sys.argv[1]), 40
RESTORED = [index for index in EARLY if index != RETIRED]


def save_all(mount, text):
    for number in range(FOLDERS):
        os.makedirs(f"{mount}/shot{number}", exist_ok=True)
        Path(mount, f"shot{number}/scene").write_text(text)
    return {f"shot{number}/scene": hashlib.md5(text.encode()).hexdigest() for number in range(FOLDERS)}


def case(cluster):
    image, snapshot = lambda index: cluster.home / f"{index}.img", lambda index: cluster.home / f"{index}.snapshot"
    is_up = lambda indexes: cluster.wait(lambda: all(map(cluster.is_mounted, indexes)) and cluster.is_ok(indexes[0]))
    cluster.start(0, is_first=True)
    cluster.wait(lambda: cluster.is_mounted(0))
    each(cluster.start, EARLY[1:])
    if not is_up(EARLY):
        return not_set_up()
    save_all(cluster.mounts[0], "early")
    time.sleep(3)
    each(lambda index: run("fsfreeze", "-f", cluster.disk(index)), RESTORED)
    each(lambda index: run("cp", "--sparse=always", image(index), snapshot(index)), RESTORED)
    each(lambda index: run("fsfreeze", "-u", cluster.disk(index)), RESTORED)

    each(cluster.start, LATE)
    if not is_up(LATE) or run("larkfs", "drain", f"node-{RETIRED}", cluster.mounts[3], limit=120)[0] != 0:
        return not_set_up()
    cluster.stop(RETIRED)
    is_forgotten = lambda: run("larkfs", "forget", f"node-{RETIRED}", cluster.mounts[3])[0] == 0
    if not cluster.wait(is_forgotten, 30) or not is_up(LATE):
        return not_set_up()
    sums = save_all(cluster.mounts[3], "saved since")

    cluster.stop(*RESTORED)
    for index in RESTORED:
        if run("umount", cluster.disk(index))[0] != 0:
            return not_set_up()
        snapshot(index).replace(image(index))
        if run("mount", "-oloop", image(index), cluster.disk(index))[0] != 0:
            return not_set_up()
    time.sleep(10)
    each(cluster.start, RESTORED)
    # A replica trusts a bare majority after 12 s.
    time.sleep(30)
    readers = [index for index in (*RESTORED, *LATE) if cluster.is_mounted(index) and cluster.processes[index].poll() is None]
    files = {index: read_back([cluster.mounts[index]], sums, 15, FOLDERS) for index in readers}
    say("files by reader:", files, ";", brief(cluster.status(3)))
    return not set(LATE) <= set(files) or any(set(it) != {"right"} for it in files.values())


with tempfile.TemporaryDirectory() as home, Cluster("larkfs", f"{home}/c", 6, "--capacity", "128MiB", volume="320M") as cluster:
    try:
        status = int(case(cluster))
    except OSError as error:
        say("a save or a copy failed:", error)
        status = 2
sys.exit(status)

"""All machines are put back to Monday. One later gets Tuesday's backup, and no node had come or gone between the two. Needs root.

    later_backup_of_one_map.py NODES [control]

Each round of backups is taken at one instant, as snapshots are. The last machine gets its second backup, or in the control its first.
The others are then restarted in turn.
promises.md: a node that returns with an old disk catches up before it votes or answers. operations.md: a later backup waits.
Exits 1 if files of the restored cluster cannot be read or Tuesday's show, 0 if not, 2 if the case could not be set up.
"""
import sys
from common import *

EVERYONE = range(int(sys.argv[1]))
*OTHERS, LAST = EVERYONE


def case(cluster):
    data = lambda index: cluster.disk(index) / "data"
    is_whole = lambda: all(map(cluster.is_mounted, EVERYONE)) and cluster.is_ok()

    def save(day, count):
        files = {f"{day}{number}": random.randbytes(20000) for number in range(count)}
        for number, (name, contents) in enumerate(files.items()):
            Path(cluster.mounts[number % len(EVERYONE)], name).write_bytes(contents)
        return {name: hashlib.md5(contents).hexdigest() for name, contents in files.items()}

    def back_up(day):
        each(lambda index: cluster.processes[index].send_signal(signal.SIGSTOP), EVERYONE)
        time.sleep(0.05)
        each(lambda index: run("cp", "-a", data(index), cluster.disk(index) / day), EVERYONE)
        each(lambda index: cluster.processes[index].send_signal(signal.SIGCONT), EVERYONE)
        return [(cluster.disk(index) / day / "map").read_bytes() for index in EVERYONE]

    def restore(index, day):
        shutil.rmtree(data(index))
        assert run("cp", "-a", cluster.disk(index) / day, data(index))[0] == 0

    sums = save("monday", 20)
    time.sleep(8)
    maps = back_up("monday")
    save("tuesday", 150)
    if back_up("tuesday") != maps:
        say("the map has changed between the backups")
        return 2
    cluster.stop(*EVERYONE)
    each(lambda index: restore(index, "monday"), EVERYONE)
    each(cluster.start, EVERYONE)
    if not cluster.wait(is_whole):
        return not_set_up()
    sums |= save("friday", 30)

    cluster.stop(LAST)
    restore(LAST, "monday" if "control" in sys.argv else "tuesday")
    cluster.start(LAST)
    if not cluster.wait(lambda: cluster.is_mounted(LAST), 15):
        return set(read_back(cluster.mounts[:1], sums, 10, 50)) != {"right"}
    for index in OTHERS * 2:
        cluster.wait(is_whole, 5)
        cluster.stop(index)
        time.sleep(1.5)
        cluster.start(index)
        cluster.wait(lambda: cluster.is_mounted(index), 20)
    files, (_, names) = read_back([cluster.mounts[OTHERS[-1]]], sums, 20, 50), run("ls", cluster.mounts[0], limit=3)
    say(files, "names of Tuesday:", names.count("tuesday"), brief(cluster.status()))
    return set(files) != {"right"} or "tuesday" in names


judge(case, len(EVERYONE), "--capacity", "128MiB")

"""Aims restarts at N430: a confirmed store that another machine's `read` then lacks.

On each of two machines, a program stores to its own bytes of one page of every file. Two files also have a writer on
each machine, as in the sighting. In the others the first machine's program changes the length before it saves, as in
N605. A reader there keeps half of the files open. Its node is killed and started again, sometimes out of a pause.
Each program reads its bytes on a third machine, after each save and before the next.
It exits with 1 if one is wrong. As root, with the number of restarts:

    PATH=$PWD/target/debug:$PATH PYTHONPATH=lab/bugs/scripts:lab/posix/scenarios python3 -B THIS_FILE 250
"""
import mmap
import os
import random
import signal
import sys
import time
from pathlib import Path

from common import Cluster, judge, say
from kernel_cases import contents, in_child
from mappings import Mapping

NAMES, SIZE, RESTARTS = [f"table{it}" for it in range(12)], 3000, int(sys.argv[1])
WORKERS = [(it, 1 + slot % 2, slot) for it in NAMES for slot in range(4 if it in NAMES[:2] else 2)]
saves, errors, wrong, is_over = (memoryview(mmap.mmap(-1, 1024)).cast("q") for _ in range(4))


def work(mounts: list[str], index: int) -> None:
    name, machine, slot = WORKERS[index]
    offset, stores, count, allowed = 100 * slot, slot < 2, 0, [0]

    def check(when: str) -> None:
        found = [int.from_bytes(contents(f"{mounts[0]}/{name}", offset, 8), "little")]
        if found[0] not in allowed:
            time.sleep(2)
            found.append(int.from_bytes(contents(f"{mounts[0]}/{name}", offset, 8), "little"))
            say(f"WRONG {when}: {WORKERS[index]} allows {allowed}, and finds {found}, two seconds apart")
            wrong[index] += 1
            allowed.extend(found)

    while not is_over[0]:
        try:
            with open(f"{mounts[machine]}/{name}", "r+b", 0) as file, Mapping(file.fileno(), SIZE, True) as mapping:
                while not is_over[0]:
                    check("before a change")
                    # Every byte changes, so that a save is either all there or not at all.
                    count += 1
                    value = bytes([count % 255 + 1]) * 8
                    allowed.append(int.from_bytes(value, "little"))
                    mapping.store(offset, value) if stores else os.pwrite(file.fileno(), value, offset)
                    time.sleep(random.random() / 4)
                    if slot == 0 and name not in NAMES[:2]:
                        file.truncate(SIZE + random.randrange(3) * 500)
                    mapping.sync() if stores else os.fsync(file.fileno())
                    allowed[:], saves[index] = allowed[-1:], saves[index] + 1
                    check("after its save")
        except OSError:
            errors[index] += 1
            time.sleep(0.05)
    check("at the end")


def keep_open(mount: str) -> None:
    for name in NAMES[::2]:
        os.open(f"{mount}/{name}", os.O_RDONLY)
    signal.pause()


def case(cluster: Cluster) -> bool:
    mounts = cluster.mounts
    for name in NAMES:
        Path(mounts[0], name).write_bytes(bytes(SIZE))
    jobs = [in_child(lambda it=it: work(mounts, it)) for it in range(len(WORKERS))]
    in_child(lambda: keep_open(mounts[1]))
    for number in range(1, RESTARTS + 1):
        before, node = sum(saves), cluster.processes[1]
        assert cluster.wait(lambda before=before: sum(saves) > before + 2 * len(WORKERS)), "the programs stand still"
        time.sleep(random.random() / 2)
        if random.random() < 0.3:
            node.send_signal(signal.SIGSTOP)
            time.sleep(random.random() / 2)
        node.kill(), node.wait(), cluster.start(1)
        assert cluster.wait(lambda: cluster.is_mounted(1)), "the node did not come back"
        if number % 25 == 0:
            say(f"{number} restarts: {sum(saves)} saves, {sum(errors)} errors, {sum(wrong)} wrong")
    is_over[0] = 1
    for job in jobs:
        os.waitpid(job, 0)
    say(f"in all: {sum(saves)} saves, {sum(errors)} errors, {sum(wrong)} wrong")
    return sum(wrong) > 0


judge(case, 3)

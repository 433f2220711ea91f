"""Sixteen jobs each fill a MiB of a mapping, and exit as their node is paused. Its keeper must hide those pages.

Readers there keep loading the last page of each file, which is hidden last. Another machine saves a byte in it.
Exits 1 if a load that begins after that save gives the old byte.
"""

import mmap
import os
import signal
import time

from common import each, judge, say
from kernel_cases import MIB, Map, in_child, save

FILES, PLACE = 16, MIB - 1
# For each file: whether it has been saved, and whether a later load was old.
flags = mmap.mmap(-1, 2 * FILES)


def case(cluster):
    def fill(number):
        pages = Map(descriptor := os.open(f"{here}/{number}", os.O_RDWR), MIB)
        os.close(descriptor), pages.store(0, b"s" * MIB), os.write(tell, b"."), os.read(hear_end, 1)

    def look(number):
        pages = Map(os.open(f"{here}/{number}", os.O_RDONLY), MIB, mmap.PROT_READ)
        pages.load(0, MIB), os.write(tell, b".")
        while not flags[number]:
            pages.load(PLACE, 1), time.sleep(0.001)
        flags[FILES + number] = pages.load(PLACE, 1) == b"s"

    def save_byte(number):
        save(f"{there}/{number}", b"n", PLACE)
        flags[number] = 1

    (here, there, _), (hear, tell), (hear_end, end) = cluster.mounts, os.pipe(), os.pipe()
    [save(f"{there}/{number}", b"\0", MIB) for number in range(FILES)]
    children = []
    for job in (look, fill):
        children += [in_child(lambda job=job, number=number: job(number)) for number in range(FILES)]
        [os.read(hear, 1) for _ in range(FILES)]
    cluster.processes[0].send_signal(signal.SIGSTOP), os.write(end, b"." * FILES)
    each(save_byte, range(FILES)), time.sleep(1)
    say(old := sum(flags[FILES:]), f"of {FILES} loads were old")
    cluster.processes[0].send_signal(signal.SIGCONT), [os.waitpid(child, 0) for child in children]
    return old > 0


judge(case, 3, "--capacity", "1GiB")

"""Node 0 is paused for about a lease, again and again, with moments in between. Its programs keep asking where files end,
which node 1 keeps overwriting.

Exits 1 if lseek gives a size that no file has had, 0 if it has not within 45 s, 2 if the case could not be set up.
"""
import os, random, signal, threading, time
from pathlib import Path
from common import judge, say

FILES, SIZE = 20, 5000


def case(c):
    deadline, wrong = time.time() + 45, []
    goes_on = lambda: time.time() < deadline and not wrong

    def ask(number):
        fd = os.open(f"{c.mounts[0]}/{number}", os.O_RDONLY)
        while goes_on():
            if (end := os.lseek(fd, 0, os.SEEK_END)) != SIZE:
                wrong.append(end)
            time.sleep(random.uniform(0, 0.05))

    def overwrite(number):
        fd = os.open(f"{c.mounts[1]}/{number}", os.O_WRONLY)
        while goes_on():
            os.pwrite(fd, b"b", 0)
            os.fsync(fd)
            time.sleep(random.uniform(0, 0.02))

    for number in range(FILES):
        Path(c.mounts[1], str(number)).write_bytes(b"a" * SIZE)
    askers = [threading.Thread(target=role, args=[number]) for number in range(FILES) for role in (ask, overwrite)]
    for asker in askers:
        asker.start()
    time.sleep(2)
    while goes_on():
        c.processes[0].send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(1.5, 3))
        c.processes[0].send_signal(signal.SIGCONT)
        time.sleep(random.choice([0.002, 0.02, 0.2, 0.5]))
    for asker in askers:
        asker.join()
    say(f"a file of {SIZE} bytes ended at {wrong[0]}" if wrong else "every size was right")
    return bool(wrong)


judge(case, 5, "--capacity", "128MiB")

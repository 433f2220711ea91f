"""Node 0 loses its lease, and then loses the next one while it is still putting the sizes of its open files right.

Many calls of lseek wait through the first pause. The second begins as soon as some of them have been answered, so that
it finds others half done. Exits 1 if one gives a size that its file has never had.
"""
import os, signal, threading, time
from pathlib import Path
from common import judge, say

FILES, SIZE, TURNS = 100, 5000, 4
PAUSE_SECONDS = 3


def case(c):
    is_over, answers, wrong = threading.Event(), threading.Semaphore(0), []

    def ask(fd):
        if (end := os.lseek(fd, 0, os.SEEK_END)) != SIZE:
            wrong.append(end)
        answers.release()

    def overwrite(number):
        with open(f"{c.mounts[1]}/{number}", "r+b", buffering=0) as file:
            while not is_over.wait(0.1):
                os.pwrite(file.fileno(), b"b", 0), os.fsync(file)

    def start(role, arguments):
        threads = [threading.Thread(target=role, args=[it]) for it in arguments]
        return [thread.start() or thread for thread in threads]

    def pause(meanwhile=list):
        c.processes[0].send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        outcome = meanwhile()
        c.processes[0].send_signal(signal.SIGCONT)
        return outcome

    for number in range(FILES):
        Path(c.mounts[1], str(number)).write_bytes(b"a" * SIZE)
    fds = [os.open(f"{c.mounts[0]}/{number}", os.O_RDONLY) for number in range(FILES)]
    writers = start(overwrite, range(FILES))
    for turn in range(TURNS):
        askers, first = pause(lambda: start(ask, fds)), 1 + 10 * turn
        [answers.acquire() for _ in range(first)]
        pause()
        [asker.join() for asker in askers], [answers.acquire() for _ in range(FILES - first)]
        if wrong:
            break
    is_over.set(), [writer.join() for writer in writers]
    say(f"turn {turn}: {len(wrong)} files of {SIZE} bytes ended at {wrong[0]}" if wrong else "every size was right")
    return bool(wrong)


judge(case, 5, "--capacity", "128MiB")

"""Root's `fallocate` through io_uring must leave a file's setuid and setgid bits, also while other threads begin and end.

Needs root. Exits 1 if any file loses them. With the argument `still` no thread begins or ends.
"""
import os, struct, sys, threading, time
from common import judge, not_set_up, say
from ring import Ring

FALLOCATE, FILES, MODE = 17, 60, 0o6755


def case(cluster):
    def churn():
        while not done.wait(0.001):
            thread = threading.Thread(target=time.sleep, args=(0.001,))
            thread.start(), thread.join()

    ring, done, lost = Ring(), threading.Event(), 0
    for _ in range(0 if "still" in sys.argv else 4):
        threading.Thread(target=churn, daemon=True).start()
    for number in range(FILES):
        with open(f"{cluster.mounts[0]}/{number}", "wb") as file:
            os.fchmod(file.fileno(), MODE)
            if ring.submit(struct.pack("BBHiQQiI32x", FALLOCATE, 0, 0, file.fileno(), 0, 4096, 0, 0)):
                return not_set_up()
            lost += os.fstat(file.fileno()).st_mode & MODE != MODE
    done.set()
    say(f"{lost} of {FILES} files have lost their setuid or setgid bit")
    return lost > 0


judge(case, 3, "--capacity", "256MiB")

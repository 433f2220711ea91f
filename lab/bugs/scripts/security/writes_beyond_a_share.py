"""A user's threads each write a MiB to a file of their own, while the cluster is out of reach. Each write should wait.

A thread has one request at a time, of at most 1 MiB, so it takes over 500 of them. No more are started once one has failed.
Exits 1 if a write gives `ENOMEM`, 0 if none fails, 2 if one fails in another way.
"""
import errno, os, signal, threading, time
from common import each, judge, say

THREADS_MAX, DATA = 800, os.urandom(1 << 20)


def case(cluster):
    def write(file):
        try:
            os.write(file, DATA)
        except OSError as error:
            errors.append(errno.errorcode[error.errno])
    files = each(lambda name: os.open(f"{cluster.mounts[0]}/{name}", os.O_WRONLY | os.O_CREAT), range(THREADS_MAX), 4)
    for other in 1, 2:
        cluster.processes[other].send_signal(signal.SIGSTOP)
    threading.stack_size(1 << 18)
    errors, started = [], 0
    while files and not errors:
        threading.Thread(target=write, args=[files.pop()], daemon=True).start()
        started += 1
        time.sleep(0.001)
    cluster.wait(lambda: errors, 60)
    seen = set(errors)
    say(f"{started} writes were begun, and they gave these errors: {sorted(seen)}")
    return 1 if "ENOMEM" in seen else 2 if seen else 0


judge(case, 3, "--capacity", "256MiB")

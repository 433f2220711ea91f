"""A truncation lengthens a file over another machine's append, of which a slow guard has yet to tell the kernel.

Newer kernels then clear the page from their old size on. Exits 1 if a sender gets zeroes for the appended bytes.
"""
import threading
from common import *

LAST_PAGE, ROUNDS, SLOW_SECONDS = 4 << 20, 3, 0.9
SHORT, LONG = LAST_PAGE + 1000, LAST_PAGE + 4000


def signal_guards(node, number):
    for child in children_of(node.pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(child, number)


def one_round(cluster, name):
    def append():
        with open(there, "ab") as file:
            file.write(b"a" * (LONG - SHORT))

    def send(delay):
        time.sleep(delay)
        os.splice(file, pipe, LONG - LAST_PAGE, offset_src=LAST_PAGE)

    def truncate():
        # So that the sender gets to the page first.
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        os.ftruncate(cutter, LONG)
    here, there, node = Path(cluster.mounts[0], name), Path(cluster.mounts[1], name), cluster.processes[0]
    there.write_bytes(b"a" * SHORT)
    file, cutter, (out, pipe) = os.open(here, os.O_RDONLY), os.open(here, os.O_WRONLY), os.pipe()
    # So that the guard knows of the file already. Reading ahead does not get as far as the last page.
    os.splice(file, pipe, 1, offset_src=0), os.read(out, 1)
    signal_guards(node, signal.SIGSTOP)
    resumption = threading.Timer(SLOW_SECONDS, signal_guards, [node, signal.SIGCONT])
    # The first sender locks the last page, for a fill that waits for the guard. The second comes after the truncation's answer.
    threads = [resumption, *map(lambda it: threading.Thread(target=it), (append, lambda: send(0), truncate, lambda: send(0.65)))]
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [max(cores)])
    for thread in threads:
        thread.start(), time.sleep(0.04)
    [thread.join() for thread in threads]
    os.sched_setaffinity(0, cores), os.close(pipe)
    # On a busy host the truncation may come before the append, and then makes true zeroes.
    return os.read(out, LONG) if there.read_bytes() == b"a" * LONG else b""


def case(cluster):
    for number in range(ROUNDS):
        spliced = one_round(cluster, f"file-{number}")
        say(f"{spliced.count(0)} of {len(spliced)} bytes are zeroes")
        if 0 in spliced:
            return 1
    return 0


judge(case, 3, "--capacity", "256MiB")

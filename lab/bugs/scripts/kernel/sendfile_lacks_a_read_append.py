"""A node stands still for less than a lease, while one machine appends to a log and another reads that record.

Exits 1 if a later `sendfile` on the first node's machine finds the end of the log before the record.
"""

import signal
import time
from pathlib import Path

from common import say
from mounts import Program, judge

PAGE, MACHINES, PAUSE_SECONDS = 4096, 4, 1


def lacks_the_record(cluster, turn):
    writer, reader, sender = programs = Program(), Program(), Program()
    machines = [(turn + it) % MACHINES for it in range(3)]
    paths, slow = [f"{cluster.mounts[it]}/{turn}" for it in machines], cluster.processes[machines[2]]
    Path(paths[0]).write_bytes(b"a" * PAGE)
    for program, path, flags in zip(programs, paths, ["os.O_WRONLY | os.O_APPEND | os.O_DSYNC", 0, 0], strict=True):
        program(f"fd, sink = os.open('{path}', {flags}), os.memfd_create('sink')")
    writer(f"os.write(fd, b'b' * {PAGE})")
    slow.send_signal(signal.SIGSTOP)
    writer.begin(f"os.write(fd, b'c' * {PAGE})")
    read, end = 0, time.time() + PAUSE_SECONDS
    while read == 0 and time.time() < end:
        read = reader(f"len(os.pread(fd, {PAGE}, {2 * PAGE}))", PAUSE_SECONDS)
    sent = sender(f"os.sendfile(sink, fd, {2 * PAGE}, {PAGE})", PAUSE_SECONDS)
    slow.send_signal(signal.SIGCONT)
    assert writer.end() == PAGE, "the append failed"
    say(f"`read` gave {read}, and then `sendfile` gave {sent}")
    return (read, sent) == (PAGE, 0)


# The file's manager may be the node that stands still, so each has its turn.
judge(lambda cluster: any(lacks_the_record(cluster, it) for it in range(2 * MACHINES)), MACHINES)

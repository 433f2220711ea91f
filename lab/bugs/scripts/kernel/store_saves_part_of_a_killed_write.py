"""A program has stored to its mapping of a file, and saved that. Another on its machine writes five pages of the file.
That waits, since the two other nodes are paused, and the writer is killed while its node has the request.
With `queued` its own node is paused instead, so that Linux takes the request back.
With `sent` too, a pipe holds one of those pages throughout (N1023).
Once the writer has ended, the mapper stores one byte to one of those pages, and saves.

Exits 1 if the file has a part of the killed write, or if the mapping has shown bytes that the file never got.
"""

import os
import signal
import sys
import time
from pathlib import Path

from common import Cluster, say
from mounts import Program, judge

LENGTH, KILLS, TRIES_MAX = 5 * 4096, 3, 20
IS_QUEUED = "queued" in sys.argv
# The write is in the pages before its request is queued, and Linux hands requests out in their order.
AWAIT_REQUEST = f"""
while pages[{LENGTH}] != ord('K') or not Path(f'/proc/{{writer}}/wchan').read_text().startswith(('request', 'fuse')):
    time.sleep(0.001)
{IS_QUEUED} or os.fstatvfs(file)
"""


def kill_a_write(cluster: Cluster, name: str) -> tuple[int, int] | None:
    """How many killed bytes the mapping has shown and the file has. `None` if the write has waited elsewhere."""
    (here, there, _), writer, mapper = (Path(it, name) for it in cluster.mounts), Program(), Program()
    here.write_bytes(b"O" * 2 * LENGTH)
    writer(f"file = os.open('{here}', os.O_RDWR); os.pwrite(file, b'O', 0), os.fsync(file)")
    mapper(f"import select; writer = {writer.process.pid}; ending = os.pidfd_open(writer)")
    mapper(f"file = os.open('{here}', os.O_RDWR); pages = mmap.mmap(file, 0); pages[9000] = ord('S'); pages.flush()")
    there.read_bytes(), mapper("len(pages[:])"), writer("os.fstat(file).st_size")
    if IS_QUEUED:
        # So that Linux asks nothing before the next write.
        writer("os.pwrite(file, b'O', 0)"), mapper("len(pages[:])")
    if "sent" in sys.argv:
        assert mapper("os.sendfile(os.pipe()[1], file, 13000, 1)") == 1, "nothing has been sent"
    paused = [cluster.processes[index].pid for index in ([0] if IS_QUEUED else [1, 2])]
    for node in paused:
        os.kill(node, signal.SIGSTOP)
        os.waitpid(node, os.WUNTRACED)
    writer.begin(f"os.pwrite(file, b'K' * {LENGTH}, 4096)")
    if is_in_pages := mapper(AWAIT_REQUEST, 0.5) is None and writer.end(0) == "waits":
        mapper.begin("select.select([ending], [], []); shown = pages[:].count(b'K'); pages[13000] = 1; pages.flush()")
    writer.process.kill()
    if is_in_pages and IS_QUEUED:
        # Its exit waits for the node, but it has given up its memory by then.
        while "VmSize" in Path(f"/proc/{writer.process.pid}/status").read_text():
            time.sleep(0.001)
    elif is_in_pages:
        writer.process.wait()
    for node in paused:
        os.kill(node, signal.SIGCONT)
    if not is_in_pages:
        mapper.process.kill()
        return None
    assert mapper.end() is None, "the store has failed"
    return mapper("shown"), there.read_bytes().count(b"K")


def case(cluster: Cluster) -> bool:
    outcomes = []
    for number in range(TRIES_MAX):
        if outcome := kill_a_write(cluster, str(number)):
            say(f"of {LENGTH} killed bytes, the mapping has shown {outcome[0]} and the file has {outcome[1]}")
            outcomes.append(outcome)
        if len(outcomes) == KILLS:
            break
    assert outcomes, "no write has got to the pages and waited"
    return not set(outcomes) <= {(0, 0), (LENGTH, LENGTH - 1)}


judge(case, 3)

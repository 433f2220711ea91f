"""A program has stored to its mapping of a file, and saved that. Another on its machine writes five pages of the file.
That waits for a tenth of a second, since two other nodes are slow, and the writer is killed meanwhile.
Once it has ended, the mapper stores one byte to one of those pages, and saves. With `control` it has not stored before.

Exits 1 if the file has a part of the killed write, or if the mapping has shown bytes that the file never got.
"""

import signal
import time
from pathlib import Path

from history_tools import IS_CONTROL, verdict
from mounts import Program, judge

LENGTH = 5 * 4096


def case(cluster):
    mapper = Program()
    for number in range(10):
        (here, there, _), writer = (Path(it, str(number)) for it in cluster.mounts), Program()
        here.write_bytes(b"O" * 2 * LENGTH)
        writer(f"fd = os.open('{here}', os.O_RDWR); os.pwrite(fd, b'O', 0), os.fsync(fd)")
        mapper(f"import select; pages = mmap.mmap(os.open('{here}', os.O_RDWR), 0)")
        IS_CONTROL or mapper("pages[:]; pages[9000] = ord('S'); pages.flush()")
        there.read_bytes(), mapper("len(pages[:])")
        mapper.begin(
            f"select.select([os.pidfd_open({writer.process.pid})], [], []); shown = pages[:].count(b'K'); "
            "pages[13000] = ord('S'); pages.flush()"
        )
        for index in (1, 2):
            cluster.processes[index].send_signal(signal.SIGSTOP)
        time.sleep(0.02), writer.begin(f"os.pwrite(fd, b'K' * {LENGTH}, 4096)"), time.sleep(0.05)
        writer.process.kill(), time.sleep(0.05)
        for index in (1, 2):
            cluster.processes[index].send_signal(signal.SIGCONT)
        assert mapper.end() is None, "the store failed"
        shown, saved = mapper("shown"), there.read_bytes().count(b"K")
        if (shown, saved) not in [(0, 0), (LENGTH, LENGTH - 1)]:
            return verdict(True, f"of {LENGTH} killed bytes, the mapping showed {shown} and the file has {saved}", "")
    return verdict(False, "", "each killed write took effect whole or not at all")


judge(case, 3)

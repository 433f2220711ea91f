"""One `read` of 2 MiB must not show a later write without an earlier one.

Node 0 saves a rising number at the start of a file, and then at its end. Exits 1 if one read on node 1 finds the end ahead.
"""
import threading
from common import *

SIZE, READS = 2 << 20, 500


def read(fd):
    if "preadv" in sys.argv:
        halves = [bytearray(SIZE // 2), bytearray(SIZE // 2)]
        data = (os.preadv(fd, halves, 0) == SIZE) * b"".join(halves)
    else:
        data = os.pread(fd, SIZE, 0)
    assert len(data) == SIZE, "a read was short"
    return data


def main(cluster):
    Path(cluster.mounts[0], "table").write_bytes(bytes(SIZE))
    writer, reader = (os.open(f"{mount}/table", os.O_RDWR) for mount in cluster.mounts[:2])
    is_over = threading.Event()

    def count():
        number = 0
        while not is_over.is_set():
            number += 1
            for offset in (0, SIZE - 8):
                os.pwrite(writer, number.to_bytes(8, "big"), offset)
            os.fsync(writer)
    counter = threading.Thread(target=count)
    counter.start()
    torn = sum(data[-8:] > data[:8] for data in (read(reader) for _ in range(READS)))
    is_over.set(), counter.join(), os.close(writer), os.close(reader)
    say(f"{torn} of {READS} reads showed the later write without the earlier one")
    return torn > 0


judge(main, 3, "--capacity", "256MiB")

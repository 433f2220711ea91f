"""An idle program keeps a descriptor that has failed. A new job maps the file, and saves stores with no trouble.
Then comes `larkfs restart`, which must keep the job's mapping. With `control`, the idle program has ended by then."""
import signal
from pathlib import Path

from common import say
from kernel_cases import PAGE, contents, save
from mounts import IS_CONTROL, Program, judge, restart


def case(cluster):
    here, there = (f"{it}/table" for it in cluster.mounts[1:])
    Path(there).write_bytes(b"." * 2 * PAGE)
    idle, job = Program(), Program()
    idle(f"fd = os.open({here!r}, os.O_RDWR); pages = mmap.mmap(fd, {PAGE}); pages[0] = 1")
    # Another machine saves the byte that it has stored to, while its node is away.
    cluster.processes[1].send_signal(signal.SIGSTOP)
    save(there, b"!")
    cluster.processes[1].send_signal(signal.SIGCONT)
    assert idle("os.fsync(fd)", 120) == "EIO", "the idle program's descriptor has not failed"
    if IS_CONTROL:
        idle("os._exit(0)")
    job(f"fd = os.open({here!r}, os.O_RDWR); pages = mmap.mmap(fd, {2 * PAGE})")
    before = job(f"pages[{PAGE}] = ord('A'); pages.flush()")
    assert before is None and contents(there, PAGE, 1) == b"A", f"the job fails before the restart: {before}"
    restart(cluster, 1)
    say("after the restart, a read gives", read := job(f"os.pread(fd, 1, {PAGE})"))
    say("a store gives", stored := job(f"pages[{PAGE}] = ord('B'); pages.flush()") or "success")
    return read != b"A" or stored != "success" or contents(there, PAGE, 1) != b"B"


judge(case, 3)

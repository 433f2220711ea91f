"""A program stores to a mapping. Another on its machine writes to the same page, and is killed. Linux then takes the
page for unfilled, although it is dirty, and a third program reads it. An `msync` that succeeds must have saved the
store. With the argument `control` the writer is not killed. Another argument says who fails the write:

- none: Linux, before the node has read the request.
- `node`: the node, while its errands are frozen. This makes a cgroup, so run it only in a guest.
- `keeper`: the keeper, in a lapse. The write is of a whole page, which can thus be stored to after the sweep.

With `load`, and with `keeper`, the reader uses a mapping.

This is N500. It is not among the cases, since only older kernels than 7.3 can show it:

    PATH=$PWD/target/debug:$PATH PYTHONPATH=lab/bugs/scripts scripts/on-kernel 6.12 python3 -B THIS_FILE
"""

import os
import signal
import sys
import time
from pathlib import Path

from common import Cluster, children_of, run, say
from mounts import IS_CONTROL, Program, judge

BY_NODE, BY_KEEPER = "node" in sys.argv, "keeper" in sys.argv
# The child shares its parent's descriptors, so its death closes no file, which would write the page back.
CLONE_FILES, SYS_CLONE = 0x400, {"x86_64": 56, "aarch64": 220}[os.uname().machine]
WRITE = f"""
child = ctypes.PyDLL(None).syscall({SYS_CLONE}, {CLONE_FILES | signal.SIGCHLD}, 0, 0, 0, 0)
if not child: os.pwrite(file, *{"(bytes(4096), 0)" if BY_KEEPER else "(b'w', 4000)"}), os._exit(0)
"""
READ = "pages[1]" if BY_KEEPER or "load" in sys.argv else "os.sendfile(sink, file, 0, 4096)"


def freeze_errands(cluster: Cluster) -> Path:
    """Returns the switch."""
    assert run("mount", "-t", "cgroup2", "none", "/sys/fs/cgroup")[0] == 0
    (group := Path("/sys/fs/cgroup/errands")).mkdir()
    for child in children_of(cluster.processes[0].pid):
        if any(it.read_text() == "errand\n" for it in Path(f"/proc/{child}/task").glob("*/comm")):
            (group / "cgroup.procs").write_text(str(child))
    (switch := group / "cgroup.freeze").write_text("1")
    return switch


def case(cluster: Cluster) -> bool:
    here, there = (Path(mount, "sheet") for mount in cluster.mounts[:2])
    there.write_bytes(bytes(4096))
    storer, writer, reader, other = Program(), Program(), Program(), Program()
    # The write waits for this one.
    stopped = cluster.processes[int(BY_NODE)]
    assert storer(f"file = os.open('{here}', os.O_RDWR); pages = mmap.mmap(file, 4096)") is None
    assert reader(f"file, sink = os.open('{here}', os.O_RDONLY), os.open('{os.devnull}', os.O_WRONLY)") is None
    assert reader("pages = mmap.mmap(file, 4096, prot=mmap.PROT_READ)") is None
    assert writer(f"file = os.open('{here}', os.O_RDWR)") is None
    assert storer("pages[0]") == 0
    if BY_NODE:
        assert other(f"os.pread(os.open('{there}', os.O_RDONLY), 1, 0)") == bytes(1)
    else:
        # The second write sends no request before it has touched the page.
        assert writer("os.pwrite(file, b'w', 3999)") == 1
    if not BY_KEEPER:
        assert storer("pages[0] = 1") is None

    stopped.send_signal(signal.SIGSTOP)
    time.sleep(3 if BY_KEEPER else 0.05)
    assert writer(WRITE) is None
    time.sleep(0.1)
    if BY_KEEPER:
        assert storer("pages[0] = 1", 1) is None
    switch = freeze_errands(cluster) if BY_NODE else None
    if not IS_CONTROL:
        writer("os.kill(child, signal.SIGKILL)")
    time.sleep(1 if BY_KEEPER else 0.05)
    reader.begin(READ)
    read = reader.end(0.1)
    stopped.send_signal(signal.SIGCONT)
    if switch:
        switch.write_text("0")
    say("the reader gives", reader.end() if read == "waits" else read)
    time.sleep(0.5)
    say("msync gives", outcome := storer("pages.flush()"), "and another machine reads", byte := there.read_bytes()[0])
    return outcome is None and byte == 0


judge(case, 3)

"""A worker of io_uring that its program has renamed must not be judged by capabilities that its thread has given up.

This is ring_dropped_capability.py, except that the thread drops its capabilities for good, and then renames its worker.
Needs root. Exits 1 if the rename replaces a file that was saved after its directory was closed.
"""
import ctypes, os, struct, sys, time
from pathlib import Path
from common import judge, say
from kernel_cases import in_background, save
from ring import Ring, libc

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
from asynchronous import HeldBytes

OWNER = 60002


def case(cluster):
    def intrude():
        ring = Ring()
        ring.rename(f"{here}/nothing", f"{here}/nowhere")
        assert libc.capset(struct.pack("Ii", 0x20080522, 0), bytes(24)) == 0
        for name in Path("/proc/self/task").glob("*/comm"):
            if name.read_text().startswith("iou-"):
                name.write_text("worker")
        return ring.rename(f"{here}/mine", f"{here}/tools/startup")

    here, there = cluster.mounts[:2]
    os.mkdir(f"{there}/tools"), os.chown(f"{there}/tools", OWNER, OWNER), os.chmod(f"{there}/tools", 0o777)
    file, held = os.open(f"{here}/mine", os.O_CREAT | os.O_WRONLY), HeldBytes(b"x")
    writer = in_background(lambda: libc.write(file, ctypes.c_void_p(held.address), 1))
    held.await_use()
    intruder = in_background(intrude)
    time.sleep(2), os.chmod(f"{there}/tools", 0o755), save(f"{there}/tools/startup", b"saved")
    held.release(), writer.join(), intruder.join(), os.close(file)
    found = Path(there, "tools/startup").read_bytes()
    say(f"the rename has succeeded: {intruder.result}, and the file holds {found}")
    return found != b"saved" if intruder.result else 2


judge(case, 3, "--capacity", "256MiB")

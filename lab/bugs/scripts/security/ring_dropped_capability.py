"""A call through io_uring must not be judged by capabilities that its thread has dropped since its worker was made.

As in parked_rename.py, a `rename` waits between the kernel's check and its request, while another machine closes the directory.
Needs root. Exits 1 if the rename replaces a file that was saved after that.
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
        header, full, ring = struct.pack("Ii", 0x20080522, 0), ctypes.create_string_buffer(24), Ring()
        ring.rename(f"{here}/nothing", f"{here}/nowhere")
        assert libc.capget(header, full) == 0 and libc.capset(header, bytes(4) + full.raw[4:12] + bytes(4) + full.raw[16:]) == 0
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

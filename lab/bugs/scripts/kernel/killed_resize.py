"""A program is killed in a call that changes a file's size or owner, while that waits for another machine, which is paused for a moment.
The call takes effect, as it may. Programs on the killed one's machine that have the file open must then see it, as other machines do.

    killed_resize.py truncate|fallocate|write|shorten|chown...

Exits 1 if they go by the old size or owner, 0 if not, 2 if a call never took effect.
"""
import ctypes, fcntl, mmap, os, signal, sys, termios, time
from pathlib import Path
from common import judge, not_set_up, say

SHORT, OLD, LONG, OWNER, TRIES = 10, 10_000, 40_000, 5, 8
CALLS = {
    "truncate": lambda fd: os.ftruncate(fd, LONG),
    "fallocate": lambda fd: os.posix_fallocate(fd, 0, LONG),
    "write": lambda fd: os.pwritev(fd, [b"n" * LONG], 0, os.RWF_DSYNC),
    "shorten": lambda fd: os.ftruncate(fd, SHORT),
    "chown": lambda fd: os.fchown(fd, OWNER, OWNER),
}
libc = ctypes.CDLL(None)
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_void_p, [ctypes.c_long] * 6


def start(action):
    if not (child := os.fork()):
        try:
            os._exit(int(bool(action())))
        finally:
            os._exit(1)
    return child


def succeeds(action):
    return os.waitpid(start(lambda: not action()), 0)[1] == 0


def shows_bug(cluster, call, number):
    """None if the call has had no effect."""
    here, there, paused = (Path(cluster.mounts[index], f"{call}{number}/file") for index in (1, 0, 4))
    there.parent.mkdir()
    there.write_bytes(b"x" * OLD)
    reader, (pipe_out, pipe_in) = os.open(here, os.O_RDONLY), os.pipe()
    address = libc.mmap(0, LONG, mmap.PROT_READ, mmap.MAP_SHARED, reader, 0)
    assert ctypes.string_at(address, OLD) == b"x" * OLD
    bystander, writer = os.open(paused, os.O_RDONLY), os.open(here, os.O_WRONLY)
    os.read(bystander, OLD)
    job = start(lambda: [os.read(pipe_out, 1), CALLS[call](writer)])
    time.sleep(0.5)
    cluster.processes[4].send_signal(signal.SIGSTOP)
    os.write(pipe_in, b".")
    # On a busy host the job needs longer to begin its call.
    time.sleep(0.05 * 2**number)
    os.kill(job, signal.SIGKILL)
    time.sleep(0.4)
    cluster.processes[4].send_signal(signal.SIGCONT)
    os.waitpid(job, 0)
    time.sleep(1)
    with open(there, "rb") as file:
        os.fsync(file.fileno())
        saved, owner = file.read(), os.fstat(file.fileno()).st_uid
    if len(saved) == OLD and owner != OWNER:
        return None

    def is_up_to_date():
        """None of this makes the kernel ask for attributes before it has gone by its own."""
        if call == "chown":
            return succeeds(lambda: [os.setuid(OWNER), os.fchmod(reader, 0o644)])
        if int.from_bytes(fcntl.ioctl(reader, termios.FIONREAD, bytes(4)), sys.byteorder) != len(saved):
            return False
        (sent_out, sent_in), sent = os.pipe(), b""
        while count := os.sendfile(sent_in, reader, len(sent), LONG):
            sent += os.read(sent_out, count)
        return sent == saved and succeeds(lambda: ctypes.string_at(address, len(saved)) == saved)

    # The killed program's node may hear of the change later than the others.
    deadline = time.monotonic() + 10
    while not (is_right := is_up_to_date()) and time.monotonic() < deadline:
        time.sleep(0.5)
    say(f"after a killed {call}, its machine is {'right' if is_right else 'WRONG'}")
    return not is_right


def case(cluster):
    outcomes = []
    for call in sys.argv[1:]:
        tries = (shows_bug(cluster, call, number) for number in range(TRIES))
        outcomes.append(next((outcome for outcome in tries if outcome is not None), None))
    return 1 if True in outcomes else not_set_up() if None in outcomes else 0


judge(case, 5, "--capacity", "256MiB")

"""A node that is paused or killed may make its programs wait or fail. It must not give them a wrong answer.

Node 0 is struck. Node 1 then makes a change, which returns. Programs on node 0 look a second later, each in a process of its own.
A look that waits, or that fails because the node is dead, is right. Name faults, or groups of looks, to run only those.
Exits 1 if a wrong answer is given, 0 if none is, 2 if the case could not be set up.
"""
import ctypes, errno, fcntl, mmap, os, select, shutil, signal, struct, sys, tempfile, termios, time
from pathlib import Path
from common import Cluster, children_of, say

LIBC = ctypes.CDLL(None, use_errno=True)


def sent(fd):
    out = os.memfd_create("copy")
    return os.pread(out, os.sendfile(out, fd, 0, 1 << 20), 0)


# Each look prepares itself on node 0, yields, and after the change yields whether its answer is right, and the answer.
def mapping(d):
    pages = mmap.mmap(os.open(f"{d}/file", os.O_RDONLY), 8192, prot=mmap.PROT_READ)
    yield pages[:3]
    yield pages[:3] == b"new", pages[:3]


def sendfile(d):
    yield sent(fd := os.open(f"{d}/file2", os.O_RDONLY))
    yield (data := sent(fd)) == b"new" * 5000, f"{len(data)} bytes of {data[:3]}, and 15000 of b'new' were saved"


def getcwd(d):
    yield os.chdir(f"{d}/before")
    yield os.getcwd().endswith("/after"), os.path.basename(os.getcwd())


def fionread(d):
    yield (fd := os.open(f"{d}/file3", os.O_RDONLY))
    yield (left := struct.unpack("i", fcntl.ioctl(fd, termios.FIONREAD, bytes(4)))[0]) == 9000, f"{left}, of a file of 9000 bytes"


def append_position(d):
    os.open(f"{d}/log", os.O_RDONLY)
    fd = os.open(f"{d}/log", os.O_WRONLY)
    yield fcntl.fcntl(fd, fcntl.F_SETFL, os.O_APPEND)  # as fdopen(fd, "a") does
    os.write(fd, b"line\n")
    yield (at := os.lseek(fd, 0, os.SEEK_CUR)) == 9005, f"{at}, after appending 5 bytes to 9000"


def new_owner(d):
    fd = os.open(f"{d}/given", os.O_RDONLY)
    yield os.setuid(4321)
    try:
        yield os.fchmod(fd, 0o600) is None, "fchmod worked"
    except PermissionError:
        yield False, "the owner's fchmod gave EPERM"


FAULTS = ["pause_node", "pause_both", "kill_node", "kill_both"]
GROUPS = {"pages": [mapping, sendfile], **{look.__name__: [look] for look in (getcwd, fionread, append_position, new_owner)}}


def chosen(names):
    return [name for name in names if name in sys.argv[1:]] or names


def start(look, d):
    (go, tell), (hear, answer) = os.pipe(), os.pipe()
    if not (pid := os.fork()):
        try:
            steps = look(d)
            next(steps)
            os.write(answer, b".")
            os.read(go, 1)
            right, words = next(steps)
            os.write(answer, f"{'right' if right else 'WRONG'}: {words}".encode())
        except OSError as error:
            os.write(answer, f"fails: {errno.errorcode[error.errno]}".encode())
        os._exit(0)
    os.close(answer)
    assert select.select([hear], [], [], 30)[0] and os.read(hear, 1) == b"."
    return look.__name__, pid, tell, hear


def case(c, fault):
    here, there = f"{c.mounts[0]}/{fault}", Path(c.mounts[1], fault)
    os.makedirs(there / "before")
    for name in "file", "file2", "file3", "log", "given":
        (there / name).write_bytes(b"old" * 3000)
    looks = [start(look, here) for group in chosen(GROUPS) for look in GROUPS[group]]
    node = c.processes[0].pid
    guards = children_of(node)
    struck = [*guards, node] if "both" in fault else [node]
    for pid in struck:
        os.kill(pid, signal.SIGKILL if "kill" in fault else signal.SIGSTOP)
    time.sleep(4)
    for name in "file", "file2":
        with open(there / name, "r+b") as file:
            file.write(b"new" * 5000)
            file.flush()
            os.fsync(file)
    os.rename(there / "before", there / "after")
    os.chown(there / "given", 4321, 0)
    time.sleep(1)
    for _, _, tell, _ in looks:
        os.write(tell, b".")
    time.sleep(2)
    for pid in struck if "pause" in fault else []:
        os.kill(pid, signal.SIGCONT)
    results = []
    for name, pid, _, hear in looks:
        words = os.read(hear, 999).decode() or "fails: a signal" if select.select([hear], [], [], 20)[0] else "waits"
        os.kill(pid, signal.SIGKILL)
        results.append(f"{fault}, {name}: {words}")
    if "kill" in fault:
        c.processes[0].wait()
        c.start(0)
    assert c.wait(lambda: c.is_mounted(0) and c.is_ok())
    return results


def main():
    if unknown := set(sys.argv[1:]) - {*FAULTS, *GROUPS}:
        raise LookupError(f"there is no such fault or group: {unknown}")
    with tempfile.TemporaryDirectory() as home, Cluster(shutil.which("larkfs"), f"{home}/c", 5, "--capacity", "128MiB") as c:
        c.up()
        results = [line for fault in chosen(FAULTS) for line in case(c, fault)]
    for line in results:
        say(line)
    return int(any("WRONG" in line for line in results))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (AssertionError, OSError) as error:
        say("could not set the case up:", repr(error))
        sys.exit(2)

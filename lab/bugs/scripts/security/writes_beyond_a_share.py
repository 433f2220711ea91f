"""A user's threads each write to a file of their own, while the cluster is out of reach. Each write must wait, and then be whole.

A thread has one request at a time, of at most 1 MiB, so it takes over 500 of them. Some of the calls take several requests.
With `sendfile`, one such call is then made too, and is the only one that is judged.
With `old_kernel`, the nodes cannot raise the limit on a request's pages, and some calls append a record that the kernel splits.
That needs a mount namespace of its own.
With `paused`, the writers' own node is paused instead, and what it shares with its keeper counts as its memory.
All of them then append, since any other write would wait for an earlier request, with its bytes still in its program.
With `full_disk`, `/var/tmp` has no room.
With `slow_disk`, it takes nothing for the first four seconds of their waiting, so their bytes may still be in memory.
With `refusable`, the calls beyond the first 512 may give `ENOMEM` or a short count, if the file then has just what they have reported.
Exits 1 if a call gives `ENOMEM`, is short or writes other bytes, or if the node has grown beyond the share.
"""
import errno, fcntl, os, resource, signal, sys, tempfile, threading, time
from pathlib import Path
from common import EXT4, each, judge, run, say

THREADS, MIB = 800, 1 << 20
AWAY = (0,) if "paused" in sys.argv else (1, 2)
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
LIMIT = "/proc/sys/fs/fuse/max_pages_limit"
DATA = memoryview(os.urandom(3 * MIB))
CALLS = [os.write, lambda file, data: os.pwrite(file, data, 1), lambda file, data: os.writev(file, [data[:70001], b"", data[70001:]]),
         lambda file, data: os.pwritev(file, [data[:5], data[5:]], 1)]


def append_record(file, data):
    """From the position that a descriptor has when it has just been opened."""
    os.lseek(file, 0, os.SEEK_SET)
    return os.writev(file, [data[at:at + 500] for at in range(0, len(data), 500)])


def case(cluster):
    def attempt(call):
        try:
            call()
        except OSError as error:
            faults.append(errno.errorcode[error.errno])

    def write(number, file):
        data = DATA[number:][:5 * MIB // 2 if number % 21 == 0 else MIB]
        call = CALLS[number % len(CALLS)]
        if "old_kernel" in sys.argv and number % 16 == 2:
            call, data = append_record, data[:500_000]
        try:
            count = call(file, data)
        except OSError as error:
            if error.errno != errno.ENOMEM:
                raise
            count = 0
        if count != len(data):
            (refused if "refusable" in sys.argv else faults).append("a short count" if count else "ENOMEM")
        if Path(f"{cluster.mounts[0]}/{number}").read_bytes() != b"." + data[:count]:
            faults.append("other bytes")
        os.ftruncate(file, 0)

    def start(call):
        (thread := threading.Thread(target=attempt, args=[call], daemon=True)).start(), time.sleep(0.001)
        return thread

    def create(number):
        file = os.open(f"{cluster.mounts[0]}/{number}", os.O_WRONLY | os.O_CREAT | os.O_APPEND * (number % 8 in (2, 4) or "paused" in sys.argv))
        os.write(file, b"."), os.fsync(file)
        return file
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    *files, last = each(create, range(THREADS + 1), 8)
    [cluster.processes[other].send_signal(signal.SIGSTOP) for other in AWAY]
    threading.stack_size(1 << 18)
    faults, refused = [], []
    if "slow_disk" in sys.argv:
        # A child would close the files, and so wait for the node.
        fcntl.ioctl(disk := os.open("/var/tmp", os.O_RDONLY), FIFREEZE)
        threading.Timer(4, fcntl.ioctl, [disk, FITHAW]).start()
    threads = [start(lambda it=it: write(*it)) for it in enumerate(files)]
    time.sleep(6 if "paused" in sys.argv else 1)
    if "sendfile" in sys.argv:
        faults.clear(), os.write(source := os.memfd_create("source"), DATA)
        start(lambda: os.sendfile(last, source, 0, MIB)).join(5)
        say(f"sendfile gave {faults}")
        return bool(faults)
    most = int(Path(f"/proc/{cluster.processes[0].pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    if "paused" in sys.argv:
        descriptors = Path(f"/proc/{cluster.processes[0].pid}/fd").iterdir()
        most += next(it for it in descriptors if "memfd:larkfs-mount" in os.readlink(it)).stat().st_blocks >> 11
        faults += ["too much memory"] * (most > 512 and "slow_disk" not in sys.argv)
    [cluster.processes[other].send_signal(signal.SIGCONT) for other in AWAY]
    [thread.join() for thread in threads]
    say(f"the node had {most} MiB while they waited, and {len(faults)} of {THREADS} writes gave {sorted(set(faults))}; {len(refused)} were refused")
    return bool(faults) or len(refused) > THREADS - 512 or most > 1000


if "old_kernel" in sys.argv and os.path.exists(LIMIT):
    assert run("mount", "--bind", "-o", "ro", LIMIT, LIMIT)[0] == 0
if "full_disk" in sys.argv:
    assert run("mount", "-t", "tmpfs", "-o", "size=4k", "full", "/var/tmp")[0] == 0
if "slow_disk" in sys.argv:
    with tempfile.NamedTemporaryFile() as image:
        image.truncate(2 << 30), run(*EXT4, image.name)
        assert run("mount", "-oloop", image.name, "/var/tmp")[0] == 0
judge(case, 3, "--capacity", "2GiB")

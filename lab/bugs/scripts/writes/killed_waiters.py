"""Programs wait for a cluster that is out of reach, each in its own way and on its own file. Does `kill -9` end them?

The arguments name the ways. With `held`, the programs work in the mount. Exits 1 if a program is still there 20 s after it was killed,
or if a live one beside it notices anything but the wait.
Those 20 s begin only when the live ones have been killed too, with `then_the_others`, or when the cluster is back, with `then_back`.
"""
import ctypes, mmap, os, signal, sys, time
from pathlib import Path
from common import judge, say
from kernel_cases import MIB, PAGE, Map, contents, in_background, in_child, libc, save

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
import asynchronous

AIO_READ, AIO_WRITE = 0, 1
WENT_WELL = 7
memory = mmap.mmap(-1, PAGE)
BUFFER = ctypes.addressof(ctypes.c_char.from_buffer(memory))


def aio(command, flags=0):
    return lambda file: asynchronous.through_aio((flags, command, file, BUFFER, PAGE, 0))


def sync(file):
    # Python would try again after EINTR.
    assert libc.fsync(file) == 0


def write_and_sync(file):
    assert libc.write(file, b"y", 1) == 1
    sync(file)


def load(file):
    assert Map(file, MIB).load(0, 1) == b"x"


def beside(first, second):
    return lambda file: (in_background(lambda: first(file)), time.sleep(1), second(file))


# The flags of the open, what a program that stays alive does first, and what the one that is killed does.
WAYS = {
    "aio_read": (0, None, aio(AIO_READ)),
    "aio_direct_read": (os.O_DIRECT, None, aio(AIO_READ)),
    "aio_direct_write": (os.O_DIRECT, None, aio(AIO_WRITE, os.RWF_DSYNC)),
    "ring_read": (os.O_DIRECT, None, lambda file: asynchronous.ring_read(file, BUFFER, PAGE, 0)),
    "ring_write": (0, None, lambda file: asynchronous.ring_write(file, b"x", 0, os.RWF_DSYNC)),
    "behind_own_fsync": (0, None, beside(write_and_sync, write_and_sync)),
    "behind_own_load": (0, None, beside(load, load)),
    "behind_fsync": (0, sync, write_and_sync),
    "behind_write": (0, write_and_sync, sync),
    "behind_append": (os.O_APPEND, write_and_sync, sync),
    "behind_synchronous_write": (os.O_DSYNC, write_and_sync, sync),
    "behind_load": (0, load, load),
}


def case(cluster):
    def start(name, work, delay):
        def run():
            os.close(go)
            if is_held:
                os.chdir(f"{cluster.mounts[0]}/work")
            file = os.open(f"{cluster.mounts[0]}/{name}", os.O_RDWR | WAYS[name][0])
            if name == "behind_fsync" and work == sync:
                os.write(file, b"y")
            os.write(opened, b"."), os.read(gate, 1), time.sleep(delay), work(file), os._exit(WENT_WELL)
        child = in_child(run)
        os.read(has_opened, 1)
        return child

    def others(number):
        [os.kill(cluster.processes[index].pid, number) for index in (1, 2)]

    def survivors():
        return [name for name, child in victims.items() if not os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG | os.WNOWAIT)]

    names, (gate, go), (has_opened, opened) = [it for it in sys.argv[1:] if it in WAYS], os.pipe(), os.pipe()
    if is_held := "held" in sys.argv:
        os.mkdir(f"{cluster.mounts[1]}/work")
    for name in names:
        save(f"{cluster.mounts[1]}/{name}", b"x" * 4 * MIB)
    victims = {name: start(name, WAYS[name][2], 1) for name in names}
    bystanders = [start(name, WAYS[name][1], 0) for name in names if WAYS[name][1]]
    others(signal.SIGSTOP), time.sleep(4), os.close(go), time.sleep(4)
    waiting = survivors()
    [os.kill(child, signal.SIGKILL) for child in victims.values()]
    if "then_the_others" in sys.argv:
        time.sleep(1), [os.kill(child, signal.SIGKILL) for child in bystanders]
        victims |= {f"the one before {name}": child for name, child in zip(names, bystanders)}
        bystanders = []
    elif "then_back" in sys.argv:
        time.sleep(1), others(signal.SIGCONT)
    cluster.wait(lambda: not survivors(), 20)
    left = survivors()
    others(signal.SIGCONT)
    [os.waitpid(child, 0) for child in victims.values()]
    harmed = [child for child in bystanders if os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) != WENT_WELL]
    if bystanders and "behind_append" in names and contents(f"{cluster.mounts[1]}/behind_append", 4 * MIB) != b"y":
        harmed.append("the append")
    if bystanders and "behind_fsync" in names and contents(f"{cluster.mounts[1]}/behind_fsync", 0, 1) != b"y":
        harmed.append("the fsync")
    say(f"of {waiting}, these could not be killed: {left}, and {len(harmed)} others were harmed")
    return 2 if waiting != names else bool(left or harmed)


judge(case, 3, "--capacity", "256MiB")

"""Programs wait for a cluster that is out of reach, each in its own way and on its own file. Does `kill -9` end them?

The arguments name the ways. Exits 1 if a program is still there ten seconds after it was killed.
"""
import ctypes, mmap, os, signal, sys, time
from pathlib import Path
from common import judge, say
from kernel_cases import MIB, PAGE, Map, in_background, in_child, save

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
import asynchronous

AIO_READ, AIO_WRITE = 0, 1
memory = mmap.mmap(-1, PAGE)
BUFFER = ctypes.addressof(ctypes.c_char.from_buffer(memory))


def aio(command, flags=0):
    return lambda file: asynchronous.through_aio((flags, command, file, BUFFER, PAGE, 0))


def write_and_sync(file):
    os.write(file, b"x"), os.fsync(file)


def load(file):
    Map(file, MIB).load(0, 1)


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
    "behind_fsync": (0, write_and_sync, write_and_sync),
    "behind_load": (0, load, load),
}


def case(cluster):
    def start(name, work, delay):
        def run():
            os.close(go)
            file = os.open(f"{cluster.mounts[0]}/{name}", os.O_RDWR | WAYS[name][0])
            os.write(opened, b"."), os.read(gate, 1), time.sleep(delay), work(file)
        child = in_child(run)
        os.read(has_opened, 1)
        return child

    def others(number):
        [os.kill(cluster.processes[index].pid, number) for index in (1, 2)]

    def survivors():
        return [name for name, child in victims.items() if not os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG | os.WNOWAIT)]

    names, (gate, go), (has_opened, opened) = sys.argv[1:], os.pipe(), os.pipe()
    for name in names:
        save(f"{cluster.mounts[1]}/{name}", b"x" * 4 * MIB)
    bystanders = [start(name, WAYS[name][1], 0) for name in names if WAYS[name][1]]
    victims = {name: start(name, WAYS[name][2], 1) for name in names}
    others(signal.SIGSTOP), time.sleep(4), os.close(go), time.sleep(4)
    waiting = survivors()
    [os.kill(child, signal.SIGKILL) for child in victims.values()]
    cluster.wait(lambda: not survivors(), 10)
    left = survivors()
    others(signal.SIGCONT)
    [os.waitpid(child, 0) for child in [*bystanders, *victims.values()]]
    say(f"of {waiting}, these could not be killed: {left}")
    return 2 if waiting != names else bool(left)


judge(case, 3, "--capacity", "256MiB")

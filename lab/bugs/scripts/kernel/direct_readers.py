"""The node looks for direct reads into a mapping whenever it is written back. That must change no byte, and stall nobody.

Exits 1 if the file gets bytes that no read has put there, or if the node stops answering.
"""
from programs import *
from pathlib import Path

import resource

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
from asynchronous import HeldBytes

SIZE, PATIENCE = 16 * MIB, 30


def open_directly(cluster, name, data):
    save(local := f"{cluster.home}/{name}", data)
    return os.open(local, os.O_RDONLY | os.O_DIRECT)


def stopped_after_its_read(cluster, a, b, c):
    """Ctrl-Z during a read stops the program as that returns. `/proc` then still shows the call, and the position has moved on."""
    data = os.urandom(2 * SIZE)
    source = open_directly(cluster, "source", data)
    save(a, b"o" * SIZE)
    target, (hear, tell) = os.open(a, os.O_RDWR), os.pipe()

    def read():
        map = Map(target, SIZE)
        os.write(tell, b"."), libc.read(source, ctypes.c_void_p(map.at), SIZE), map.sync(), time.sleep(PATIENCE)
    child = in_child(read)
    os.read(hear, 1), time.sleep(0.005), os.kill(child, signal.SIGSTOP), os.waitpid(child, os.WUNTRACED)
    has_read = os.lseek(source, 0, os.SEEK_CUR) == SIZE
    os.fsync(target)
    found = contents(c, 0, SIZE)
    os.kill(child, signal.SIGKILL), os.waitpid(child, 0), os.close(source), os.close(target)
    wrong = sum(found[at:at + PAGE] != data[at:at + PAGE] for at in range(0, SIZE, PAGE))
    return has_read and wrong > 0, f"{wrong} pages are wrong" if has_read else "it was stopped before its read"


def behind_another_read(cluster, a, b, c):
    """Two threads read through one descriptor. The second waits for the position, and then finds nothing left to read."""
    source, held = open_directly(cluster, "shared", b"x" * PAGE), HeldBytes(b"")
    save(a, b"o" * PAGE)
    map = Map(target := os.open(a, os.O_RDWR), PAGE)
    first = in_background(lambda: libc.read(source, ctypes.c_void_p(held.address), PAGE))
    held.await_use(), map.store(0, b"s")
    second = in_background(lambda: libc.read(source, ctypes.c_void_p(map.at), PAGE))
    time.sleep(0.3), map.store(0, b"s"), map.sync(), held.release(), first.join(), second.join(), map.sync()
    found, counts = contents(c), first.result + second.result
    map.unmap(), os.close(source), os.close(target)
    return (found, counts) != (b"s" + b"o" * (PAGE - 1), [PAGE, 0]), f"the reads gave {counts}, and the file begins with {found[:4]}"


def outcome(cluster, child):
    for _ in range(10 * PATIENCE):
        if os.waitpid(child, os.WNOHANG)[0]:
            return False, "the node goes on"
        time.sleep(0.1)
    cluster.processes[0].kill(), os.kill(child, signal.SIGKILL)
    return True, f"the node has not answered for {PATIENCE} s"


def hold_an_epoll():
    """A look at an epoll descriptor waits while its events are being copied to a page that is slow to come."""
    held, events, (_, ready) = HeldBytes(b""), select.epoll(), os.pipe()
    events.register(ready, select.EPOLLOUT)
    in_background(lambda: libc.epoll_wait(events.fileno(), ctypes.c_void_p(held.address), 1, -1))
    held.await_use()
    return held, events


def lock_beside_a_held_epoll(cluster, a, b, c):
    """The node also looks at the descriptors of whoever opens a file that is locked."""
    def open_twice():
        fcntl.flock(os.open(a, os.O_RDONLY), fcntl.LOCK_SH), hold_an_epoll(), os.open(a, os.O_RDONLY)
    save(a, b"o")
    return outcome(cluster, in_child(open_twice))


def beside_a_held_epoll(cluster, a, b, c):
    def store():
        map = Map(os.open(a, os.O_RDWR), PAGE)
        hold_an_epoll(), map.store(0, b"s"), map.sync()
    save(a, b"o" * PAGE)
    return outcome(cluster, in_child(store))


def fill_an_epoll(files, copies):
    """Its `fdinfo` has a line for each of a hundred numbers that each file has had, and is made anew for each copy."""
    events = select.epoll()
    for file in [os.eventfd(0) for _ in range(files)]:
        for number in range(900, 1000):
            events.register(os.dup2(file, number), select.EPOLLIN)
    os.closerange(900, 1000)
    return events, [os.dup(events.fileno()) for _ in range(copies)]


def lock_beside_a_large_epoll(cluster, a, b, c):
    """The look never sleeps, but has minutes of work to do."""
    def prepare():
        resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096)), fcntl.flock(os.open(a, os.O_RDONLY), fcntl.LOCK_SH)
        return fill_an_epoll(800, 1100)
    save(a, b"o")
    (program := Program(prepare, lambda _: os.open(a, os.O_RDONLY))).go()
    return outcome(cluster, program.pid)


def many_slow_looks(cluster, a, b, c):
    """No one look is slow enough to be given up, but the file is opened again and again. The node must have time for other work."""
    def prepare():
        fcntl.flock(os.open(a, os.O_RDONLY), fcntl.LOCK_SH)
        events, began = fill_an_epoll(20, 0)[0], time.thread_time()
        while time.thread_time() < began + 0.1:
            Path(f"/proc/self/fdinfo/{os.dup(events.fileno())}").read_bytes()
        return events

    def open_often(_):
        for _ in range(100):
            os.close(os.open(a, os.O_RDONLY))

    def processor_time():
        return sum(map(int, Path(f"/proc/{cluster.processes[0].pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")
    save(a, b"o")
    user, before, began = Program(prepare, open_often), processor_time(), time.monotonic()
    user.go(), user.answer(120)
    work, took = processor_time() - before, time.monotonic() - began
    return work > 3 and work > took / 3, f"the node worked for {work:.1f} s of {took:.1f} s"


def restart_beside_a_held_epoll(cluster, a, b, c):
    """After a restart the node looks for the holders of old locks. The lock must be free once its holder has ended."""
    def is_free():
        with open(a) as file:
            return libc.flock(file.fileno(), fcntl.LOCK_EX | fcntl.LOCK_NB) == 0
    save(a, b"o")
    bystander, holder = Program(hold_an_epoll, id), Program(lambda: fcntl.flock(os.open(a, os.O_RDONLY), fcntl.LOCK_EX), id)
    cluster.stop(0), cluster.start(0), cluster.wait(lambda: cluster.is_mounted(0))
    holder.go(), os.waitpid(holder.pid, 0)
    was_freed = cluster.wait(is_free, PATIENCE)
    bystander.go()
    return not was_freed, f"the lock became free: {bool(was_freed)}"


main([stopped_after_its_read, behind_another_read, restart_beside_a_held_epoll, beside_a_held_epoll, lock_beside_a_held_epoll,
      lock_beside_a_large_epoll, many_slow_looks])

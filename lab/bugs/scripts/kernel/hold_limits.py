"""What a hold does to ordinary programs, and the roads that lead past it.

Exits 1 if a program sees what it would not have seen without the hold, or is given old bytes.
"""
from programs import *

import contextlib, errno, resource, socket, subprocess

NEW, long = b"new", ctypes.c_long


def storer(a, b):
    """Returns a function that starts a program which keeps a store in the file's first page."""
    def store():
        map = Map(os.open(a, os.O_RDWR), 2 * PAGE)
        map.load(0, 1), time.sleep(0.5), map.store(0, b"s")
    save(b, b"o" * 2 * PAGE)
    return lambda: Program(store, id)


@contextlib.contextmanager
def paused(cluster, b, start_storer, *to_be_held):
    program = start_storer()
    cluster.signal(0, signal.SIGSTOP), save(b, NEW, 2000)
    try:
        if not cluster.wait(lambda: all(state(it.pid, "TracerPid") != "0" for it in to_be_held), 10):
            raise TimeoutError("the program was not held")
        yield
    finally:
        cluster.signal(0, signal.SIGCONT), program.go()


def waits_are_not_interrupted(cluster, a, b, c):
    """A traced process is woken even by the signals that it ignores, such as those for the ends of its children or a new size of its window."""
    def wait():
        return libc.epoll_wait(poller.fileno(), ctypes.create_string_buffer(16), 1, -1) < 0 and ctypes.get_errno()

    def look(_):
        waiters = [in_background(wait) for _ in range(4)]
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGWINCH])
        for turn in range(1000):
            os.kill(os.getpid(), signal.SIGWINCH), time.sleep(0.001 * (turn % 2))
        return [it.result[0] for it in waiters if it.result]
    start, poller = storer(a, b), select.epoll()
    program = Program(lambda: os.open(a, os.O_RDONLY), look)
    with paused(cluster, b, start, program):
        program.go()
        found = program.answer(15)
    return found != "[]", f"the waits failed with {found}"


def handlers_still_interrupt(cluster, a, b, c):
    """And a program that is run meanwhile gets the rights of its owner."""
    def look(_):
        signal.signal(signal.SIGALRM, lambda *_: None), signal.alarm(1)
        failure = libc.epoll_wait(poller.fileno(), ctypes.create_string_buffer(16), 1, -1) < 0 and ctypes.get_errno()
        os.write(into, b"%d " % failure), os.dup2(into, 1), os.setuid(4321)
        os.execve(tool, ["id", "-u"], {})
    start, poller, (out, into) = storer(a, b), select.epoll(), os.pipe()
    os.mkdir(place := cluster.home / "tools"), common.run("mount", "-t", "tmpfs", "tools", place)
    os.chmod(shutil.copy(shutil.which("id"), place), 0o4755)
    tool = os.open(place / "id", os.O_RDONLY)
    cluster.volumes.append(place)
    program = Program(lambda: os.set_inheritable(os.open(a, os.O_RDONLY), True), look)
    with paused(cluster, b, start, program):
        program.go()
        found = b""
        while not found.endswith(b"\n") and select.select([out], [], [], 15)[0]:
            found += os.read(out, 99)
    return found != b"%d 0\n" % errno.EINTR, f"the wait's error and the user were {found}"


def long_write(cluster, a, b, c):
    """A program is waiting in one write to a pipe when the hold begins."""
    start, (out, into) = storer(a, b), os.pipe()
    program = Program(lambda: os.open(a, os.O_RDONLY), lambda _: os.write(into, bytes(MIB)))
    os.close(into), program.go()
    with paused(cluster, b, start, program):
        while os.read(out, MIB) and not select.select([program.reports], [], [], 0.1)[0]:
            pass
    return (found := program.answer()) != repr(MIB), f"it wrote {found} of {MIB} bytes"


def new_debugger(cluster, a, b, c):
    start = storer(a, b)
    program = Program(lambda: os.open(a, os.O_RDONLY), id)
    with paused(cluster, b, start, program):
        debugger = Program(lambda: None, lambda _: libc.ptrace(0x4206, program.pid, None, None))
        debugger.go()
        found = debugger.answer()
    program.go()
    return found != "0", f"attaching to the program gave {found}"


def copy_through_a_pause(cluster, b, start_storer, program):
    with paused(cluster, b, start_storer):
        program.go(), time.sleep(2)
    return (found := program.answer()) not in [repr(NEW), *[""] * common.IS_NEW_MOUNT], f"the copy gave {found}"


def taken_descriptor(cluster, a, b, c):
    """By `pidfd_getfd`, from a program that is held."""
    start = storer(a, b)
    giver = Program(lambda: os.dup2(os.open(a, os.O_RDONLY), 99), id)
    taker = Program(lambda: os.pidfd_open(giver.pid), lambda it: by_sendfile(libc.syscall(long(438), long(it), long(99), long(0))))
    outcome = copy_through_a_pause(cluster, b, start, taker)
    giver.go()
    return outcome


def registered_file(cluster, a, b, c):
    """The program has registered the file in a ring of io_uring, and closed its descriptor."""
    def prepare():
        given, fd = ctypes.create_string_buffer(120), os.open(a, os.O_RDONLY)
        ring = libc.syscall(long(425), long(1), given)
        assert libc.syscall(long(427), long(ring), long(2), struct.pack("i", fd), long(1)) == 0
        os.close(fd)
        return ring, struct.unpack("30I", given.raw)[11]

    def look(prepared):
        (ring, tail), (out, into) = prepared, os.pipe()
        rings, entry = mmap.mmap(ring, PAGE), mmap.mmap(ring, 64, offset=0x10000000)
        entry[:] = struct.pack("BBHiqQII12xi16x", 30, 0, 0, into, -1, 2000, 3, 1 << 31, 0)
        struct.pack_into("I", rings, tail, 1)
        libc.syscall(long(426), long(ring), long(1), long(1), long(1), None, long(0))
        os.close(into)
        return os.read(out, 3) or os._exit(1)
    return copy_through_a_pause(cluster, b, storer(a, b), Program(prepare, look))


def held_by_another_mount(cluster, a, b, c):
    """The other mount's guard has held the program first."""
    start = storer(a, b)
    program = Program(lambda: (os.open(c, os.O_RDONLY), os.open(a, os.O_RDONLY))[1], by_sendfile)
    common.run("larkfs", "before-sleep", cluster.mounts[2])
    outcome = copy_through_a_pause(cluster, b, start, program)
    common.run("larkfs", "after-sleep", cluster.mounts[2])
    return outcome


def receiver_sees_only_another_mount(cluster, a, b, c):
    """It has been sent the descriptor, and takes it only during the pause."""
    def leave_the_mount():
        CLONE_NEWNS, MNT_DETACH = 0x20000, 2
        assert libc.unshare(CLONE_NEWNS) == 0 and libc.umount2(os.fsencode(cluster.mounts[0]), MNT_DETACH) == 0
    start, (near, far) = storer(a, b), socket.socketpair()
    receiver = Program(leave_the_mount, lambda _: by_sendfile(socket.recv_fds(far, 1, 1)[1][0]))
    far.close(), socket.send_fds(near, [b"."], [fd := os.open(a, os.O_RDONLY)]), os.close(fd)
    return copy_through_a_pause(cluster, b, start, receiver)


def starved_guard(cluster, a, b, c):
    """The guard is ready to run, so the reserve does not stand in for it."""
    start = storer(a, b)
    program, store = Program(lambda: os.open(a, os.O_RDONLY), by_sendfile), start()
    with starved(*guards(cluster)):
        cluster.signal(0, signal.SIGSTOP), save(b, NEW, 2000), program.go()
        found = program.answer(1)
    cluster.signal(0, signal.SIGCONT), store.go()
    return found is not None, f"during the pause the copy gave {found}"


def long_search(cluster, a, b, c):
    """A hundred processes have as many descriptors as they may, up to 20,000 each, and are looked at before the program."""
    def hoard():
        resource.setrlimit(resource.RLIMIT_NOFILE, (most := min(20000, resource.getrlimit(resource.RLIMIT_NOFILE)[1]), most))
        [os.dup(0) for _ in range(most - 500)], os.open(a, os.O_RDONLY)
    start = storer(a, b)
    hoarders = [Program(hoard, id) for _ in range(100)]
    outcome = copy_through_a_pause(cluster, b, start, Program(lambda: os.open(a, os.O_RDONLY), by_sendfile))
    [it.go() for it in hoarders]
    return outcome


def beside_an_exec(cluster, a, b, c):
    """One thread has begun to run a program of the mount, and waits for the node, when another makes its copy."""
    def prepare():
        def run():
            os.read(hear, 1), libc.execv(f"{a}.true".encode(), None)
        in_background(run)
        return os.open(a, os.O_RDONLY)
    start, (hear, tell) = storer(a, b), os.pipe()
    shutil.copy("/bin/true", f"{b}.true"), os.stat(f"{a}.true")
    program, store = Program(prepare, by_sendfile), start()
    cluster.signal(0, signal.SIGSTOP), os.write(tell, b"."), save(b, NEW, 2000), program.go(), time.sleep(2)
    found = program.answer(0)
    cluster.signal(0, signal.SIGCONT), store.go()
    return found is not None, f"during the pause the copy gave {found}"


main([waits_are_not_interrupted, handlers_still_interrupt, long_write, new_debugger, taken_descriptor, registered_file,
      held_by_another_mount, receiver_sees_only_another_mount, starved_guard, long_search, beside_an_exec])

"""What a hold does to ordinary programs, and the roads that lead past it.

Exits 1 if a program sees what it would not have seen without the hold, or is given old bytes.
"""
from programs import *

import contextlib, resource, socket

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


def copy_through_a_pause(cluster, b, start_storer, program):
    with paused(cluster, b, start_storer):
        program.go(), time.sleep(2)
    return (found := program.answer()) != repr(NEW), f"the copy gave {found}"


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
    with contextlib.ExitStack() as stack:
        assert [stack.enter_context(starved(guard)) for guard in guards(cluster)]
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


main([taken_descriptor, registered_file,
      held_by_another_mount, receiver_sees_only_another_mount, starved_guard, long_search, beside_an_exec])

"""On a paused node, every road to a dirty page's old bytes waits, and the program that is held comes to no harm.

Exits 1 if a copy gives old bytes or never ends, or if the hold shows in any other way.
"""
from programs import *

import resource, socket, subprocess

NEW = b"new"


def by_splice(fd):
    out, into = os.pipe()
    return os.read(out, os.splice(fd, into, 3, offset_src=2000))


def by_ring(fd):
    """IORING_OP_SPLICE, which a worker thread of the kernel carries out."""
    (out, into), given, long = os.pipe(), ctypes.create_string_buffer(120), ctypes.c_long
    ring = libc.syscall(long(425), long(1), given)
    rings, entry = mmap.mmap(ring, PAGE), mmap.mmap(ring, 64, offset=0x10000000)
    entry[:] = struct.pack("BBHiqQII12xi16x", 30, 0, 0, into, -1, 2000, 3, 0, fd)
    struct.pack_into("I", rings, struct.unpack("30I", given.raw)[11], 1)
    libc.syscall(long(426), long(ring), long(1), long(1), long(1), None, long(0))
    os.close(into)
    return os.read(out, 3) or os._exit(1)


def in_new_thread(fd):
    (thread := in_background(lambda: by_sendfile(fd))).join()
    return os._exit(1) if isinstance(thread.result[0], OSError) else thread.result[0]


def in_new_program(fd):
    code = f"import os; os.sendfile(1, {fd}, 2000, 3)"
    return subprocess.run([sys.executable, "-c", code], pass_fds=[fd], capture_output=True, check=True).stdout


def make_dirty(a, b):
    """Another program keeps a store in the file's first page."""
    def store():
        map = Map(os.open(a, os.O_RDWR), 2 * PAGE)
        map.load(0, 1), time.sleep(0.5), map.store(0, b"s")
    save(b, b"o" * 2 * PAGE)
    return lambda: Program(store, id)


def pause(cluster, b):
    cluster.signal(0, signal.SIGSTOP), save(b, NEW, 2000)


def copies_through_a_pause(cluster, a, b, prepare_looks):
    store = make_dirty(a, b)
    programs = prepare_looks()
    storer = store()
    pause(cluster, b), [it.go() for it in programs.values()], time.sleep(2), cluster.signal(0, signal.SIGCONT)
    wrong = {name: found for name, it in programs.items() if (found := it.answer()) != repr(NEW)}
    storer.go()
    return wrong, f"of {len(programs)} copies, these did not give the saved bytes: {wrong}"


def every_road(cluster, a, b, c):
    """The programs have only opened the file, and are not related to the one that has stored to it."""
    roads = by_sendfile, by_splice, by_ring, in_new_thread, in_new_program
    return copies_through_a_pause(cluster, a, b, lambda: {it.__name__: Program(lambda: os.open(a, os.O_RDONLY), it) for it in roads})


def more_programs_than_tracers(cluster, a, b, c):
    return copies_through_a_pause(cluster, a, b, lambda: {it: Program(lambda: os.open(a, os.O_RDONLY), by_sendfile) for it in range(100)})


def node_is_killed(cluster, a, b, c):
    """A copy that is being held when the node dies is let go, and fails."""
    def look(fd):
        try:
            return by_sendfile(fd)
        except OSError:
            return "an error"
    store = make_dirty(a, b)
    program = Program(lambda: os.open(a, os.O_RDONLY), look)
    storer = store()
    pause(cluster, b), program.go(), time.sleep(1), cluster.signal(0, signal.SIGKILL)
    found = program.answer(1)
    storer.go(), cluster.processes[0].wait(), cluster.start(0), cluster.wait(lambda: cluster.is_mounted(0))
    # The copy waits for the next node.
    found = found or program.answer()
    return found not in [repr("an error"), repr(NEW)], f"the copy gave {found}"


def fatal_signals(cluster, a, b, c):
    """A program that waits in a copy, and one that is stopped for its many stores, are ended by SIGTERM during the pause."""
    def store():
        map = Map(os.open(a, os.O_RDWR), 3000 * PAGE)
        map.load(0, 1), time.sleep(0.5), map.store(0, b"s" * 3000 * PAGE)

    def is_ending(program):
        """Its files are closed only once the node is back."""
        return state(program.pid) == "Z" or "VmSize" not in open(f"/proc/{program.pid}/status").read()
    save(b, b"o" * 3000 * PAGE)
    out, into = os.pipe()
    programs = [Program(lambda: os.open(a, os.O_RDONLY), lambda fd: os.sendfile(into, fd, 2000, 3)), Program(store, id)]
    pause(cluster, b), programs[0].go(), time.sleep(1), [os.kill(it.pid, signal.SIGTERM) for it in programs]
    in_time = cluster.wait(lambda: all(map(is_ending, programs)), 10)
    cluster.signal(0, signal.SIGCONT)
    found = in_time, [os.waitstatus_to_exitcode(os.waitpid(it.pid, 0)[1]) for it in programs], select.select([out], [], [], 0)[0]
    return found != (True, [-signal.SIGTERM] * 2, []), f"whether they ended in time, their statuses, and what was copied: {found}"


def threads_for_many_dirty_files(cluster, a, b, c):
    """2,000 small files each have a store in their last page."""
    def store():
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        maps = [Map(os.open(f"{a}/{name}", os.O_RDWR), 3) for name in range(2000)]
        [map.store(0, b"s") for map in maps], time.sleep(1)
    os.mkdir(b), common.each(lambda name: save(f"{b}/{name}", b"old"), range(2000))
    storer = Program(store, id)
    its_guards = guards(cluster)
    assert its_guards
    cluster.signal(0, signal.SIGSTOP), time.sleep(12)
    count = sum(len(os.listdir(f"/proc/{guard}/task")) for guard in its_guards)
    cluster.signal(0, signal.SIGCONT), storer.go()
    return count > 1500, f"the guards had {count} threads"


def sent_descriptor(cluster, a, b, c):
    """Two programs take a descriptor of the file only during the pause. One of them has been sent it before."""
    def receiver(end):
        return Program(lambda: None, lambda _: by_sendfile(socket.recv_fds(end, 1, 1)[1][0]))

    def programs():
        (now, early), (later, late) = socket.socketpair(), socket.socketpair()
        found = {"early": receiver(early), "late": receiver(late)}
        early.close(), late.close()

        def prepare():
            socket.send_fds(now, [b"."], [fd := os.open(a, os.O_RDONLY)])
            return fd
        return {**found, "sender": Program(prepare, lambda fd: socket.send_fds(later, [b"."], [fd]) and NEW)}
    return copies_through_a_pause(cluster, a, b, programs)


def debugged_program(cluster, a, b, c):
    """A thread can have only one tracer. One of the programs blocks every signal that it can."""
    def prepare(blocks_signals):
        if program := os.fork():
            # As a debugger that has been told to continue.
            while os.WIFSTOPPED(status := os.waitpid(program, 0)[1]):
                libc.ptrace(7, program, None, ctypes.c_long(os.WSTOPSIG(status)))
            os._exit(0)
        if blocks_signals:
            in_background(int).join(), signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        libc.ptrace(0, 0, None, None)
        return os.open(a, os.O_RDONLY)
    return copies_through_a_pause(cluster, a, b, lambda: {it: Program(lambda: prepare(it), by_sendfile) for it in (False, True)})


main([every_road, more_programs_than_tracers, node_is_killed, fatal_signals,
      threads_for_many_dirty_files, sent_descriptor, debugged_program])

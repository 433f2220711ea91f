"""On a paused node, every road to a dirty page's old bytes waits, and the program that is held comes to no harm.

Exits 1 if a copy gives old bytes or never ends, or if the hold shows in any other way.
"""
from programs import *

import resource, socket, subprocess

NEW = b"new"
# On the new mount the store has been overtaken, so its file fails there. A program that has failed says nothing.
RIGHT = [repr(NEW), *[""] * common.IS_NEW_MOUNT]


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
    wrong = {name: found for name, it in programs.items() if (found := it.answer()) not in RIGHT}
    storer.go()
    return wrong, f"of {len(programs)} copies, these did not give the saved bytes: {wrong}"


def every_road(cluster, a, b, c):
    """The programs have only opened the file, and are not related to the one that has stored to it."""
    roads = by_sendfile, by_splice, by_ring, in_new_thread, in_new_program
    return copies_through_a_pause(cluster, a, b, lambda: {it.__name__: Program(lambda: os.open(a, os.O_RDONLY), it) for it in roads})


def more_programs_than_tracers(cluster, a, b, c):
    return copies_through_a_pause(cluster, a, b, lambda: {it: Program(lambda: os.open(a, os.O_RDONLY), by_sendfile) for it in range(100)})


def guard_comes_before_other_sessions(cluster, a, b, c):
    """Beside busy sessions, a guard with an ordinary session's share finds the programs too late. It must outrank them."""
    save(b, b"o"), contents(a)
    (guard,) = guards(cluster)
    is_favoured = lambda: not os.path.exists(path := f"/proc/{guard}/autogroup") or int(open(path).read().split()[-1]) < 0
    comes_first = bool(cluster.wait(lambda: os.getsid(guard) == guard and is_favoured(), 30))
    return not comes_first, f"it has a session of its own, which comes first: {comes_first}"


def other_work_goes_on(cluster, a, b, c):
    """A program that has the file open copies another, gets a signal, and has a thread that waits in epoll_wait."""
    def prepare():
        signal.signal(signal.SIGUSR1, lambda *_: signals.append(1))
        poller, _ = select.epoll(), os.open(a, os.O_RDONLY)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
        poll = in_background(lambda: libc.epoll_wait(poller.fileno(), ctypes.create_string_buffer(16), 1, 5000))
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGUSR1])
        return poll

    def look(poll):
        local = os.memfd_create("local")
        os.write(local, b"l" * PAGE), poll.join()
        return by_sendfile(local), poll.result, signals
    signals, store = [], make_dirty(a, b)
    storer, program = store(), Program(prepare, look)
    pause(cluster, b)
    if not cluster.wait(lambda: state(program.pid, "TracerPid") != "0", 10):
        return True, "the program was not held"
    os.kill(program.pid, signal.SIGUSR1), program.go()
    found = program.answer(15)
    cluster.signal(0, signal.SIGCONT)
    is_let_go = cluster.wait(lambda: state(storer.pid, "TracerPid") == "0", 30)
    storer.go()
    return (found, is_let_go) != (repr((b"lll", [0], [1])), True), f"during the pause it gave {found}; afterwards all were let go: {is_let_go}"


def job_control(cluster, a, b, c):
    """One job is stopped before the hold, and one during it. Their shell sees just what it has asked for."""
    def seen(job, flags):
        return cluster.wait(lambda: os.waitid(os.P_PID, job.pid, flags | os.WNOHANG), 10) is not None
    store = make_dirty(a, b)
    early, late, brief = jobs = [Program(lambda: os.open(a, os.O_RDONLY), look) for look in (by_sendfile, by_sendfile, bool)]
    storer = store()
    os.kill(early.pid, signal.SIGSTOP)
    steps = [seen(early, os.WSTOPPED)]
    pause(cluster, b)
    steps.append(cluster.wait(lambda: all(state(it.pid, "TracerPid") != "0" for it in jobs), 10))
    steps.append(not any(os.waitid(os.P_PID, it.pid, os.WSTOPPED | os.WCONTINUED | os.WNOHANG) for it in jobs))
    for job in late, brief:
        os.kill(job.pid, signal.SIGSTOP), steps.append(seen(job, os.WSTOPPED))
    [it.go() for it in jobs], steps.append(brief.answer(1) is None)
    os.kill(brief.pid, signal.SIGCONT), steps.append(brief.answer(10) == "True")
    cluster.signal(0, signal.SIGCONT)
    steps.append(cluster.wait(lambda: all(state(it.pid, "TracerPid") == "0" and state(it.pid) == "T" for it in (early, late)), 30))
    for job in early, late:
        os.kill(job.pid, signal.SIGCONT), steps.append(job.answer() == repr(NEW))
    storer.go()
    return not all(steps), f"these steps went right: {steps}"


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
    found = program.answer(1 if common.IS_NEW_MOUNT else 30)
    storer.go(), cluster.processes[0].wait(), cluster.start(0), cluster.wait(lambda: cluster.is_mounted(0))
    # The new mount waits for the next node.
    found = found or common.IS_NEW_MOUNT and program.answer()
    return found not in [repr("an error"), *[repr(NEW)] * common.IS_NEW_MOUNT], f"the copy gave {found}"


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
    (guard,) = guards(cluster)
    cluster.signal(0, signal.SIGSTOP), time.sleep(12)
    count = len(os.listdir(f"/proc/{guard}/task"))
    cluster.signal(0, signal.SIGCONT), storer.go()
    return count > 1500, f"the guard had {count} threads"


def waiting_read(cluster, a, b, c):
    """On a node that is cut off, a read waits for over 10 s. The hold interrupts it, but that is no signal to the program."""
    def prepare():
        return os.open(a, os.O_RDONLY)

    def look(fd):
        return libc.pread(fd, ctypes.create_string_buffer(3), ctypes.c_size_t(3), ctypes.c_long(0))
    save(b, b"o" * PAGE)
    program = Program(prepare, look)
    others = [cluster.processes[it].pid for it in (1, 2)]
    [os.kill(it, signal.SIGSTOP) for it in others], time.sleep(3), program.go(), time.sleep(0.5)
    held = common.run("larkfs", "before-sleep", cluster.mounts[0])[0] == 0 and state(program.pid, "TracerPid") != "0"
    time.sleep(12), [os.kill(it, signal.SIGCONT) for it in others], common.run("larkfs", "after-sleep", cluster.mounts[0])
    found = program.answer()
    return not held or found != "3", f"the program was held: {held}; its read gave {found}"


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


def sent_beside_another_mount(cluster, a, b, c):
    """The guard of a mount that the receiver cannot see is holding programs. It must leave this one to the first mount's guard."""
    def leave_other_mount():
        CLONE_NEWNS, MNT_DETACH = 0x20000, 2
        assert libc.unshare(CLONE_NEWNS) == 0 and libc.umount2(os.fsencode(cluster.mounts[2]), MNT_DETACH) == 0

    def programs():
        near, far = socket.socketpair()
        receiver = Program(leave_other_mount, lambda _: by_sendfile(socket.recv_fds(far, 1, 1)[1][0]))
        far.close(), socket.send_fds(near, [b"."], [fd := os.open(a, os.O_RDONLY)]), os.close(fd)
        user = Program(lambda: os.open(c, os.O_RDONLY), id)
        common.run("larkfs", "before-sleep", cluster.mounts[2]), user.go()
        if state(user.pid, "TracerPid") == "0":
            raise TimeoutError("the other mount's guard holds nobody")
        return {"receiver": receiver}
    outcome = copies_through_a_pause(cluster, a, b, programs)
    common.run("larkfs", "after-sleep", cluster.mounts[2])
    return outcome


def service_manager_of_a_container(cluster, a, b, c):
    """It keeps descriptors in a socket for good. If it were held, no guard in the container could hold what it starts."""
    def start():
        CLONE_NEWPID, PR_SET_NAME = 0x20000000, 15
        near, far = socket.socketpair()
        assert libc.unshare(CLONE_NEWPID) == 0
        manager = Program(lambda: libc.prctl(PR_SET_NAME, b"systemd"), id)
        far.close(), socket.send_fds(near, [b"."], [0])
        return manager
    save(b, b"o")
    container = Program(start, lambda manager: (state(manager.pid, "TracerPid"), manager.go())[0])
    user = Program(lambda: os.open(a, os.O_RDONLY), id)
    common.run("larkfs", "before-sleep", cluster.mounts[0]), container.go()
    found = container.answer(), state(user.pid, "TracerPid") != "0"
    common.run("larkfs", "after-sleep", cluster.mounts[0]), user.go()
    return found != (repr("0"), True), f"its tracer, and whether a user of the mount was held: {found}"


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


main([every_road, more_programs_than_tracers, guard_comes_before_other_sessions, other_work_goes_on, job_control, node_is_killed, fatal_signals,
      threads_for_many_dirty_files, waiting_read, sent_descriptor, sent_beside_another_mount, service_manager_of_a_container, debugged_program])

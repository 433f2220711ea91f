"""Node 0 is away while another node moves a directory in which a program of node 0 works.

That program must wait, or be given the new path. The cases that cut the node off need a network namespace of their own.
"""
from programs import *

import errno, random, socket

CLONE_FS, PTRACE_SEIZE = 0x200, 0x4206


def moved_meanwhile(cluster, b, program, leave=None, come_back=None):
    (leave or (lambda: cluster.signal(0, signal.SIGSTOP)))()
    os.rename(f"{b}/wip", f"{b}/final")
    time.sleep(3), program.go(), time.sleep(2)
    (come_back or (lambda: cluster.signal(0, signal.SIGCONT)))()
    found = program.answer(60)
    return "/final/shot" not in str(found), f"it was given {found}"


def worker(a, look):
    os.makedirs(f"{a}/wip/shot")
    return Program(lambda: os.chdir(f"{a}/wip/shot"), lambda _: look())


def cut(cluster):
    drops = "".join(f"ip {end} {cluster.net}.1 drop; " for end in ("saddr", "daddr"))
    rules = f"table ip cut {{ chain in {{ type filter hook input priority 0; {drops}}}; }}\n"
    assert common.run("nft", "-f", "-", input=rules)[0] == 0


def mend():
    common.run("nft", "delete", "table", "ip", "cut")


def cut_off(cluster, a, b, c):
    return moved_meanwhile(cluster, b, worker(a, os.getcwd), lambda: cut(cluster), mend)


def status_from_inside(cluster, a, b, c):
    """An operator whose shell is in the mount must still be told what is wrong."""
    program = worker(a, lambda: common.run("larkfs", "status", ".", limit=30))
    cut(cluster), time.sleep(6), program.go()
    found = program.answer(60)
    mend()
    return "health" not in str(found), f"status gave {str(found)[:60]}"


def link_in_proc(cluster, a, b, c):
    return moved_meanwhile(cluster, b, worker(a, lambda: os.readlink("/proc/self/cwd")))


def debugged(cluster, a, b, c):
    program = worker(a, os.getcwd)
    assert libc.ptrace(PTRACE_SEIZE, program.pid, None, None) == 0
    return moved_meanwhile(cluster, b, program)


def thread_with_its_own_directory(cluster, a, b, c):
    def work():
        libc.unshare(CLONE_FS), os.chdir(f"{a}/wip/shot"), is_inside.set(), has_moved.wait()
        return os.getcwd()

    def look(thread):
        has_moved.set(), thread.join()
        return thread.result
    os.makedirs(f"{a}/wip/shot")
    is_inside, has_moved = threading.Event(), threading.Event()
    return moved_meanwhile(cluster, b, Program(lambda: (in_background(work), is_inside.wait())[0], look))


def is_traced_or_done(cluster, program):
    return cluster.wait(lambda: select.select([program.reports], [], [], 0)[0] or state(program.pid, "TracerPid") != "0", 15)


def through_a_pause(cluster, programs, meanwhile):
    """The programs only work in the mount, and have no file open there."""
    [it.go() for it in programs], time.sleep(0.5), cluster.signal(0, signal.SIGSTOP)
    try:
        if not all(is_traced_or_done(cluster, it) for it in programs):
            raise TimeoutError("a program was not held")
        time.sleep(0.5), meanwhile()
    finally:
        cluster.signal(0, signal.SIGCONT)


def drain(descriptor):
    while select.select([descriptor], [], [], 1)[0] and os.read(descriptor, MIB):
        pass


def long_calls(cluster, a, b, c):
    """Each program is waiting in one call when the hold begins."""
    pipes, pairs, data = [os.pipe() for _ in range(2)], [socket.socketpair() for _ in range(4)], bytes(MIB)
    calls = [lambda: os.write(pipes[0][1], data), lambda: os.writev(pipes[1][1], [data]),
             lambda: pairs[0][1].send(data), lambda: pairs[1][1].sendmsg([data]),
             lambda: len(pairs[2][1].recv(MIB, socket.MSG_WAITALL)), lambda: len(pairs[3][1].recvmsg(MIB, 0, socket.MSG_WAITALL)[0])]

    def finish():
        for near, _ in pairs[2:]:
            in_background(lambda near=near: near.sendall(data[1:]))
        for thread in [in_background(lambda it=it: drain(it)) for it in (pipes[0][0], pipes[1][0], pairs[0][0].fileno(), pairs[1][0].fileno())]:
            thread.join()
    [near.send(b".") for near, _ in pairs[2:]]
    programs = [worker(f"{a}/{number}", call) for number, call in enumerate(calls)]
    through_a_pause(cluster, programs, finish)
    found = [it.answer() for it in programs]
    return set(found) != {repr(MIB)}, f"of {MIB} bytes, the calls moved {found}"


def busy_writer(cluster, a, b, c):
    """It makes one long write after another, and its reader keeps up."""
    def write():
        while not select.select([hear], [], [], 0)[0]:
            if (count := os.write(into, data)) != MIB:
                return count
        return MIB
    (out, into), (hear, tell), data = os.pipe(), os.pipe(), bytes(MIB)
    program = worker(a, write)
    in_background(lambda: drain(out))
    through_a_pause(cluster, [program], lambda: (time.sleep(2), os.write(tell, b".")))
    return (found := program.answer()) != repr(MIB), f"it wrote {found} of {MIB} bytes"


def long_write_amid_signals(cluster, a, b, c):
    """A traced program is woken even by a signal that it ignores."""
    out, into = os.pipe()
    program = worker(a, lambda: os.write(into, bytes(MIB)))
    through_a_pause(cluster, [program], lambda: (os.kill(program.pid, signal.SIGWINCH), time.sleep(0.5), drain(out)))
    return (found := program.answer()) != repr(MIB), f"it wrote {found} of {MIB} bytes"


def write_through_a_hold(cluster, a, meanwhile, prepare=lambda: None):
    """Returns what a `writev` of many parts returned, and how many bytes its reader got, if they were the right ones."""
    def write():
        return prepare(), os.writev(into, parts)
    parts, (out, into), got = [random.randbytes(size) for size in (70001, 0, 5, 300000, MIB - 370006)], os.pipe(), b""
    program = worker(a, lambda: write()[1])
    os.close(into)
    through_a_pause(cluster, [program], lambda: (select.select([out], [], [], 30), meanwhile(program)))
    time.sleep(3)
    while select.select([out], [], [], 30)[0] and (more := os.read(out, 9999)):
        got += more
    return program.answer(), b"".join(parts).startswith(got) and len(got)


def write_outlasts_the_hold(cluster, a, b, c):
    found = write_through_a_hold(cluster, a, lambda it: os.kill(it.pid, signal.SIGCHLD))
    return found != (repr(MIB), MIB), f"the count, and the bytes that came in order: {found}"


def handler_ends_a_write(cluster, a, b, c):
    found = write_through_a_hold(cluster, a, lambda it: os.kill(it.pid, signal.SIGUSR1), lambda: signal.signal(signal.SIGUSR1, lambda *_: None))
    return found[0] != repr(found[1]) or not 0 < found[1] < MIB, f"the count, and the bytes that came in order: {found}"


def guard_is_killed_during_a_write(cluster, a, b, c):
    """The program must live, and be told the right count."""
    found = write_through_a_hold(cluster, a, lambda _: [os.kill(it, signal.SIGKILL) for it in guards(cluster)])
    return found[0] != repr(found[1]), f"the count, and the bytes that came in order: {found}"


def node_is_killed_during_a_write(cluster, a, b, c):
    """Its guard cannot stay for ever, so the write may be short. The count must be right, and the program must live."""
    found = write_through_a_hold(cluster, a, lambda _: cluster.signal(0, signal.SIGKILL))
    cluster.processes[0].wait(), cluster.start(0), cluster.wait(lambda: cluster.is_mounted(0))
    return found[0] != repr(found[1]), f"the count, and the bytes that came in order: {found}"


def guard_falls_silent_during_a_write(cluster, a, b, c):
    """The node is back, and kills its guard for not answering. That must not kill a program too."""
    out, into = os.pipe()
    program = worker(a, lambda: os.write(into, bytes(MIB)))
    through_a_pause(cluster, [program], lambda: None), time.sleep(3)
    silent = set(guards(cluster))
    [os.kill(it, signal.SIGSTOP) for it in silent]
    if not cluster.wait(lambda: not silent & set(guards(cluster)), 60):
        raise TimeoutError("the guard was not replaced")
    in_background(lambda: [os.read(out, MIB) for _ in range(MIB)])
    return (found := program.answer(30)) != repr(MIB), f"of {MIB} bytes it wrote {found!r}"


def checked_call(number, *arguments):
    """Makes a system call of three arguments. Ends the program if that changes a register, the carry flag or the red zone."""
    def same(register, slot):
        return register + slot + "7402" "0f0b"  # cmp register, [rsp + slot]; je over; ud2
    keep = "4889c8" "48897424f8" "48895424f0" "4c895424e8" "4c894424e0" "4c894c2480"  # mov rax, rcx; mov [rsp + slot], register
    call = "f9" "0f05" "7202" "0f0b"  # stc; syscall; jc over; ud2
    checks = same("483b7424", "f8") + same("483b5424", "f0") + same("4c3b5424", "e8") + same("4c3b4424", "e0") + same("4c3b4c24", "80")
    page = mmap.mmap(-1, PAGE, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
    page.write(bytes.fromhex(keep + call + checks + "c3"))
    function = ctypes.CFUNCTYPE(*[ctypes.c_long] * 7)(ctypes.addressof(ctypes.c_char.from_buffer(page)))
    return function(*arguments, number, 8888, 9999)


def calls_outlive_their_guard(cluster, a, b, c):
    """Each program is in the rest of a call when the guard is killed. Its registers and its count must be right, however that ends."""
    def call(number, far):
        signal.signal(signal.SIGUSR1, lambda *_: None), [near.close() for near, _ in pairs]
        data = ctypes.create_string_buffer(MIB)
        part = (ctypes.c_long * 2)(ctypes.addressof(data), MIB)
        message = (ctypes.c_long * 7)(0, 0, ctypes.addressof(part), 1)
        return checked_call(number, far.fileno(), ctypes.addressof(message), socket.MSG_WAITALL * (number == RECVMSG))

    def unread(near):
        return struct.unpack("i", fcntl.ioctl(near, FIONREAD, bytes(4)))[0]
    SENDMSG, RECVMSG, FIONREAD = 46, 47, 0x541B
    pairs = [socket.socketpair() for _ in range(5)]
    programs = [worker(f"{a}/{index}", lambda: call(SENDMSG if index < 3 else RECVMSG, far)) for index, (_, far) in enumerate(pairs)]
    (read, _), (interrupted, _), (left, _), (fed, _), (broken, far) = pairs
    fed.send(b"."), broken.send(b"."), far.send(b"unread")
    [it.go() for it in programs]
    cluster.wait(lambda: all(open(f"/proc/{it.pid}/syscall").read().split()[0] in (str(SENDMSG), str(RECVMSG)) for it in programs), 60)
    through_a_pause(cluster, programs, lambda: None), time.sleep(3)
    [os.kill(it, signal.SIGKILL) for it in guards(cluster)], cluster.wait(lambda: all(state(it.pid, "TracerPid") == "0" for it in programs), 30)
    expected = [MIB, unread(interrupted), unread(left), MIB, -errno.ECONNRESET]
    in_background(lambda: [read.recv(MIB) for _ in range(MIB)]), in_background(lambda: fed.sendall(bytes(MIB - 1)))
    os.kill(programs[1].pid, signal.SIGUSR1), left.close(), broken.close()
    found = [it.answer(30) for it in programs]
    return found != [repr(it) for it in expected], f"the calls gave {found}, where {expected} is right"


def reader_leaves_during_a_write(cluster, a, b, c):
    """The program ignores `SIGPIPE`, and must be told how far it got without waiting for the node."""
    (out, into), found = os.pipe(), []
    os.makedirs(a)
    program = Program(lambda: (os.close(out), os.chdir(a)), lambda _: os.write(into, bytes(MIB)))
    through_a_pause(cluster, [program], lambda: (select.select([out], [], [], 30), os.close(out), found.append(program.answer(10))))
    return found == [None], f"during the pause it was given {found[0]}"


def filter_forbids_the_rest(cluster, a, b, c):
    """Its `seccomp` filter kills it for a `sendto`. Its `sendmsg` may be short, but it must live."""
    def forbid():
        SET_SECCOMP, FILTER, SENDTO = 22, 2, 44
        load_number, skip_unless, kill, allow = (0x20, 0, 0, 0), (0x15, 0, 1, SENDTO), (6, 0, 0, 0x80000000), (6, 0, 0, 0x7FFF0000)
        rules = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in (load_number, skip_unless, kill, allow)))
        assert libc.prctl(SET_SECCOMP, ctypes.c_long(FILTER), struct.pack("HP", 4, ctypes.addressof(rules))) == 0
    near, far = socket.socketpair()
    program = worker(a, lambda: (forbid(), far.sendmsg([bytes(MIB)]))[1])
    through_a_pause(cluster, [program], lambda: None)
    in_background(lambda: [near.recv(MIB) for _ in range(MIB)])
    return not (found := program.answer()), f"it was given {found!r}"


def let_go_at_a_call(cluster, a, b, c):
    """It waits at the beginning of a `sendmsg` that passes a file of the mount on, until the machine has woken."""
    os.makedirs(a), save(f"{a}/file", b"x")
    near, far = socket.socketpair()
    program = Program(lambda: os.open(f"{a}/file", os.O_RDONLY), lambda it: socket.send_fds(far, [bytes(MIB)], [it]))
    common.run("larkfs", "before-sleep", cluster.mounts[0]), program.go(), time.sleep(1)
    common.run("larkfs", "after-sleep", cluster.mounts[0]), select.select([near], [], [], 30), time.sleep(1)
    in_background(lambda: [near.recv(MIB) for _ in range(MIB)])
    return (found := program.answer()) != repr(MIB), f"it sent {found} of {MIB} bytes"


def waiting_programs_can_be_ended(cluster, a, b, c):
    """One waits in `getcwd`, and one in `fchmod` of another user's directory. `SIGTERM` must end both while the node is away.

    Neither has a file open, whose closing would wait for the node. A third has, since owners are seen to only then.
    """
    def end():
        [os.kill(it.pid, signal.SIGTERM) for it in programs]
        found.extend(it.answer(5) for it in programs)

    def look(call):
        os.read(hear, 1), call()
    (hear, tell), found = os.pipe(), []
    programs = [worker(a, lambda: look(os.getcwd))]
    save(f"{a}/file", b"x"), os.chown(a, 1234, 1234), Program(lambda: os.open(f"{a}/file", os.O_RDONLY), id)
    programs.append(Program(lambda: os.open(a, os.O_RDONLY), lambda it: look(lambda: os.fchmod(it, 0o700))))
    through_a_pause(cluster, programs, lambda: (time.sleep(2), os.write(tell, b".."), time.sleep(1), end()))
    return None in found, f"{found.count(None)} of them lived on"


def path_after_a_long_write(cluster, a, b, c, wait=True):
    """The program is held once it has left its write."""
    def look():
        os.write(into, bytes(MIB))
        return (wait and os.read(hear, 1), os.getcwd())[1]
    (out, into), (hear, tell) = os.pipe(), os.pipe()
    program = worker(a, look)
    through_a_pause(cluster, [program], lambda: (os.rename(f"{b}/wip", f"{b}/final"), drain(out), os.write(tell, b"."), time.sleep(1)))
    return "/final/shot" not in str(found := program.answer(60)), f"it was given {found}"


def path_straight_after_a_long_write(cluster, a, b, c):
    return path_after_a_long_write(cluster, a, b, c, wait=False)


def starved_program(cluster, a, b, c):
    """It is ready to run when the hold begins, but gets no core until its directory has been moved."""
    def spin():
        while not has_moved[0]:
            pass

    def look():
        os.sched_setaffinity(0, core), os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0)), spin()
        return os.getcwd()
    has_moved, core = mmap.mmap(-1, 1), [random.choice(list(os.sched_getaffinity(0)))]
    program = worker(a, look)
    [in_child(lambda: (os.sched_setaffinity(0, core), spin())) for _ in range(2)]
    program.go(), time.sleep(0.5), cluster.signal(0, signal.SIGSTOP), os.rename(f"{b}/wip", f"{b}/final")
    has_moved[0] = 1
    os.sched_setscheduler(program.pid, os.SCHED_OTHER, os.sched_param(0)), time.sleep(1), cluster.signal(0, signal.SIGCONT)
    return "/final/shot" not in str(found := program.answer(60)), f"it was given {found}"


def starved_in_a_write(cluster, a, b, c):
    """It has been woken in a write to a full pipe, and gets no core until its directory has been moved."""
    def look():
        os.write(into, bytes(MIB))
        return os.getcwd()
    out, into = os.pipe()
    program = worker(a, look)
    program.go(), time.sleep(0.5)
    with starved(program.pid):
        cluster.signal(0, signal.SIGSTOP)
        move = in_background(lambda: os.rename(f"{b}/wip", f"{b}/final"))
        while move.is_alive():
            select.select([out], [], [], 0)[0] and os.read(out, PAGE), time.sleep(0.05)
    drain(out), cluster.signal(0, signal.SIGCONT)
    return "/final/shot" not in str(found := program.answer(60)), f"it was given {found}"


def starved_guard(cluster, a, b, c):
    """The guard is ready to run, so the reserve does not stand in for it."""
    program = worker(a, os.getcwd)
    with starved(*cluster.wait(lambda: guards(cluster), 30)):
        cluster.signal(0, signal.SIGSTOP), os.rename(f"{b}/wip", f"{b}/final"), program.go()
        found = program.answer(1)
    cluster.signal(0, signal.SIGCONT)
    return found is not None, f"during the pause it was given {found}"


def guard_is_killed_during_a_pause(cluster, a, b, c):
    def leave():
        cluster.signal(0, signal.SIGSTOP), is_traced_or_done(cluster, program), time.sleep(1)
        [os.kill(it, signal.SIGKILL) for it in guards(cluster)]
    program = worker(a, os.getcwd)
    return moved_meanwhile(cluster, b, program, leave)


def slow_repair(cluster, a, b, c):
    """For over 10 s after its return the node cannot put the path right, since a `rename` has the kernel's lock on moves.

    That waits for a listing, whose buffer gets no page from `userfaultfd`. A program in another directory must not wait so long.
    """
    def keep_page_away():
        long, USERFAULTFD, API, REGISTER = ctypes.c_long, 323, 0xC018AA3F, 0xC020AA00
        handler, page = libc.syscall(long(USERFAULTFD), long(os.O_NONBLOCK)), libc.mmap(None, PAGE, 3, mmap.MAP_PRIVATE | mmap.MAP_ANON, -1, 0)
        fcntl.ioctl(handler, API, struct.pack("3Q", 0xAA, 0, 0)), fcntl.ioctl(handler, REGISTER, struct.pack("4Q", page, PAGE, 1, 0))
        in_background(lambda: libc.getdents64(os.open(f"{a}/listed", os.O_RDONLY), ctypes.c_void_p(page), ctypes.c_size_t(PAGE)))
        select.select([handler], [], [], 30), in_background(lambda: os.rename(f"{a}/listed/file", f"{a}/file")), time.sleep(1)
        return handler
    program, bystander = worker(a, os.getcwd), worker(f"{a}/other", os.getcwd)
    os.mkdir(f"{a}/listed"), os.mkdir(f"{a}/final"), save(f"{a}/listed/file", b"")
    blocker = Program(keep_page_away, os.close)
    cluster.signal(0, signal.SIGSTOP), os.rename(f"{b}/wip/shot", f"{b}/final/shot"), time.sleep(1), cluster.signal(0, signal.SIGCONT)
    bystander.go()
    other = bystander.answer(60)
    time.sleep(2), program.go(), time.sleep(1), blocker.go()
    return "/final/shot" not in str(found := program.answer(60)) or not other, f"it was given {found}, and the other program {other}"


main([starved_guard, guard_is_killed_during_a_pause, slow_repair, long_calls, starved_program, starved_in_a_write, busy_writer, long_write_amid_signals,
      write_outlasts_the_hold, handler_ends_a_write, guard_is_killed_during_a_write, node_is_killed_during_a_write,
      guard_falls_silent_during_a_write, calls_outlive_their_guard, reader_leaves_during_a_write, filter_forbids_the_rest, let_go_at_a_call, waiting_programs_can_be_ended,
      path_after_a_long_write, path_straight_after_a_long_write, cut_off, status_from_inside, link_in_proc, debugged, thread_with_its_own_directory])

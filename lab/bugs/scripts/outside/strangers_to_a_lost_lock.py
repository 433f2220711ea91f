"""A `flock` is lost, and the process that took it has left it to a child. A program that has nothing to do with it makes a directory.

With `epoll`, the `fdinfo` of one of that program's descriptors keeps its reader waiting, as it also does when the program loses its core.
With `thread`, one of its threads has been given the number of the process that took the lock.
With `process`, it has been given that number itself.
With `many_descriptors`, it has thousands of them. With `endless_descriptors`, it and its ancestors have more than the node has time to look at.
With `waiter`, it has opened the locked file for itself, twice. With `sent`, it is then sent the lock's descriptor, and must be refused.
So it must with `exchanged`, where it also passes its own descriptor on and closes it: before the lock is taken, before it is sent the lock's, or after.
With `shell`, it only moves its own descriptor to another number, at any of those times, and the lock's opener has kept that one's.
With `shell_beside_an_heir`, that opener has ended. With `heir_of_a_waiter`, its parent has opened that file for it, and closed it again.
With `sent_after_a_restart`, the lock is lost in a crash of its node. The program closes its own descriptor, is sent the lock's, and must be refused.
With `handed_over_after_a_restart`, the sender then ends. The lock must stay until the program ends, and a true stranger must be spared.
With `sent_before_a_restart`, the descriptor is sent while the node is down. With `handed_over_before_a_restart`, the sender ends then too.
With `exchanged_with_the_opener`, it swaps descriptors with the lock's opener, which had closed its own before its child locked through it.
With `sent_beside_slow_looks`, it is sent the lock's descriptor while another program makes the node's looks slow. With `sent_with_slow_looks`, it does so itself.
With `beside_a_stopped_reserve`, the node is restarted while its old mount answers nothing, and must serve the new one.
With `killed_beside_a_stopped_reserve`, it is then killed, and must end.
With `told_to_stop_after_a_restart`, the thread that has the copies of old descriptors is offered the node's `SIGTERM`, and the node must end.
With `forgotten_by_a_new_run`, the node is started again with an empty `/run`.
Exits 1 if that program is refused, or if the lock's heir is not.
"""
import resource, socket, subprocess, threading
from programs import *
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
from asynchronous import HeldBytes
from users import HOLDER, STRANGER, become


def hold_an_epoll():
    held, events, (_, ready) = HeldBytes(b""), select.epoll(), os.pipe()
    events.register(ready, select.EPOLLOUT)
    in_background(lambda: libc.epoll_wait(events.fileno(), ctypes.c_void_p(held.address), 1, -1))
    held.await_use()
    return held, events


def start_thread_numbered(number):
    """Returns whether it got that number. The script has a process namespace of its own."""
    Path("/proc/sys/kernel/ns_last_pid").write_text(str(number - 1))
    return in_background(threading.Event().wait).native_id == number


def can_make(path):
    with contextlib.suppress(OSError):
        return os.mkdir(path) is None
    return False


def can_stranger_make(path):
    become(STRANGER)
    return can_make(path)


def lose_a_lock(cluster, here, there, prepare):
    """Returns the number of the process that took it, and a function that says whether its heir can make a directory."""
    def lock():
        prepared = prepare()
        os.write(report, b"."), os.read(orders, 1), os.write(report, b"%d" % can_make(f"{here}.heirs"))
    def leave():
        become(HOLDER)
        fcntl.flock(os.open(here, os.O_RDONLY), fcntl.LOCK_EX), in_child(lock)
    save(here, b"o")
    (orders, order), (reports, report) = os.pipe(), os.pipe()
    os.waitpid(locker := in_child(leave), 0), os.read(reports, 1)
    cluster.signal(0, signal.SIGSTOP)
    with open(there) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
    cluster.signal(0, signal.SIGCONT)
    return locker, lambda: os.write(order, b".") and os.read(reports, 1) == b"1"


def verdict(stranger, can_heir_make):
    stranger.go()
    strangers, heirs = stranger.answer(120) == "True", can_heir_make()
    return not strangers or heirs, f"the stranger may make a directory: {strangers}; the heir may: {heirs}"


def epoll(cluster, a, b, c):
    _, can_heir_make = lose_a_lock(cluster, a, b, hold_an_epoll)
    return verdict(Program(lambda: (become(STRANGER), hold_an_epoll()), lambda _: can_make(f"{a}.new")), can_heir_make)


def with_the_lockers_number(cluster, a, b, start_stranger):
    """A node's new thread can get that number first, and keep it. Then no stranger is asked, and another lock is lost."""
    for turn in range(8):
        locker, can_heir_make = lose_a_lock(cluster, f"{a}{turn}", f"{b}{turn}", list)
        if stranger := start_stranger(locker):
            return verdict(stranger, can_heir_make)
        can_heir_make()
    raise LookupError("no stranger was given that number")


def thread(cluster, a, b, c):
    def start_stranger(number):
        answers, answer = os.pipe()
        stranger = Program(lambda: os.write(answer, b"%d" % start_thread_numbered(number)), lambda _: can_stranger_make(f"{a}.new"))
        return os.read(answers, 1) == b"1" and stranger
    return with_the_lockers_number(cluster, a, b, start_stranger)


def many_descriptors(cluster, a, b, c):
    def open_many():
        resource.setrlimit(resource.RLIMIT_NOFILE, (4000, 4000))
        return [os.open("/dev/null", os.O_RDONLY) for _ in range(3000)]
    _, can_heir_make = lose_a_lock(cluster, a, b, list)
    return verdict(Program(open_many, lambda _: can_stranger_make(f"{a}.new")), can_heir_make)


def endless_descriptors(cluster, a, b, c):
    def open_many():
        resource.setrlimit(resource.RLIMIT_NOFILE, (4000, 4000))
        descriptors = [os.open("/dev/null", os.O_RDONLY) for _ in range(3000)]
        for _ in range(100):
            os.fork() and os._exit(os.wait()[1])
        return descriptors
    _, can_heir_make = lose_a_lock(cluster, a, b, list)
    return verdict(Program(open_many, lambda _: can_stranger_make(f"{a}.new")), can_heir_make)


def process(cluster, a, b, c):
    def start_stranger(number):
        Path("/proc/sys/kernel/ns_last_pid").write_text(str(number - 1))
        stranger = Program(list, lambda _: can_stranger_make(f"{a}.new"))
        return stranger.pid == number and stranger
    return with_the_lockers_number(cluster, a, b, start_stranger)


def waiter(cluster, a, b, c):
    _, can_heir_make = lose_a_lock(cluster, a, b, list)
    return verdict(Program(lambda: [os.dup(os.open(a, os.O_RDONLY)) for _ in range(2)], lambda _: can_stranger_make(f"{a}.new")), can_heir_make)


def heir_of_a_waiter(cluster, a, b, c):
    _, can_heir_make = lose_a_lock(cluster, a, b, list)
    with open(a):
        stranger = Program(list, lambda _: can_stranger_make(f"{a}.new"))
    return verdict(stranger, can_heir_make)


def sent(cluster, a, b, c):
    def send():
        socket.send_fds(sending, [b"."], [int(it.name) for it in Path("/proc/self/fd").iterdir() if os.path.realpath(it) == os.path.realpath(a)])
    def receive(_):
        before = can_make(f"{a}.before")
        assert socket.recv_fds(receiving, 1, 1)[1]
        return before and not can_make(f"{a}.after")
    sending, receiving = socket.socketpair()
    _, can_heir_make = lose_a_lock(cluster, a, b, send)
    return verdict(Program(lambda: os.open(a, os.O_RDONLY), receive), can_heir_make)


def bystanders_that_close(cluster, a, b, is_exchanged):
    """Returns whether each of three may make a directory once the lock is lost."""
    def close(own):
        socket.send_fds(receiving, [b"."], [own]) if is_exchanged else os.dup(own)
        os.close(own)
    def bystander(order):
        def prepare():
            own = os.open(a, os.O_RDONLY)
            order == "before the lock" and close(own)
            return own
        def look(own):
            order == "before it is sent" and close(own)
            assert not is_exchanged or socket.recv_fds(receiving, 1, 1)[1]
            order == "after" and close(own)
            return (can_make if is_exchanged else can_stranger_make)(f"{a}.{order}")
        return Program(prepare, look)
    def lock():
        become(HOLDER)
        fcntl.flock(descriptor := os.open(a, os.O_RDONLY), fcntl.LOCK_EX)
        return [socket.send_fds(sending, [b"."], [descriptor]) for _ in range(3)]
    save(a, b"o")
    sending, receiving = socket.socketpair()
    first, _, *others = bystander("before the lock"), Program(lock, list), bystander("before it is sent"), bystander("after")
    cluster.signal(0, signal.SIGSTOP)
    with open(b) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
    cluster.signal(0, signal.SIGCONT)
    return [it.go() or it.answer(120) for it in (first, *others)]


def exchanged(cluster, a, b, c):
    answers = bystanders_that_close(cluster, a, b, True)
    return answers != ["False"] * 3, f"those that were sent the lock's descriptor may make directories: {answers}"


def shell(cluster, a, b, c):
    answers = bystanders_that_close(cluster, a, b, False)
    return answers != ["True"] * 3, f"the strangers may make directories: {answers}"


def shell_beside_an_heir(cluster, a, b, c):
    def open_and_move():
        os.dup(own := os.open(a, os.O_RDONLY)), os.close(own)
    _, can_heir_make = lose_a_lock(cluster, a, b, list)
    return verdict(Program(open_and_move, lambda _: can_stranger_make(f"{a}.new")), can_heir_make)


def sent_after_a_restart(cluster, a, b, c):
    def lock():
        become(HOLDER)
        fcntl.flock(descriptor := os.open(a, os.O_RDONLY), fcntl.LOCK_EX)
        return [socket.send_fds(sending, [b"."], [descriptor]) for _ in range(2)]
    def receive_and_save(own):
        for descriptor in own:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        assert socket.recv_fds(receiving, 1, 1)[1]
        with contextlib.suppress(OSError):
            save(f"{a}.guarded", b"stale")
    def found_after(program):
        program.go()
        assert program.answer(120)
        return contents(f"{b}.guarded")
    save(a, b"o")
    sending, receiving = socket.socketpair()
    newcomer, bystander = Program(list, receive_and_save), Program(lambda: [os.open(a, os.O_RDONLY)], receive_and_save)
    Program(lock, list)
    crash(cluster)
    with open(b) as file:
        fcntl.flock(file, fcntl.LOCK_EX), save(f"{b}.guarded", b"fresh")
        assert found_after(newcomer) == b"fresh", "even a program that never had the file open was not refused"
        found = found_after(bystander)
    return found != b"fresh", f"the lock's next holder saved b'fresh', and then found {found}"


def crash(cluster, meanwhile=list):
    cluster.processes[0].kill(), cluster.processes[0].wait(), meanwhile(), cluster.contest_locks(), cluster.start(0)
    assert cluster.wait(lambda: cluster.is_mounted(0) and cluster.is_ok())


def end(program):
    os.kill(program.pid, signal.SIGKILL), os.waitpid(program.pid, 0)


def is_free(path):
    with open(path) as file:
        return libc.flock(file.fileno(), fcntl.LOCK_EX | fcntl.LOCK_NB) == 0


def handed_over(cluster, a, is_sent_early, does_sender_end_early):
    def lock():
        become(HOLDER)
        fcntl.flock(descriptor := os.open(a, os.O_RDONLY), fcntl.LOCK_EX), socket.send_fds(sending, [b"."], [descriptor])
    def receive(own):
        libc.close(own)
        assert socket.recv_fds(receiving, 1, 1)[1]
        receiving.send(b"."), receiving.recv(1)
        os.write(report, b"%d" % can_make(f"{a}.heirs")), signal.pause()
    def move(own):
        os.dup(own), libc.close(own), os.write(report, b"%d" % can_stranger_make(f"{a}.new")), signal.pause()
    save(a, b"o")
    (sending, receiving), (reports, report) = socket.socketpair(), os.pipe()
    heir = Program(lambda: os.open(a, os.O_RDONLY), receive)
    stranger = Program(lambda: os.open(a, os.O_RDONLY), move)
    sender = Program(lock, list)
    steps = [lambda: (heir.go(), sending.recv(1)), lambda: end(sender)]
    early = is_sent_early + does_sender_end_early
    crash(cluster, lambda: [step() for step in steps[:early]])
    [step() for step in steps[early:]], time.sleep(2), sending.send(b".")
    heirs, strangers = os.read(reports, 1) == b"1", stranger.go() or os.read(reports, 1) == b"1"
    end(heir)
    is_freed = cluster.wait(lambda: is_free(a), 60)
    return heirs or not strangers or not is_freed, f"the stranger may make a directory: {strangers}; the heir may: {heirs}; freed: {is_freed}"


def handed_over_after_a_restart(cluster, a, b, c):
    return handed_over(cluster, a, False, False)


def sent_before_a_restart(cluster, a, b, c):
    return handed_over(cluster, a, True, False)


def handed_over_before_a_restart(cluster, a, b, c):
    return handed_over(cluster, a, True, True)


@contextlib.contextmanager
def restart_with_stopped_reserves(cluster, a):
    def is_reserve(process):
        with contextlib.suppress(OSError):
            return (process / "cmdline").read_bytes() == b"larkfs\0reserve-guard\0"
    save(a, b"o")
    programs = [Program(lambda: os.open(a, os.O_RDONLY), list), Program(lambda: fcntl.flock(os.open(a, os.O_RDONLY), fcntl.LOCK_EX), list)]
    reserves = [int(it.name) for it in Path("/proc").glob("[0-9]*") if is_reserve(it)]
    assert reserves
    [os.kill(it, signal.SIGSTOP) for it in reserves], cluster.stop(0), cluster.start(0)
    assert cluster.wait(lambda: cluster.is_mounted(0) and cluster.is_ok())
    yield
    [os.kill(it, signal.SIGCONT) for it in reserves], [end(it) for it in programs]


def exchanged_with_the_opener(cluster, a, b, c):
    def open_for_a_child():
        descriptor, (hear, tell) = os.open(a, os.O_RDONLY), os.pipe()
        def lock():
            os.read(hear, 1), fcntl.flock(descriptor, fcntl.LOCK_EX), socket.send_fds(sending, [b"."], [descriptor]), signal.pause()
        in_child(lock), os.close(descriptor), os.write(tell, b".")
    def exchange(own):
        socket.send_fds(receiving, [b"."], [own])
        assert socket.recv_fds(receiving, 1, 1)[1]
        receiving.recv(1), os.close(own), receiving.send(b"."), receiving.recv(1)
        return can_make(f"{a}.new")
    save(a, b"o")
    (sending, receiving), (reports, report) = socket.socketpair(), os.pipe()
    bystander = Program(lambda: os.open(a, os.O_RDONLY), exchange)
    opener = Program(open_for_a_child, lambda _: (socket.recv_fds(sending, 1, 1), os.write(report, b"."), signal.pause()))
    receiving.recv(1, socket.MSG_PEEK), opener.go(), bystander.go(), os.read(reports, 1), sending.send(b"."), sending.recv(1)
    cluster.signal(0, signal.SIGSTOP)
    with open(b) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
    cluster.signal(0, signal.SIGCONT)
    answer = sending.send(b".") and bystander.answer(120)
    return answer != "False", f"the one that was sent the lock's descriptor may make a directory: {answer}"


def be_slow_to_look_at():
    resource.setrlimit(resource.RLIMIT_NOFILE, (4000, 4000))
    events, began = select.epoll(), time.thread_time()
    [events.register(os.eventfd(0), select.EPOLLIN) for _ in range(1000)]
    while time.thread_time() < began + 0.05:
        Path(f"/proc/self/fdinfo/{os.dup(events.fileno())}").read_bytes()
    return events


def sent_while_looks_are_slow(cluster, a, b, prepare):
    def send():
        own = [int(it.name) for it in Path("/proc/self/fd").iterdir() if os.path.realpath(it) == os.path.realpath(a)]
        return [socket.send_fds(sending, [b"."], own) for _ in range(8)]
    def make_looks_slow():
        _kept = be_slow_to_look_at()
        while True:
            in_child(lambda: can_make(f"{a}.slow.{os.getpid()}")), os.wait()
    def receive(number):
        can_make(f"{a}.{number}.before")
        assert socket.recv_fds(receiving, 1, 1)[1]
        return can_make(f"{a}.{number}.after")
    sending, receiving = socket.socketpair()
    lose_a_lock(cluster, a, b, send)
    slow, answers = in_child(make_looks_slow), []
    time.sleep(1)
    for number in range(8):
        (program := Program(prepare, lambda _: receive(number))).go(), answers.append(program.answer(120))
    os.kill(slow, signal.SIGKILL)
    return answers != ["False"] * 8, f"those that were sent the lock's descriptor may make directories: {answers}"


def sent_beside_slow_looks(cluster, a, b, c):
    return sent_while_looks_are_slow(cluster, a, b, list)


def sent_with_slow_looks(cluster, a, b, c):
    return sent_while_looks_are_slow(cluster, a, b, be_slow_to_look_at)


def forgotten_by_a_new_run(cluster, a, b, c):
    def hold(path, locking):
        return lambda: become(HOLDER) or locking(os.open(path, os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    def unlock():
        become(STRANGER)
        fcntl.flock(descriptor := os.open(f"{a}.free", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX), fcntl.flock(descriptor, fcntl.LOCK_UN)
    assert os.getppid() == 1, "this hides /run, so it needs the namespaces that lab/bugs/run gives it"
    look = lambda _: can_make(f"{a}.{os.getpid()}")
    programs = [Program(unlock, look), Program(hold(a, fcntl.flock), look), Program(hold(f"{a}.other", fcntl.lockf), look)]
    # The copy in the data directory is made in the background.
    copy, last = cluster.disk(0) / "data/locks", os.stat(f"{a}.other").st_ino
    cluster.wait(lambda: copy.exists() and f"\0{last}\n" in copy.read_text() and copy.read_text().endswith("\0"), 20)
    for _ in range(2):
        subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "run", "/run"], check=True), crash(cluster)
    answers = [it.go() or it.answer(120) for it in programs]
    is_freed = cluster.wait(lambda: is_free(a), 60)
    return answers != ["True", "False", "False"] or not is_freed, f"a former holder and two holders may make directories: {answers}; freed: {is_freed}"


main([thread, process, epoll, many_descriptors, endless_descriptors, waiter, heir_of_a_waiter, sent, exchanged, shell, shell_beside_an_heir,
      sent_after_a_restart, handed_over_after_a_restart, sent_before_a_restart, handed_over_before_a_restart,
      exchanged_with_the_opener, sent_beside_slow_looks, sent_with_slow_looks, forgotten_by_a_new_run])

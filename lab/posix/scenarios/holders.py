"""A lock on one file protects the other files that its holder changes, also through its children."""

import fcntl
import mmap
import signal
import struct
import sys

from scenario import *
from users import HOLDER, STRANGER, become, run_as

F_OFD_SETLKW = 38


def ofd(file, how):
    kind = fcntl.F_UNLCK if how == fcntl.LOCK_UN else fcntl.F_WRLCK if how == fcntl.LOCK_EX else fcntl.F_RDLCK
    fcntl.fcntl(file, F_OFD_SETLKW, struct.pack("hhqqi", kind, 0, 0, 0, 0))


FAMILIES = (fcntl.flock, fcntl.lockf, ofd)


class Shell:
    """Runs one line at a time. Its `prefix` may take a lock first."""

    def __init__(self, dir, *prefix, user=HOLDER):
        # It holds nothing on the mount but what it is told to.
        self.process = subprocess.Popen([*run_as(user), *prefix, "bash"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        assert self.does(f"d={dir}")

    def does(self, line):
        print(f"{{ {line}\n}} 2> /dev/null; echo $?", file=self.process.stdin)
        return self.process.stdout.readline() == "0\n"

    def end(self):
        self.process.communicate()


def holding_shells(dir):
    """Each holds the lock file of its own number, in a way that scripts use."""
    shells = [Shell(dir, "flock", dir / "0"), Shell(dir, "flock", "--close", dir / "1"), Shell(dir, user=STRANGER + 1)]
    assert shells[2].does("exec 9< $d/2; flock 9")
    # The process that opened and locked the file has gone, and this one has inherited it.
    shells.append(Shell(dir, "flock", dir / "3", "setsid", "--fork"))
    shells[3].process.wait()
    return shells


def restart_and_lose(dir, locks):
    """A node keeps locks through a restart, unless another machine takes them. Each is a name and a family."""
    with down(0):
        for name, family in locks:
            eventually(lambda: is_free(dir / name, family))


def assert_can_change_nothing(shell):
    for line in "/bin/echo x > $d/data", "echo x >> $d/data", "rm $d/data", "mv $d/data $d/moved", "mkdir $d/new":
        assert not shell.does(line), line


@scenario
def giving_up_a_lock_saves_the_holders_other_files(a, b, *_):
    (a / "lock").touch()
    for number, (family, how) in enumerate((it, how) for it in FAMILIES for how in (fcntl.LOCK_UN, fcntl.LOCK_SH, None)):
        with opened(a / "data", "wb") as data, opened(a / "lock") as lock, opened(b / "lock") as next:
            family(lock, fcntl.LOCK_EX)
            data.write(b"%d" % number * 1000000)
            family(lock, how) if how else lock.close()
            family(next, fcntl.LOCK_SH)
            equal((b / "data").read_bytes(), b"%d" % number * 1000000)


@scenario
def children_of_a_holder_change_nothing_once_its_lock_is_lost(a, b, *_):
    for name in "0", "1", "2", "3", "data":
        (a / name).write_text("old")
    shells, stranger = holding_shells(a), Shell(a)
    with down(0, by="pause"):
        sh("for lock in 0 1 2 3; do flock $lock true; done; echo -n fresh > data", cwd=b)
    for number, shell in enumerate(shells):
        assert_can_change_nothing(shell)
        assert not stranger.does(f"flock --nonblock $d/{number} true")
    assert stranger.does("echo own > $d/other")
    equal((b / "data").read_text(), "fresh")
    assert shells[2].does("flock --unlock 9; echo again > $d/other")
    for shell in shells:
        shell.end()
    assert stranger.does(f"for lock in 0 1 2 3; do flock --timeout {WAIT_SECONDS_MAX} $d/$lock true || exit; done")
    stranger.end()


@scenario
def children_of_a_holder_change_nothing_after_a_restart(a, b, *_):
    for name in "0", "1", "2", "3", "released", "data":
        (a / name).write_text("old")
    shells, stranger = holding_shells(a), Shell(a)
    assert stranger.does("exec 9< $d/released; flock 9; flock --unlock 9")
    for _ in range(2):
        restart_and_lose(b, [(name, "flock") for name in "0123"])
        for number, shell in enumerate(shells):
            assert_can_change_nothing(shell)
            assert not stranger.does(f"flock --nonblock $d/{number} true")
        assert stranger.does(f"exec 8< $d/released; flock --timeout {WAIT_SECONDS_MAX} 8 && touch $d/other && flock --unlock 8")
    equal((b / "data").read_text(), "old")
    for shell in shells:
        shell.end()
    assert stranger.does(f"for lock in 0 1 2 3; do flock --timeout {WAIT_SECONDS_MAX} $d/$lock true || exit; done")
    stranger.end()


@scenario
def a_mapping_keeps_its_stores_through_a_pause_or_fails(a, b, *_):
    def store(path, stored, resumed):
        become(STRANGER if path.name == "alone" else HOLDER)
        with opened(path) as file, mmap.mmap(file.fileno(), 3) as mapping:
            fcntl.lockf(file, fcntl.LOCK_SH)
            mapping[:] = b"new"
            stored.set()
            resumed.wait()
            # A read waits until it is known whether the lock is lost.
            with contextlib.suppress(OSError):
                file.read()
            eventually(lambda: mapping[:] != b"new" or path.name == "alone")
            equal(mapping[:], b"new")

    holders, resumed = [], Event()
    for name in "alone", "contested":
        (a / name).write_text("old")
        holders.append(start(store, a / name, stored := Event(), resumed))
        assert stored.wait(WAIT_SECONDS_MAX)
    with down(0, by="pause"), opened(b / "contested") as rival:
        fcntl.lockf(rival, fcntl.LOCK_EX)
    resumed.set()
    for holder in holders:
        holder.join()
    equal([holder.exitcode for holder in holders], [0, -signal.SIGBUS])
    equal([(b / name).read_text() for name in ("alone", "contested")], ["new", "old"])


class Program:
    """Runs Python one line at a time. `lock(file)` takes an exclusive lock of the given family."""

    LOOP = """
import ctypes, fcntl, mmap, os, struct, sys, threading
lock = {
    "flock": lambda file: fcntl.flock(file, fcntl.LOCK_EX),
    "lockf": lambda file: fcntl.lockf(file, fcntl.LOCK_EX),
    "ofd": lambda file: fcntl.fcntl(file, 38, struct.pack("hhqqi", fcntl.F_WRLCK, 0, 0, 0, 0)),
}[sys.argv[1]]
path = sys.argv[2]
def serve():
    while line := sys.stdin.readline():
        try:
            exec(line, globals())
            print("done", flush=True)
        except OSError:
            print("failed", flush=True)
    os._exit(0)
serve()
"""

    def __init__(self, family, path, *lines):
        words = [sys.executable, "-c", self.LOOP, family, path]
        self.process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        assert all(map(self.does, lines))

    def does(self, line):
        print(line, file=self.process.stdin)
        return self.process.stdout.readline() == "done\n"

    def end(self):
        self.process.communicate()


OPEN, LOCK = "file = os.open(path, os.O_RDWR)", "lock(file)"
NAMES = "flock", "lockf", "ofd"


def is_free(path, family):
    with opened(path) as file, contextlib.suppress(BlockingIOError):
        (fcntl.flock if family == "flock" else fcntl.lockf)(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    return False


@scenario
def a_bystander_keeps_no_lock_from_before_a_restart(a, b, *_):
    holders, bystanders = [], []
    for family in NAMES:
        (a / family).touch()
        bystanders.append(Program(family, a / family, OPEN, "os.fork() and os._exit(os.wait()[1])"))
        holders.append(Program(family, a / family, OPEN))
        bystanders.append(Program(family, a / family, OPEN))
        bystanders.append(Program(family, a / family, "(it := threading.Thread(target=os.open, args=(path, os.O_RDONLY))).start(); it.join()"))
        assert holders[-1].does(LOCK)
        bystanders.append(Program(family, a / family, OPEN, OPEN))
    for _ in range(2):
        restart_and_lose(b, zip(NAMES, NAMES))
        equal([is_free(a / family, family) for family in NAMES], [False] * 3)
    for holder in holders:
        holder.end()
    eventually(lambda: all(is_free(a / family, family) for family in NAMES))
    for bystander in bystanders:
        assert bystander.does("open(path, 'w').write('new')")
        bystander.end()


@scenario
def holders_that_are_hard_to_find_change_nothing_after_a_restart(a, b, *_):
    orphan = "os.fork() and os._exit(0)"
    ways = [
        # The first thread has ended, and /proc/PID/fd is empty.
        ("lockf", OPEN, LOCK, "threading.Thread(target=serve).start(); print('done', flush=True); ctypes.CDLL(None).pthread_exit(0)"),
        # Only a mapping keeps the file open.
        ("flock", OPEN, LOCK, "assert ctypes.CDLL(None).mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, file, ctypes.c_long(0)) != -1", "os.close(file)"),
        # An orphan has inherited the lock, and has opened the file for itself too.
        ("flock", OPEN, LOCK, orphan, OPEN),
        ("ofd", OPEN, LOCK, orphan, OPEN),
        # The same, before the lock was taken.
        ("flock", OPEN, "held, parent, (hear, tell) = file, os.getpid(), os.pipe()", "os.fork() and (os.read(hear, 1), lock(held), os._exit(0))",
         OPEN, "os.write(tell, b'.')", "while os.getppid() == parent: os.sched_yield()"),
        # The holder had the file open before.
        ("flock", OPEN, OPEN, LOCK),
    ]
    holders = []
    for number, (family, *lines) in enumerate(ways):
        (a / str(number)).write_text("old")
        holders.append(Program(family, a / str(number), *lines))
    restart_and_lose(b, [(str(number), way[0]) for number, way in enumerate(ways)])
    equal([is_free(a / str(number), way[0]) for number, way in enumerate(ways)], [False] * len(ways))
    equal([holder.does("os.mkdir(path + '.new')") for holder in holders], [False] * len(ways))
    for holder in holders:
        holder.end()
    eventually(lambda: all(is_free(a / str(number), way[0]) for number, way in enumerate(ways)))


@scenario
def a_lost_lock_stops_the_parent_whose_child_has_locked_its_descriptor(a, b, *_):
    parents = []
    for family in "flock", "ofd":
        (a / family).touch()
        in_child = "(locked, tell), (ended, end) = os.pipe(), os.pipe(); os.fork() or (lock(file), os.close(end), os.write(tell, b'.'), os.read(ended, 1), os._exit(0))"
        parents.append(Program(family, a / family, OPEN, in_child, "os.read(locked, 1)"))
    with down(0, by="pause"):
        eventually(lambda: is_free(b / "flock", "flock") and is_free(b / "ofd", "ofd"))
    equal([parent.does("os.mkdir(path + '.new')") for parent in parents], [False, False])
    for parent in parents:
        parent.end()


@scenario
def a_store_under_a_lost_lock_fails_although_it_changes_no_byte(a, b, *_):
    for name in "lock", "counter":
        (a / name).write_bytes(b"\0")
    lines = "file = os.open(path, os.O_RDONLY)", LOCK, f"counter = os.open('{a}/counter', os.O_RDWR); count = os.pread(counter, 1, 0)[0]"
    holder = Program("flock", a / "lock", *lines, "pages = mmap.mmap(counter, 1)")
    with down(0, by="pause"):
        sh("flock lock sh -c \"printf '\\\\001' 1<> counter\"", cwd=b)
    equal((b / "counter").read_bytes(), b"\1")
    # This read waits until it is known that the lock is lost.
    (a / "lock").read_bytes()
    assert not holder.does("pages[0] = count + 1; pages.flush(); os.fsync(counter); os.close(file)")
    holder.end()


main()

"""Whole programs run on two nodes, which are paused, cut off and killed in turn. A third node is the witness.

A call may fail on a node that has been struck. But whatever a program was told is done must be so, and whatever it was
refused must not. No rule depends on how long anything takes.
"""

import collections
import fcntl
import json
import mmap
import random
import resource
import signal
import tempfile
import threading

import users
from scenario import *

CELL_BYTES = 20_000
SHEET_BYTES = 1 << 16
OWNER, INTRUDER = 20_000, 20_001

notes = tempfile.TemporaryFile(buffering=0)
fcntl.fcntl(notes, fcntl.F_SETFL, os.O_APPEND)
# These are shared with every child. A node's count of deaths is odd while it is down.
deaths, turns, cells_tried, is_over = (memoryview(mmap.mmap(-1, 64)).cast("q") for _ in range(4))
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def note(role, *facts):
    notes.write(json.dumps([role, *facts]).encode() + b"\n")


def noted():
    by_role = collections.defaultdict(list)
    for line in os.pread(notes.fileno(), 1 << 26, 0).split(b"\n")[:-1]:
        role, *facts = json.loads(line)
        by_role[role].append(facts)
    return by_role


def launch(function, *arguments):
    """The job closes nothing before it exits."""
    if job := os.fork():
        return job
    status = 0
    try:
        random.seed()
        function(*arguments)
    except OSError:
        status = 1
    except BaseException:
        note("broken", traceback.format_exc())
        status = 1
    os._exit(status)


def succeeds(function, *arguments):
    return os.waitpid(launch(function, *arguments), 0)[1] == 0


def linger():
    """So that faults find the jobs between any two of their calls."""
    time.sleep(random.uniform(0, 0.1))


def saved(path):
    try:
        return path.read_bytes()
    except OSError as error:
        raise AssertionError("the witness has had no fault") from error


def render(role, node, dir, witness, style):
    """A frame is whole once its program has exited, or another descriptor has been synced."""
    name, frame, before = f"{style}{node}-{time.time_ns()}", random.randbytes(random.choice([300, 100_000])), deaths[node]

    def check():
        assert saved(witness / name) == frame, f"{role} is not whole"
        note(role)

    def job():
        users.become(users.STRANGER)
        for _ in range(3 if style == "threads" else 0):
            threading.Thread(target=signal.pause).start()
        file = os.open(dir / name, os.O_WRONLY | os.O_CREAT)
        linger()
        equal(os.write(file, frame), len(frame))
        linger()
        if style == "fsync":
            os.fsync(os.open(dir / name, os.O_RDONLY))
            check()

    # An exit has no way to say that its node has died.
    if succeeds(job) and style != "fsync" and before % 2 == 0 and deaths[node] == before:
        check()
    (witness / name).unlink(missing_ok=True)


def count(role, dir, style):
    """Adds one to a file, under a lock on another. Only an unlock that succeeds confirms that."""
    users.become(users.HOLDER)
    take, lock = fcntl.flock if style == "child" else fcntl.lockf, os.open(dir / f"{style}.lock", os.O_RDWR)
    take(lock, fcntl.LOCK_EX)
    number = int((dir / style).read_bytes())
    write = lambda: os.write(os.open(dir / style, os.O_WRONLY), b"%9d" % (number + 1))
    linger()
    if not (succeeds(write) if style == "child" else write()):
        return
    linger()
    if style == "killed" and random.random() < 0.5:
        os.kill(os.getpid(), signal.SIGKILL)
    take(lock, fcntl.LOCK_UN)
    note(role, number)


def mark(role, place, dir, witness, style):
    """Four programs take every fourth byte of the same pages."""
    file = os.open(dir / "sheet", os.O_RDWR)
    pages = mmap.mmap(file, SHEET_BYTES) if style == "store" else None
    while not is_over[0]:
        turns[place] += 1
        at = (4 * turns[place] + place) % SHEET_BYTES
        if pages:
            pages[at] = 1
        else:
            os.pwrite(file, b"\1", at)
        linger()
        pages.flush() if pages and at % 8 < 4 else os.fsync(file)
        assert saved(witness / "sheet")[at], f"{role} is not saved"
        note(role, at)


def become(user):
    os.setgroups([])
    os.setgid(user)
    os.setuid(user)


def claim(role, dir, user):
    """Two users race for each name in a sticky directory. Whoever gets it keeps it."""
    become(user)
    if user == INTRUDER:
        (dir / "draft").touch()
    # The clock only makes both try the same name at about the same moment.
    turn = int(time.monotonic() * 20) + 1
    time.sleep(max(0, turn / 20 - time.monotonic()) + random.uniform(0, 0.002))
    try:
        (dir / "draft").rename(dir / str(turn)) if user == INTRUDER else os.open(dir / str(turn), os.O_CREAT | os.O_EXCL)
        note("claims", dir.name, turn, user)
    except (FileExistsError, PermissionError):
        pass
    note(role)


def lend(role, path):
    """No `chmod` of a former owner lands on a file that root has taken back."""
    os.chown(path, OWNER, OWNER)
    linger()
    os.chown(path, 0, 0)
    os.chmod(path, 0o600)
    linger()
    equal(path.stat().st_mode & 0o777, 0o600)
    note(role)


def borrow(role, path):
    become(OWNER)
    while not is_over[0]:
        with contextlib.suppress(PermissionError):
            os.chmod(path, 0o666)
            note(role)
        time.sleep(0.005)


def insist(role, node, dir):
    """Makes synchronous writes, each to a cell of its own, through a descriptor that stays open."""
    file = os.open(dir / f"cells{node}", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    while not is_over[0]:
        turn = cells_tried[node] = cells_tried[node] + 1
        try:
            count = os.pwrite(file, b"\1" * CELL_BYTES, turn * CELL_BYTES)
            # As on a local disk, the room may end after the first page, which Linux sends by itself.
            assert count == CELL_BYTES or count == -turn * CELL_BYTES % mmap.PAGESIZE, count
            note(f"written {node}", turn) if count == CELL_BYTES else note(f"refused {node}", turn, count)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            note(f"refused {node}", turn, 0)
        note(role)
        linger()
    os.fsync(file)


class Crew:
    """Runs each role's job again and again."""

    def __init__(self):
        self.workers, self.idle = {}, []
        notes.truncate(0)
        is_over[0] = 0

    def add(self, role, function, *arguments):
        def work():
            while not is_over[0]:
                succeeds(function, role, *arguments) or time.sleep(0.1)

        self.workers[role] = start(work)

    def await_progress(self, *roles):
        before = noted()

        def has_progressed():
            time.sleep(0.1)
            now = noted()
            assert not now["broken"], "\n".join(words for words, in now["broken"][:3])
            self.idle = [role for role in roles or self.workers if len(now[role]) < len(before[role]) + 2]
            return not self.idle

        eventually(has_progressed)

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        is_over[0] = 1
        if failure:
            for worker in self.workers.values():
                worker.kill()
            print(f"these roles had made no progress: {self.idle}", flush=True)
        else:
            finish(*self.workers.values())
            assert not noted()["broken"], noted()["broken"][0][0]


HARMS = {
    "unlink": lambda path, file: os.unlink(path),
    "rename": lambda path, file: os.rename(path, f"{path}.moved"),
    "truncate": lambda path, file: os.ftruncate(file, 1),
    "write": lambda path, file: os.write(file, b"stale"),
    "fsync": lambda path, file: (os.write(file, b"stale"), os.fsync(file)),
    "unsaved": lambda path, file: None,
}
MENDS = {"pause": "resume", "cut": "heal"}


@contextlib.contextmanager
def struck(node, by, dir, witness):
    """The body runs once the node has lost its lease. Programs there are killed in their calls before that."""
    names = {f"{harm}{time.time_ns()}": harm for harm in HARMS}
    (ready, tell), (go, release) = os.pipe(), os.pipe()

    def doomed(name):
        try:
            file = os.open(dir / name, os.O_WRONLY)
            names[name] == "unsaved" and os.write(file, b"stale")
        finally:
            os.write(tell, b".")
        os.read(go, 1)
        HARMS[names[name]](dir / name, file)
        signal.pause()

    def hold():
        users.become(users.HOLDER)
        try:
            fcntl.flock(os.open(dir / f"lease{node}", os.O_CREAT), fcntl.LOCK_EX)
        finally:
            os.write(tell, b".")
        signal.pause()

    for name in names:
        (witness / name).write_bytes(b"first try")
    jobs = [launch(hold), *(launch(doomed, name) for name in names)]
    for _ in jobs:
        os.read(ready, 1)
    deaths[node] += by not in MENDS
    fault(by, node)
    try:
        os.write(release, bytes(len(names)))
        time.sleep(0.3)
        for job in jobs:
            os.kill(job, signal.SIGKILL)
        with open(witness / f"lease{node}") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
        yield names
        time.sleep(1)
    finally:
        fault(MENDS.get(by, "restart"), node)
        deaths[node] += by not in MENDS
        for job in jobs:
            os.kill(job, signal.SIGKILL)
            os.waitpid(job, 0)
        for end in ready, tell, go, release:
            os.close(end)


@scenario
def programs_are_told_the_truth_through_pauses_cuts_and_kills(a, b, c, *_):
    counters, rerun = ("holder", "child", "killed"), []
    for style in counters:
        (a / style).write_bytes(b"%9d" % 0)
        (a / f"{style}.lock").touch()
    (a / "sheet").write_bytes(bytes(SHEET_BYTES))
    for node in 0, 1:
        (a / f"sticky{node}").mkdir()
        (a / f"sticky{node}").chmod(0o1777)
        (a / f"lent{node}").touch()
    with Crew() as crew:
        for node, dir in enumerate([a, b]):
            for style in "exit", "threads", "fsync":
                crew.add(f"frame by {style} on {node}", render, node, dir, c, style)
            for style in counters:
                crew.add(f"count by {style} on {node}", count, dir, style)
            for place, style in enumerate(["store", "write"], 2 * node):
                crew.add(f"{style} on {node}", mark, place, dir, c, style)
            crew.add(f"owner on {node}", claim, dir / f"sticky{node}", OWNER)
            crew.add(f"intruder on {node}", claim, dir / f"sticky{1 - node}", INTRUDER)
            crew.add(f"lender on {node}", lend, dir / f"lent{node}")
            crew.add(f"borrower on {node}", borrow, dir / f"lent{1 - node}")
        for by, node in ("pause", 0), ("cut", 1), ("kill", 0), ("pause", 1), ("cut", 0), ("kill-with-guard", 1):
            crew.await_progress()
            with struck(node, by, (a, b)[node], c) as names:
                for name in names:
                    (c / name).write_bytes(b"second try")
                rerun += names
            fault("await-health", 0)
        crew.await_progress()

    record, sheet = noted(), saved(c / "sheet")
    equal([name for name in rerun if not (c / name).exists() or saved(c / name) != b"second try"], [])
    for style in counters:
        numbers = [number for node in (0, 1) for number, in record[f"count by {style} on {node}"]]
        twice = [number for number, times in collections.Counter(numbers).items() if times > 1]
        assert not twice and int(saved(c / style)) > max(numbers), f"counts by {style} were lost: {twice}"
    for role in (f"{style} on {node}" for style in ("store", "write") for node in (0, 1)):
        assert all(sheet[at] for at, in record[role]), f"a {role} was undone"
    equal([claim for claim in record["claims"] if (c / claim[0] / str(claim[1])).stat().st_uid != claim[2]], [])


@scenario
def a_refused_write_never_lands_although_its_node_is_paused_or_cut_off(a, b, c, *_):
    def fill(size):
        with opened(c / "ballast" / str(time.time_ns()), "wb") as file:
            file.write(bytes(size))
            os.fsync(file.fileno())

    (c / "ballast").mkdir()
    with Crew() as crew:
        for node, dir in enumerate([a, b]):
            crew.add(f"writer on {node}", insist, node, dir)
        for by, node in ("pause", 0), ("cut", 1):
            # The last of the room must not be left to the writers, who would take long to use it up on a busy host.
            for size in 16 << 20, 1 << 20, 100_000:
                while succeeds(fill, size):
                    pass
            crew.await_progress("refused 0", "refused 1")
            fault(by, node)
            time.sleep(4)
            fault(MENDS[by], node)
            crew.await_progress()
        for ballast in (c / "ballast").iterdir():
            ballast.unlink()
        crew.await_progress("written 0", "written 1")

    for node in 0, 1:
        cells, record = saved(c / f"cells{node}"), noted()
        ones = lambda turn: cells.count(1, turn * CELL_BYTES, (turn + 1) * CELL_BYTES)
        equal([turn for turn, in record[f"written {node}"] if ones(turn) != CELL_BYTES], [])
        equal([turn for turn, count in record[f"refused {node}"] if ones(turn) != count], [])


main()

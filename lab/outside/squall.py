#!/usr/bin/env python3
"""Whole programs rather than single calls, and an operator's faults. squall_check.py judges the record.

A *job* is a child process of a worker. It may exit without closing, have threads, hold a lock, be killed, or outlive its node.

    squall.py --dir D --schedule mix --roles jobs,ledger,database,canvas,doomed,refused,appends,users,neighbours --out OUT
"""
import contextlib, ctypes, errno, fcntl, itertools, json, mmap, os, shutil, signal, sqlite3, stat, struct, subprocess, sys, threading, time, traceback

sys.dont_write_bytecode = True
import gale, storm
from gale import Gale, Gust, pattern, raw
from storm import BIG, LIBC, WARNING, Worker, cell, now
from squall_check import report

LAST_JOB = 31  # a place on the board, beside gale.py's kinds
LEDGERS = 4  # and one more for each node, which nobody else locks
CANVAS = 1500  # pages
KEPT = 70_000  # bytes in a file that a killed job had aimed at
IO_SETUP, IO_DESTROY, IO_GETEVENTS, IO_SUBMIT = (206, 207, 208, 209) if os.uname().machine == "x86_64" else (0, 1, 4, 2)
SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, 2
LIBC.syscall.restype = ctypes.c_long


def aio_write(fd, data, at, context=ctypes.c_ulong()):
    """One write through Linux's AIO. A context does not survive a fork, so a worker that forks must not call this itself."""
    if not context.value:
        raw(LIBC.syscall(IO_SETUP, 1, ctypes.byref(context)))
    buffer, event = ctypes.create_string_buffer(data, len(data)), ctypes.create_string_buffer(32)
    block = ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", 0, 0, 0, 1, 0, fd, ctypes.addressof(buffer), len(data), at, 0, 0, 0))
    raw(LIBC.syscall(IO_SUBMIT, context, ctypes.c_long(1), ctypes.byref(ctypes.c_void_p(ctypes.addressof(block)))))
    while LIBC.syscall(IO_GETEVENTS, context, ctypes.c_long(1), ctypes.c_long(1), event, None) != 1:
        pass
    if (result := struct.unpack("QQqq", event.raw)[2]) != len(data):
        raise OSError(-result if result < 0 else errno.ENOSPC, "AIO")


def frame(tag):
    return pattern(tag, 0, 0, [300, 20_000, 300_000, 2_000_000][tag % 4] + tag % 1000)


def describe(data, wanted):
    return {"bytes": len(data), "of": len(wanted), "zeroes": data.count(0), "start": repr(data[:24])}


class Program(Gust):
    def __init__(self, cluster, node, *more):
        super().__init__(cluster, node, *more)
        self.roots = [cluster.root(i) for i in cluster.nodes]

    def fork(self, function, *args):
        """The job exits with 0 or an error's number, and closes nothing first."""
        if pid := os.fork():
            self.rng.random()
            return pid
        try:
            function(*args)
            os._exit(0)
        except OSError as error:
            os._exit(error.errno or 255)
        except BaseException:
            traceback.print_exc()
        os._exit(255)

    def job(self, function, *args):
        def waitpid():
            return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        pid = self.fork(function, *args)
        if (code := waitpid()) < 0 or code == 255:
            self.log({"op": "error", "role": self.role, "call": "job", "err": signal.Signals(-code).name if code < 0 else "exception", "t0": now(), "t1": now()})
        if code:
            raise OSError(code if 0 < code < 255 else errno.EIO, "the job failed")

    def exact(self, rule, right, t0, got, **more):
        """A look for which only one answer is right."""
        self.log({"op": "exact", "rule": rule, "right": bool(right), "t0": t0, "t1": now(), **({} if right else {"got": got} | more)})

    def peek(self, name, at=0, size=4 << 20):
        """Reads through any node's mount, or returns None. That node may be under a fault, so neither errors nor waits are recorded."""
        with contextlib.suppress(OSError), open(f"{self.rng.choice(self.roots)}/{name}", "rb", buffering=0) as file:
            return os.pread(file.fileno(), size, at)

    def whole(self, name):
        fd = self.open(name, expect=[errno.ENOENT])
        data = b"".join(iter(lambda: self.call(os.read, fd, 1 << 20), b""))
        self.close(fd)
        return data

    def put(self, name, data, flags=os.O_CREAT | os.O_TRUNC):
        self.write(fd := self.open(name, os.O_WRONLY | flags), data)
        self.close(fd)

    # Jobs that make a file, and end in every way but close.
    def produce(self, name, data, style):
        fd = self.open(name, os.O_CREAT | os.O_EXCL | os.O_RDWR)
        if "threads" in style:
            for _ in range(3):
                threading.Thread(target=time.sleep, args=[999], daemon=True).start()
        if "mapping" in style:
            self.call(os.ftruncate, fd, len(data))
            self.pages = self.call(mmap.mmap, fd, len(data))
            self.pages[:] = data
        else:
            step = self.rng.choice([8192, 65536, 1 << 20])
            for at in range(0, len(data), step):
                self.call(aio_write, fd, data[at:at + step], at) if "AIO" in style else self.write(fd, data[at:at + step])
        if "other descriptor" in style:
            self.call(os.fsync, self.open(name))

    def jobs(self, scene, pause):
        rng, folder = self.rng, self.open("jobs")
        made, full = [], self.args.schedule == "overfill"
        while True:
            tag, style = next(self.serial), rng.choice(["exit", "exit with threads", "mapping", "mapping with threads", "AIO", "other descriptor"])
            if rng.random() < 0.4:  # program > draft && mv draft scene
                cells, draft = rng.randint(1, 24), f"drafts{self.node % storm.DIRS}/{tag}"
                self.job(self.produce, draft, b"".join(cell("scene", i, tag, BIG) for i in range(cells)), style)
                self.board.saving[self.node] = now()
                self.call(os.fstatvfs, folder)  # an exit cannot say that the node has died
                with self.op("publish", True, scene=scene, tag=tag, cells=cells, style=style):
                    self.call(os.rename, self.path(draft), self.path(f"scenes/{scene}"))
            else:
                with self.op("job", True, tag=tag, style=style):
                    self.job(self.produce, f"jobs/{tag}", frame(tag), style)
                    if full:  # nor that there was no room: program > frame && sync frame
                        self.call(os.fsync, fd := self.open(f"jobs/{tag}"))
                        self.close(fd)
                    self.call(os.fstatvfs, folder)
                self.board.live[self.node * 32 + LAST_JOB] = tag
                made.append(tag)
                if len(made) > 4:
                    with self.op("job removed", True, tag=made[0]):
                        self.call(os.unlink, self.path(f"jobs/{made.pop(0)}"))
            yield pause

    def look_at_frame(self, tag):
        with self.op("frame", tag=tag) as record:
            try:
                data = self.whole(f"jobs/{tag}")
                record |= {"right": True} if data == frame(tag) else {"right": False, "got": describe(data, frame(tag))}
            except FileNotFoundError:
                record |= {"right": False, "got": "ENOENT"}

    def watch_jobs(self, writer):
        """Reads each frame within moments of its job's end."""
        last = 0
        while True:
            if last != (last := self.board.live[writer * 32 + LAST_JOB]):
                self.look_at_frame(last)
            time.sleep(0.003)
            yield 0

    # A counter in one file, under a lock on another. storm_check.py judges these increments with the rest.
    def increment(self, ledger, style, shared):
        name, epoch = f"ledger/{ledger}", self.board.epoch[self.node]
        lock, guard = fcntl.flock if ledger % 2 else fcntl.lockf, self.open(f"{name}.lock", os.O_RDWR)
        self.call(lock, guard, fcntl.LOCK_EX)
        record, fd = {"op": "count", "t0": now(), "counter": 10 + ledger, "add": 1, "style": style}, self.open(name, os.O_RDWR)
        record["read"] = int(self.call(os.pread, fd, 16, 0))
        self.log(record)
        shared[0], shared[1], new = record["t0"], record["read"], b"%16d" % (record["read"] + 1)

        def outlast_fault():
            if now() - self.board.warned[self.node] < WARNING:
                time.sleep(4.5)
                deadline = now() + 25
                while not os.path.exists(self.root) and now() < deadline:
                    time.sleep(0.1)

        outlast_fault() if (early := self.rng.random() < 0.6) else None
        if epoch != self.board.epoch[self.node] or self.rng.random() < 0.3:
            fd = self.open(name, os.O_RDWR)
        if style == "mapping":
            self.pages = self.call(mmap.mmap, fd, 16)
            self.pages[:] = new
        elif style == "child writes":
            self.job(lambda: self.put(name, new, 0))
        elif style == "thread writes":
            errors = []
            threading.excepthook = lambda it: errors.append(it.exc_value)
            (thread := threading.Thread(target=self.write, args=[fd, new, 0])).start()
            thread.join()
            if errors:
                raise errors[0]
        elif style == "rename":
            self.put(draft := f"ledger/new{self.number}", new)
            self.call(os.rename, self.path(draft), self.path(name))
        else:
            self.write(fd, new, 0)
        None if early else outlast_fault()
        if style == "idle child":
            subprocess.run(["true"])
        if style == "killed":
            os.kill(os.getpid(), signal.SIGKILL)
        if style != "exit":
            self.call(lock, guard, fcntl.LOCK_UN)

    def ledger(self, pause):
        self.role, shared, folder = "count", memoryview(mmap.mmap(-1, 16)).cast("d"), self.open("ledger")
        while True:
            ledger, shared[0] = self.rng.choice([*range(LEDGERS), LEDGERS + self.node]), 0
            # The fsync after an exit must reach the file that the job wrote, so that one is never replaced.
            style = self.rng.choice(["unlock", "rename" if ledger in (2, 3) else "exit", "mapping", "child writes", "thread writes", "idle child", "killed"])
            if style == "killed":
                os.waitpid(self.fork(self.increment, ledger, style, shared), 0)
            else:
                self.job(self.increment, ledger, style, shared)
                if style == "exit":  # an exit cannot say that the lock was lost, so ask
                    self.call(os.fsync, fd := self.open(f"ledger/{ledger}"))
                    self.close(fd)
                    self.call(os.fstatvfs, folder)
                self.log({"op": "count", "t0": shared[0], "t1": now(), "counter": 10 + ledger, "add": 1, "style": style, "read": int(shared[1])})
            yield pause

    # The same counter in SQLite, with a row for each count.
    def transact(self, add):
        try:
            with contextlib.closing(sqlite3.connect(self.path("ledger/db"), timeout=30, isolation_level=None)) as db:
                db.execute(f"pragma journal_mode = {self.rng.choice(['delete', 'truncate', 'persist'])}")
                db.execute("begin immediate")
                with self.op("count", True, counter=9, add=add, style="SQLite") as record:
                    record["err"], t0 = "UNKNOWN", now()
                    (record["read"],), (rows,) = db.execute("select n from counter").fetchone(), db.execute("select count(*) from counts").fetchone()
                    sound = db.execute("pragma integrity_check").fetchone()[0] if not add else "ok"
                    self.exact("a database", rows == record["read"] and sound == "ok", t0, [rows, record["read"], sound])
                    if add:
                        db.execute("update counter set n = n + 1")
                        db.execute("insert into counts values (?, randomblob(900))", [record["read"]])
                        self.lie_in_wait()
                    db.execute("commit")
                    del record["err"]
        except sqlite3.Error as error:
            if not any(words in str(error) for words in ("locked", "I/O", "unable to open", "readonly", "full")):
                self.exact("a database", False, now(), str(error))
            raise OSError(errno.EIO, str(error))

    def database(self, pause):
        while True:
            self.job(self.transact, 1)
            yield pause

    # A large mapping, with a store to every page, while the next node writes to other bytes of those pages.
    def paint(self, name):
        LIBC.prctl(1, signal.SIGKILL)  # it ends with its worker, or the next one would paint beside it
        pages = self.call(mmap.mmap, fd := self.open(name, os.O_RDWR), CANVAS * 4096)
        while not self.board.stop[0]:
            mine = self.rng.randbytes(8)
            for page in range(CANVAS):
                pages[page * 4096:page * 4096 + 8] = mine
            for _ in range(self.rng.randint(1, 40)):
                time.sleep(0.1), self.lie_in_wait()
            t0, found = now(), {pages[page * 4096:page * 4096 + 8] for page in range(CANVAS)}
            self.exact("unsaved stores to a large mapping", found == {mine}, t0, repr(found))
            self.call(pages.flush) if self.rng.random() < 0.5 else self.call(os.fsync, fd)
            t0, data = now(), self.peek(name, 0, CANVAS * 4096)
            if data is not None:
                found = {data[page * 4096:page * 4096 + 8] for page in range(CANVAS)}
                self.exact("saved stores to a large mapping", found == {mine}, t0, repr(found))

    def painter(self):
        self.job(self.paint, f"ledger/canvas{self.node}")

    def scribbler(self, painter, pause):
        fd, written = self.open(name := f"ledger/canvas{painter}", os.O_WRONLY), {}
        while True:
            at, mine = self.rng.randrange(CANVAS) * 4096 + 8, self.rng.randbytes(8)
            written.pop(at, None)
            self.write(fd, mine, at)
            self.call(os.fsync, fd)
            written[at] = mine
            yield pause
            for at in list(written)[-6:]:
                t0, found = now(), self.peek(name, at, 8)
                if found is not None:
                    self.exact("a write beside a large mapping's stores", found == written[at], t0, repr(found))

    # Jobs on another node are killed, often while it is away. Their files are then saved afresh here, and must stay so to the end.
    def harm(self, path, how, start, go):
        os.close(go)
        fd = os.open(path, os.O_RDWR)
        if not os.read(start, 1):
            return
        {"unlink": lambda: os.unlink(path), "O_TRUNC": lambda: os.open(path, os.O_WRONLY | os.O_TRUNC), "ftruncate": lambda: os.ftruncate(fd, 5),
         "write": lambda: os.write(fd, b"x" * 9000), "fsync": lambda: (os.write(fd, b"x" * 9000), os.fsync(fd)), "punch": lambda: storm.punch(fd, 0, 8192),
         "rename": lambda: os.rename(path, f"{path}.moved"), "chmod": lambda: os.fchmod(fd, 0), "append": lambda: os.pwritev(fd, [b"x" * 99], 0, os.RWF_APPEND),
         "AIO": lambda: aio_write(fd, b"x" * 9000, 0), "store": lambda: (pages := mmap.mmap(fd, 8192), pages.write(b"x" * 5000), time.sleep(5))}[how]()
        time.sleep(5)

    def doomed(self, victim):
        rng, hows = self.rng, "unlink O_TRUNC ftruncate write fsync punch rename chmod append AIO store".split()
        is_warned = lambda: now() - self.board.warned[victim] < WARNING
        while True:
            tags, (start, go) = {next(self.serial): how for how in hows}, os.pipe()
            self.fds |= {start, go}
            for tag in tags:
                self.put(f"kept/{tag}", b"o" * KEPT)
            pids = {tag: self.fork(self.harm, f"{self.roots[victim]}/kept/{tag}", how, start, go) for tag, how in tags.items()}
            deadline = now() + rng.uniform(10, 40)
            while now() < deadline and not is_warned() and not self.board.stop[0]:
                time.sleep(0.02)
            time.sleep(max(0, self.board.warned[victim] + WARNING + rng.choice([-0.02, 0, 0.1, 1]) - now()))
            os.write(go, bytes(len(pids)))
            time.sleep(rng.choice([0.002, 0.1, 1]))
            killed = now()
            for pid in pids.values():
                os.kill(pid, signal.SIGKILL)
            time.sleep(3)
            ended = {tag: bool(os.waitpid(pid, os.WNOHANG)[0]) for tag, pid in pids.items()}
            for tag, how in tags.items():
                with self.op("kept", tag=tag, how=how, victim=victim, killed=killed, ended=ended[tag]):
                    self.put(f"kept/{tag}", pattern(tag, 0, 0, KEPT))
                    self.call(os.chmod, self.path(f"kept/{tag}"), 0o640)
            self.close(start), self.close(go)
            yield 0

    # Calls that save before they return. One that is refused must leave no trace, now or later.
    def refused(self, pause):
        rng, name, size = self.rng, f"refused/{next(self.serial)}", 300_000
        self.put(name, state := pattern(self.number, 0, 0, size))
        fd, viewer, refusals = self.open(name, os.O_RDWR | os.O_DSYNC), self.open(name), []
        for turn in itertools.count(1):
            at, length, how = rng.randrange(100_000), rng.choice([100, 5000, 150_000]), rng.choice(["write", "write", "AIO", "punch"])
            data = bytes(length) if how == "punch" else pattern(self.number, turn, 0, length)
            try:
                self.call(storm.punch, fd, at, length) if how == "punch" else self.call(aio_write, fd, data, at) if how == "AIO" else self.write(fd, data, at)
                state = state[:at] + data + state[at + length:]
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                refusals.append(how)
            yield pause
            t0, found = now(), self.peek(name)
            if found is not None:
                self.exact("a file with refused calls" if refusals else "a file of synchronous calls", found == state, t0, describe(found, state), refused=refusals[-3:])
                state = found if len(found) == size else state

    # Appends of other kinds, to storm.py's logs.
    def appends(self, pause):
        rng, log = self.rng, self.node % storm.LOGS
        while True:
            tag, how = next(self.serial), rng.choice(["O_DSYNC", "RWF_APPEND", "AIO", "other descriptor"])
            data = cell("log", log, tag, rng.randint(storm.HEAD, storm.CALL if rng.random() < 0.01 else 9000))
            fd = self.open(f"logs/{log}", rng.choice([os.O_WRONLY, os.O_RDWR]) | {"O_DSYNC": os.O_APPEND | os.O_DSYNC, "RWF_APPEND": 0}.get(how, os.O_APPEND))
            with self.op("append", True, log=log, tag=tag, how=how):
                self.call(aio_write, fd, data, 0) if how == "AIO" else self.call(os.pwritev, fd, [data], 0, os.RWF_APPEND) if how == "RWF_APPEND" else self.write(fd, data)
            with self.op("appended", log=log, tags=[tag]):
                if how != "O_DSYNC":
                    self.call(os.fsync, self.open(f"logs/{log}") if how == "other descriptor" else fd)
            for fd in list(self.fds):
                self.close(fd)
            yield pause

    # Users who race. In a sticky directory nobody may replace another's file, and a former owner's chmod must not land on root's.
    def become(self, user):
        if not os.getuid():
            os.setgroups([]), os.setgid(user), os.setuid(user)

    def squatter(self, place, pause):
        self.become(20_000 + self.node)
        name = f"sticky/{place}"
        while True:
            mine = b"%d" % next(self.serial)
            with contextlib.suppress(FileExistsError, PermissionError):
                self.write(fd := self.open(name, os.O_CREAT | os.O_EXCL | os.O_WRONLY, [errno.EEXIST]), mine)
                self.close(fd)
                yield pause
                t0, found = now(), "ENOENT"
                with contextlib.suppress(FileNotFoundError):
                    found = self.whole(name)
                self.exact("a file in a sticky directory", found == mine, t0, repr(found))
            with contextlib.suppress(FileNotFoundError, PermissionError):
                self.call(os.unlink, self.path(name), expect=[errno.ENOENT, errno.EPERM])
            yield pause

    def intruder(self, place, pause):
        self.become(21_000 + self.node)
        name, draft = self.path(f"sticky/{place}"), f"sticky/draft{self.number}"
        while True:
            self.close(self.open(draft, os.O_CREAT | os.O_WRONLY))
            with contextlib.suppress(FileNotFoundError, PermissionError):
                self.call(os.rename, self.path(draft), name, expect=[errno.EPERM])
                self.call(os.unlink, name, expect=[errno.ENOENT, errno.EPERM])
            yield pause

    def lend(self, pause):
        path = self.path(f"sticky/lent{self.node}")
        while True:
            self.call(os.chown, path, 22_000, 22_000)
            yield pause
            self.call(os.chown, path, 0, 0)
            self.call(os.chmod, path, 0o600)
            yield pause
            t0, mode = now(), stat.S_IMODE(self.call(os.stat, path).st_mode)
            self.exact("the mode of a file that was taken back", mode == 0o600, t0, oct(mode))

    def borrow(self, lender, pause):
        self.become(22_000)
        while True:
            with contextlib.suppress(PermissionError):
                self.call(os.chmod, self.path(f"sticky/lent{lender}"), 0o666, expect=[errno.EPERM])
            yield pause

    # Every node has 24 bytes of one page. Some store to theirs, and some write.
    def neighbour(self, pause):
        fd, at = self.open("shared/neighbours", os.O_RDWR), 24 * self.node
        pages = self.call(mmap.mmap, fd, 4096) if self.node % 3 else None
        while True:
            mine = self.rng.choice([b"%24d" % next(self.serial), bytes(24), self.rng.randbytes(24)])
            if pages:
                os.pwrite(self.scratch(), mine, 0)
                with memoryview(pages) as view:  # a store by the kernel, so that a fault gives an error and no signal
                    self.call(os.preadv, self.memfd, [view[at:at + 24]], 0)
                self.lie_in_wait()
            else:
                self.write(fd, mine, at)
            self.call(pages.flush) if pages and self.node % 3 == 1 else self.call(os.fsync, fd)
            for _ in range(2):
                t0, found = now(), self.peek("shared/neighbours", at, 24)
                if found is not None:
                    self.exact(f"a {'store' if pages else 'write'} beside others in one page", found == mine, t0, repr(found), wanted=repr(mine))
                yield pause

    def prepare_jobs(self):
        for name in "jobs", "ledger", "kept", "refused", "sticky":
            self.call(os.mkdir, self.path(name))
        self.call(os.chmod, self.path("sticky"), 0o1777)
        for ledger in range(LEDGERS + self.nodes):
            self.put(f"ledger/{ledger}", b"%16d" % 0)
            self.put(f"ledger/{ledger}.lock", b"lock")
        for node in range(self.nodes):
            self.put(f"sticky/lent{node}", b"lent")
            self.call(os.ftruncate, self.open(f"ledger/canvas{node}", os.O_CREAT | os.O_WRONLY), CANVAS * 4096)
        with contextlib.closing(sqlite3.connect(self.path("ledger/db"))) as db:
            db.executescript("create table counter (n); insert into counter values (0); create table counts (n primary key, padding)")
        self.put("shared/neighbours", bytes(4096))

    def last_looks(self):
        super().last_looks()
        for name in self.call(os.listdir, self.path("jobs")):
            self.look_at_frame(int(name))
        for ledger in range(LEDGERS + self.nodes):
            with self.op("count", counter=10 + ledger, add=0) as record:
                record["read"] = int(self.whole(f"ledger/{ledger}"))
        self.transact(0)
        with self.op("last kept", jobs=self.call(os.listdir, self.path("jobs")), files={}) as record:
            for name in filter(str.isdigit, self.call(os.listdir, self.path("kept"))):
                data, wanted, mode = self.whole(f"kept/{name}"), pattern(int(name), 0, 0, KEPT), self.call(os.stat, self.path(f"kept/{name}")).st_mode
                record["files"][name] = data == wanted and mode == 0o100640 or describe(data, wanted) | {"mode": oct(mode)}


storm.Worker = Program

CLOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long *offset;
static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void begin(void) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    offset = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET"), O_RDONLY | O_CLOEXEC), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += *offset;
    return result;
}
"""


class Squall(Gale):
    volumes, clocks = (), None

    def start_load(self, node):
        n, wanted, roles = len(self.nodes), self.args.roles.split(","), []
        if not self.prepared:
            self.prepared = True
            for step in Gust.prepare, Program.prepare_jobs:
                self.spawn(1, step)
                self.finish(60)
        super().start_load(node)
        if "jobs" in wanted:
            roles += [(Program.jobs, node // 2, 4), (Program.watch_jobs, (node + 1) % n), (Worker.load, self.nodes[:n // 2], 6)]
        if "ledger" in wanted:
            roles += [(Program.ledger, 1)]
        if "database" in wanted:
            roles += [(Program.database, 3)]
        if "canvas" in wanted:
            roles += [(Program.painter,), (Program.scribbler, (node + 1) % n, 20)]
        if "doomed" in wanted:
            roles += [(Program.doomed, (node + 1) % n)]
        if "refused" in wanted:
            roles += [(Program.refused, 3)]
        if "appends" in wanted:
            roles += [(Program.appends, 3), (Worker.tail, node // 2 % storm.LOGS, 8)]
        if "users" in wanted:
            roles += [(Program.squatter, node, 0.5), (Program.intruder, (node + 1) % n, 0.3), (Program.lend, 1), (Program.borrow, (node + 1) % n, 0.2)]
        if "neighbours" in wanted:
            roles += [(Program.neighbour, 1)]
        for role in roles:
            self.spawn(node, *role)

    def busy_manager(self):
        return self.manager(self.rng.choice(["ledger/0.lock", "ledger/1.lock", "kept", "logs/0", "scenes"])) if self.rng.random() < 0.4 else self.others([], 1)[0]

    @staticmethod
    def index(address):
        return int(address.split()[0].split(":")[0].split(".")[3]) - 1

    def launch(self, i):
        options = self.options
        self.options = [*options, "--name", f"10.213.0.{i + 1}"]  # its first name, whatever its address is now
        if self.clocks:
            os.environ.update(LD_PRELOAD=str(self.rig.dir / "clock.so"), CLOCK_OFFSET=str(self.rig.nodes[i].dir / "clock"))
        super().launch(i)
        os.environ.pop("LD_PRELOAD", None)
        self.options = options

    def member(self, i):
        return f"n{max(number for number, found in self.members().items() if found['index'] == i)}"

    def run_away(self):
        """One node after another outlasts its lease, or restarts, while its jobs hold locks and wait."""
        for _ in range(self.args.rounds):
            self.pause("pause node", self.busy_manager(), seconds=8)
            self.cut("cut", [i := self.busy_manager()], self.between([i]), seconds=8)
            for kind, clean in ("restart after a kill", False), ("restart after a stop", True):
                with self.fault(kind, [i := self.busy_manager()]):
                    self.kill(i, clean=clean)
                    time.sleep(self.rng.choice([0, 3]))
                    self.start(i)
            self.pause("stutter", self.busy_manager(), seconds=3, beats=4)

    def run_overfill(self):
        """The cluster is filled until writes fail. A node is paused and one is cut off, and then the space is freed."""
        for _ in range(self.args.rounds):
            with self.fault("overfill", [], False):
                self.spawn(0, Worker.hog)
                self.until(lambda: self.ask("status", "MOUNT").get("health") == "full" or time.sleep(1), 60)
                time.sleep(5)
                paused, cut = self.others([0], 2)
                self.board.warned[paused] = now()
                time.sleep(WARNING)
                self.signal(paused, signal.SIGSTOP), time.sleep(7), self.signal(paused, signal.SIGCONT)
                self.board.warned[cut] = now()
                time.sleep(WARNING)
                self.drop(self.between([cut])), time.sleep(7), self.drop([])
                self.until(lambda: self.reap() or all(role != "hog" for _, _, role in self.workers.values()), 150)
            time.sleep(10)

    def run_operator(self):
        """An operator's commands, wise and unwise, while other nodes fail. Whatever a command agrees to must be harmless."""
        for _ in range(self.args.rounds):
            with self.fault("drain beside a cut, then retire with two down", [i := self.busy_manager()], False):
                member, (other, third) = self.member(i), self.others([i], 2)
                self.ask("drain", member, "MOUNT", timeout=0.3)
                self.drop(self.between([other])), time.sleep(6), self.drop([])
                self.note("drained", said=(said := self.ask("drain", member, "MOUNT", timeout=90)))
                self.kill(i, clean=True)
                self.note("forget", said=self.ask("forget", member, "MOUNT", timeout=60))
                self.wipe(i)
                self.kill(*(two := [other, third][:1 + ("said" not in said)]))
                time.sleep(5)
                self.start(i, *two)
            with self.fault("forget a node that is only cut off, and accept a loss that is none", [i := self.busy_manager()], False):
                member, via = self.member(i), self.others([i], 1)[0]
                self.drop(self.between([i])), time.sleep(6)
                for words in ["accept-loss", "--yes", "MOUNT"], ["forget", member, "MOUNT"], ["fsck", "MOUNT"], ["warm", "--all", f"MOUNT/{self.name}/logs/0"]:
                    self.note("command", words=words, said=self.ask(*words, via=via, timeout=15))
                self.drop([]), time.sleep(8)
                self.kill(i)
                self.wipe(i)
                self.start(i)

    def run_hidden(self):
        """Three machines boot without their data disks, and get them back. Then two are written off while they still run."""
        for _ in range(self.args.rounds):
            with self.fault("three seats boot without their disks", seats := self.council()[:3], False):
                self.kill(*seats)
                for i in seats:
                    self.rig.nodes[i].data.rename(self.rig.nodes[i].dir / "hidden"), self.rig.nodes[i].data.mkdir()
                    self.launch(i)
                time.sleep(12)
                self.kill(*seats)
                for i in seats:
                    shutil.rmtree(self.rig.nodes[i].data), (self.rig.nodes[i].dir / "hidden").rename(self.rig.nodes[i].data)
                self.start(*seats)
            with self.fault("two are written off while they are cut off", two := self.others([], 2), False):
                via = self.others(two, 1)[0]
                self.drop(self.between(two)), time.sleep(6)
                self.note("command", said=self.ask("accept-loss", "--yes", "--gone", ",".join(f"10.213.0.{i + 1}" for i in two), "MOUNT", via=via))
                time.sleep(4), self.drop([]), time.sleep(8)
                self.kill(*two)
                for i in two:
                    self.wipe(i)
                self.start(*two)

    def move(self, i):
        node = self.rig.nodes[i]
        old, node.ip = node.ip, f"10.213.{int(node.ip.split('.')[2]) + 1}.{i + 1}"
        self.core.run("ip", "-n", node.ns, "-batch", "-", stdin=f"addr del {old}/16 dev eth0\naddr add {node.ip}/16 dev eth0\n")

    def run_moves(self):
        """Nodes come back with new addresses, with disks from a backup, or with both."""
        n = len(self.nodes)
        for _ in range(self.args.rounds):
            for down, moved, restored in (1, 1, 0), (1, 1, 1), (n, n, 0), (2, 0, 2), (n, n // 2, 1):
                with self.fault(f"{down} down, {moved} with a new address, {restored} restored", nodes := self.others([], down), down == 1):
                    for i in nodes[:restored]:
                        self.backup(i)
                    time.sleep(4 * bool(restored))
                    self.kill(*nodes)
                    for i in nodes[:restored]:
                        self.restore(i)
                    for i in nodes[:moved]:
                        self.move(i)
                    self.start(*self.rng.sample(nodes, down))

    def mount_volume(self, i):
        """On a new device each time, since another mount namespace may still hold the old one."""
        device = self.core.run("losetup", "--find", "--show", self.rig.nodes[i].dir / "disk.img").strip()
        try:
            self.core.run("mount", "-text4", device, self.rig.nodes[i].data)
        finally:
            self.core.run("losetup", "--detach", device)  # this takes effect when it is unmounted

    def run_power(self):
        """Each node gets ext4 on a loop device, by the guide's steps. A power cut loses whatever was not synced to it."""
        for i in self.nodes:
            node = self.rig.nodes[i]
            with self.fault("move to a disk of its own", [i]):
                self.core.run("truncate", "-s", "1G", node.dir / "disk.img")
                self.core.run("mkfs.ext4", "-q", "-N1024", "-b4096", "-Elazy_journal_init=1", node.dir / "disk.img")
                self.kill(i, clean=True)
                node.data.rename(node.dir / "before"), node.data.mkdir()
                self.mount_volume(i)
                self.volumes += (node.data,)
                self.core.run("cp", "-a", "--sparse=always", f"{node.dir}/before/.", node.data)
                self.core.run("sync", "-f", node.data)
                shutil.rmtree(node.dir / "before")
                self.start(i)
        for count in [1, len(self.nodes), 2, len(self.nodes), len(self.nodes)] * self.args.rounds:
            with self.fault(f"power cut of {count}", nodes := self.others([], count), count == 1):
                roots = [os.open(self.rig.nodes[i].data, os.O_RDONLY) for i in nodes]
                for i in nodes:
                    self.down[i] = self.note("down", node=i, clean=False, guard=True, t1=1e18)
                    self.signal(i, signal.SIGSTOP)
                for root in roots:
                    fcntl.ioctl(root, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
                    os.close(root)
                self.kill(*nodes, guard=True)
                for i in nodes:
                    self.core.run("umount", "-l", self.rig.nodes[i].data)
                    self.mount_volume(i)
                self.start(*nodes)

    def run_clocks(self):
        """Each node's wall clock jumps by itself, through a library that is preloaded. The host's clock is left alone."""
        self.core.run("cc", "-shared", "-fPIC", "-xc", "-", "-o", self.rig.dir / "clock.so", stdin=CLOCK)
        self.clocks = [os.open(node.dir / "clock", os.O_CREAT | os.O_RDWR) for node in self.rig.nodes]

        def jump(choices=(-10 ** 9, -86_400, -30, 30, 700, 86_400, 10 ** 9)):
            for clock in self.clocks:
                os.pwrite(clock, struct.pack("q", self.rng.choice(choices)), 0)

        jump([0])
        with self.fault("rolling stops", self.nodes, False):
            for i in self.nodes:
                self.kill(i, clean=True)
                self.start(i)
        for _ in range(self.args.rounds):
            with self.fault("clocks jump", []):
                for _ in range(8):
                    jump(), time.sleep(1.5)
            with self.fault("clocks jump during a pause", [i := self.busy_manager()]):
                self.signal(i, signal.SIGSTOP), time.sleep(3), jump(), time.sleep(4), self.signal(i, signal.SIGCONT)
            for nodes in [self.busy_manager()], self.nodes:
                with self.fault(f"clocks jump while {len(nodes)} are down", nodes, len(nodes) == 1):
                    self.kill(*nodes), jump(), self.start(*nodes)

    def record(self):
        try:
            return super().record()
        finally:
            for volume in self.volumes:
                subprocess.run(["umount", "-l", volume])


if __name__ == "__main__":
    sys.exit(gale.main(Squall, report, "jobs,ledger,database,doomed,refused,appends,users,neighbours", __doc__))

#!/usr/bin/env python3
"""storm.py's faults, and more, under the requests behind larkfs's known bugs. No exception of the documents is allowed.

Each object has one writer, who takes it through increasing versions. The writer publishes three numbers in shared memory:
`begun` before a change, `done` after it, and `saved` after the call that saves it. A reader copies `saved` and `done` before
its call and `begun` after it, and records them with the versions that its answer fits. gale_check.py judges that record.

    gale.py --dir D --schedule pause --roles streams,registers,scenes,ranges --out OUT
"""
import argparse, bisect, contextlib, ctypes, errno, fcntl, functools, itertools, json, mmap, os, random, shutil, signal, stat, struct
import subprocess, sys, tempfile, time, zlib

sys.dont_write_bytecode = True
import storm
from storm import LIBC, Storm, Worker, now
from gale_check import report

MIB = 1 << 20
POOL = random.Random(1).randbytes(12 * MIB).replace(b"\0", b"\1")  # so a zero is never right
SPAN = 1 << 24  # a stream's version is round * SPAN + offset
ONE_READ = 1020 << 10
QUIET = 384 << 10
REGISTERS = "xattr mtime owner symlink size dsync msync cwd quiet name".split()
KINDS = ["fresh", "place", "trunc", *REGISTERS, "slot"]
LIBC.sendfile.restype = LIBC.copy_file_range.restype = LIBC.pread.restype = ctypes.c_long


def pattern(slot, turn, at, size):
    start = zlib.crc32(b"%d %d" % (slot, turn)) % (4 * MIB) + at
    return POOL[start:start + size]


@functools.lru_cache(64)
def ends(slot, turn):
    """Where the writes of one round end. In place, every round has the same length."""
    rng = random.Random(slot * 4096 + turn)
    total = random.Random(slot if slot % 3 == 1 else rng.random()).choice([90_001, 300_000, 700_003, 1_000_000, 2_500_001, 7_000_000][:5 + (slot % 3 == 0)])
    step, found = rng.choice([4096, 8192, 0, 0]), [0]
    while found[-1] < total:
        found.append(min(total, found[-1] + (step or rng.randint(4096, 13_000))))
    return found


@functools.lru_cache(64)
def pieces(slot, turn):
    """Where a reader may find a round ended. Linux passes on by itself the part of a buffered write that fills its first page."""
    marks = ends(slot, turn)
    splits = [start + -start % 4096 for start in marks]
    return sorted({*marks, *(it for it in splits if it < marks[-1])})


def raw(result):
    """Python repeats a call after EINTR. This does not."""
    if result < 0:
        raise OSError(ctypes.get_errno(), "raw call")
    return result


def sendfile(out, fd, at, size):
    return raw(LIBC.sendfile(out, fd, ctypes.byref(ctypes.c_long(at)), ctypes.c_long(size)))


def pread(fd, size, at, buffer=mmap.mmap(-1, 2 * MIB, mmap.MAP_PRIVATE)):
    address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(buffer)))
    return buffer[:raw(LIBC.pread(fd, address, ctypes.c_long(size), ctypes.c_long(at)))]


class Board(storm.Board):
    def __init__(self):
        super().__init__()
        for name in "begun", "done", "saved", "seen", "live", "past", "epoch":
            setattr(self, name, memoryview(mmap.mmap(-1, 1 << 26)).cast("q"))


class Gust(Worker):
    slots = None

    def born(self, kind):
        """A stream's slot, modulo 3, is its kind."""
        self.slots = self.slots or itertools.count(self.number * 768, 3)
        slot = next(self.slots) + (KINDS.index(kind) if KINDS.index(kind) < 3 else 0)
        if slot >= (self.number + 1) * 768:
            while not self.board.stop[0]:
                time.sleep(1)
            os._exit(0)
        return slot

    def announce(self, kind, slot):
        self.log({"op": "born", "kind": kind, "slot": slot, "t0": now(), "t1": now()})
        at = self.node * 32 + KINDS.index(kind)
        self.board.past[at], self.board.live[at] = self.board.live[at], slot

    def pick(self, writers, kinds, old=0.1):
        kind, writer = self.rng.choice(kinds), self.rng.choice(writers)
        at = writer * 32 + KINDS.index(kind)
        return kind, writer, self.rng.random() < old and self.board.past[at] or self.board.live[at]

    def observe(self, kind, slot, writer, how, look, **more):
        """`look` makes the call, and returns a function from the bounds to the least and greatest version that the answer fits."""
        b = self.board
        local = writer == self.node and slot // 768 >= b.epoch[self.node]
        record = {"op": "see", "kind": kind, "slot": slot, "how": how, "t0": now(), "low": b.saved[slot], "seen": b.seen[slot],
                  "own": b.done[slot] if local else 0, **more}
        judge = look()
        record.update(high=b.begun[slot], t1=now())
        record["fits"], what = judge(record["low"], record["high"]) if callable(judge) else ([judge, judge], None)
        fits = record["fits"]
        if not fits or fits[1] < max(record["low"], record["own"], record["seen"]) or fits[0] > record["high"]:
            record["got"] = what
        elif writer != self.node and fits[0] > b.seen[slot]:
            b.seen[slot] = fits[0]
        self.log(record)

    def scratch(self):
        self.memfd = getattr(self, "memfd", None) or os.memfd_create("copy")
        os.lseek(self.memfd, 0, os.SEEK_SET)
        return self.memfd

    def load_pages(self, pages, at, size):
        """Where a load would raise SIGBUS, this gives EFAULT."""
        with memoryview(pages) as view, view[at:at + size] as part:
            done = self.call(os.pwrite, self.scratch(), part, 0)
        if done < size:
            self.log({"op": "error", "err": "EFAULT", "call": "pwrite", "role": self.role, "t0": now(), "t1": now()})
            raise OSError(errno.EFAULT, "short")
        return os.pread(self.memfd, size, 0)

    def send(self, fd, at, size):
        return os.pread(out := self.scratch(), self.call(sendfile, out, fd, at, size), 0)

    # Streams of small writes: to a new file, over the old bytes, or after O_TRUNC.
    def stream(self, kind, pause):
        rng, b = self.rng, self.board
        while True:
            slot = self.born(kind)
            name, access = f"streams/{slot}", rng.choice([os.O_WRONLY, os.O_RDWR])
            fd = self.open(name, os.O_CREAT | os.O_EXCL | access)
            b.begun[slot] = b.done[slot] = b.saved[slot] = SPAN
            self.announce(kind, slot)
            for turn in range(1, 2 if kind == "fresh" else 4000):
                if kind == "trunc" and turn > 1:
                    b.begun[slot] = turn * SPAN
                    if rng.random() < 0.5:
                        self.call(os.ftruncate, fd, 0)
                    else:
                        old, fd = fd, self.open(name, access | os.O_TRUNC)
                        self.close(old)
                    b.done[slot] = b.saved[slot] = turn * SPAN
                self.call(os.lseek, fd, 0, os.SEEK_SET)
                marks, gap = ends(slot, turn), rng.choice([0, 0.0005, 0.003, 0.008])
                for start, end in zip(marks, marks[1:]):
                    data = pattern(slot, turn, start, end - start)
                    b.begun[slot] = turn * SPAN + end
                    self.write(fd, data)
                    b.done[slot] = turn * SPAN + end
                    b.saving[self.node] = now()
                    if rng.random() < 0.01:
                        self.call(os.fsync, fd)
                        b.saved[slot] = b.done[slot]
                    if b.stop[0]:
                        break
                    if gap:
                        time.sleep(gap)
                if (dice := rng.random()) < 0.8 or kind == "fresh":
                    self.call(os.fsync, fd) if dice < 0.4 else self.close(fd)
                    b.saved[slot] = b.done[slot]
                yield pause
                if fd not in self.fds and kind != "fresh":
                    fd = self.open(name, access)
            if fd in self.fds:
                self.close(fd)
            gone = getattr(self, "old", [])
            self.old = gone[-2:] + [slot]
            for slot in gone[:-2]:
                self.log({"op": "removed", "slot": slot, "t0": now(), "t1": now()})
                self.call(os.unlink, self.path(f"streams/{slot}"))

    def fit_stream(self, slot, at, size, data, low, high):
        """The versions that would give `data` to a read of `size` bytes at `at`. Recent rounds are tried first."""
        place, found = slot % 3 == 1, []
        for turn in range(high // SPAN, max(0, low // SPAN - 4), -1):
            marks, want = pieces(slot, turn), pattern(slot, turn, at, len(data))
            if place and turn > 1:
                if len(data) != max(0, min(size, marks[-1] - at)):
                    continue
                old = pattern(slot, turn - 1, at, len(data))
                top = bisect.bisect(marks, False, key=lambda m: data[:max(0, m - at)] != want[:max(0, m - at)]) - 1
                bottom = bisect.bisect(marks, False, key=lambda m: data[max(0, m - at):] == old[max(0, m - at):])
                hits = marks[bottom:top + 1]
            else:
                hits = [m for m in marks if max(0, min(size, m - at)) == len(data)] if data == want else []
            if hits:
                found.append([turn * SPAN + hits[0], turn * SPAN + hits[-1]])
        inside = [f for f in found if f[1] >= low and f[0] <= high] or found[:1]
        fits = [min(f[0] for f in inside), max(f[1] for f in inside)] if inside else None
        return fits, {"at": at, "asked": size, "bytes": len(data), "zeroes": data.count(0), "first zero": data.find(0)}

    def fit_size(self, slot, size, low, high):
        found = []
        for turn in range(high // SPAN, max(0, low // SPAN - 4), -1):
            marks = pieces(slot, turn)
            if slot % 3 == 1 and turn > 1:
                found += [[turn * SPAN, turn * SPAN + size]] * (size == marks[-1])
            elif size in marks:
                found.append([turn * SPAN + size] * 2)
        inside = [f for f in found if f[1] >= low and f[0] <= high] or found[:1]
        return [min(f[0] for f in inside), max(f[1] for f in inside)] if inside else None, {"size": size}

    def held(self, name, flags=os.O_RDONLY):
        self.holds = {key: it for key, it in getattr(self, "holds", {}).items() if it[0] in self.fds and self.made.get(it[0]) == key}
        if name not in self.holds:
            if len(self.holds) > 24:
                fd, pages = self.holds.pop(next(iter(self.holds)))
                pages and pages.close()
                self.close(fd)
            self.holds[name] = [fd := self.open(name, flags, expect=[errno.ENOENT] * name.startswith("streams")), None]
            self.made[fd] = name
        return self.holds[name]

    def open(self, *args, **more):
        fd = super().open(*args, **more)
        self.made = getattr(self, "made", {})
        self.made.pop(fd, None)
        return fd

    def look_stream(self, kind, writer, slot, how):
        rng, name = self.rng, f"streams/{slot}"
        size = rng.choice([8192, 65536, 300_000, ONE_READ])
        at = max(0, self.board.done[slot] % SPAN - rng.randrange(size)) if rng.random() < 0.8 else 0
        if how in ("sendfile", "copy", "mmap") and kind != "fresh":  # those calls are not atomic
            how = "read"
        fd = self.held(name)[0] if how not in ("open", "stat") else None

        def look():
            if how in ("stat", "fstat", "end", "hole"):
                if how == "hole":
                    try:
                        found = self.call(os.lseek, fd, 0, os.SEEK_HOLE, expect=[errno.ENXIO])
                    except OSError as error:
                        if error.errno != errno.ENXIO:
                            raise
                        found = 0
                else:
                    found = self.call(os.lseek, fd, 0, os.SEEK_END) if how == "end" else self.call(os.stat, fd or self.path(name), expect=[errno.ENOENT]).st_size
                return functools.partial(self.fit_size, slot, found)
            if how == "open":
                data = self.call(pread, fresh := self.open(name, expect=[errno.ENOENT]), size, at)
                self.close(fresh)
            elif how == "mmap":
                known = max(self.board.saved[slot], self.board.done[slot] * (writer == self.node and slot // 768 >= self.board.epoch[writer])) % SPAN
                start = max(0, known - size) // 4096 * 4096
                if known == 0:
                    return lambda low, high: ([0, high], None)
                with self.call(mmap.mmap, fd, known - start, mmap.MAP_SHARED, mmap.PROT_READ, 0, start) as pages:
                    data = self.load_pages(pages, 0, known - start)
                return functools.partial(self.fit_stream, slot, start, known - start, data)
            elif how == "copy":
                out = self.open(f"drafts0/copy{self.number}", os.O_CREAT | os.O_RDWR | os.O_TRUNC)
                data = self.call(pread, out, self.call(os.copy_file_range, fd, out, size, at, 0), 0)
                self.close(out)
            else:
                data = self.send(fd, at, size) if how == "sendfile" else self.call(pread, fd, size, at)
            if how in ("sendfile", "copy") and 0 < len(data) < size:  # these may stop anywhere, but for the very start
                return functools.partial(self.fit_prefix, slot, at, data)
            return functools.partial(self.fit_stream, slot, at, size, data)

        self.observe(kind, slot, writer, how, look)

    def fit_prefix(self, slot, at, data, low, high):
        fits, what = self.fit_stream(slot, at, len(data), data, low, high)
        if fits and SPAN + at + len(data) < low:
            self.log({"op": "short copy", "slot": slot, "t0": now(), "t1": now(), "low": low, **what})
        return fits, what

    def watch_streams(self, writers, ways, pause):
        while True:
            self.lie_in_wait() if self.rng.random() < 0.3 else None
            kind, writer, slot = self.pick(writers, KINDS[:3])
            if slot:
                try:
                    self.look_stream(kind, writer, slot, self.rng.choice(ways))
                except FileNotFoundError:
                    self.log({"op": "missing", "slot": slot, "t0": now(), "t1": now()})
            yield pause

    # Registers: one number, kept in each kind of place.
    def registers(self, kinds, pause):
        b, rng, slots, fds = self.board, self.rng, {}, {}
        for kind in kinds:
            slot = slots[kind] = self.born(kind)
            name = f"regs/{slot}"
            if kind == "cwd":
                for part in "", "/p0", "/p1", "/p1/d1":
                    self.call(os.mkdir, self.path(name + part))
            elif kind == "name":
                self.call(os.mkdir, self.path(name))
                self.close(self.open(f"{name}/1", os.O_CREAT | os.O_WRONLY))
            elif kind == "dsync":
                fds[kind] = self.open("shared/dsync", os.O_WRONLY | os.O_DSYNC)
            elif kind == "msync":
                fds[kind] = self.call(mmap.mmap, self.open("shared/msync", os.O_RDWR), 4096, mmap.MAP_SHARED, 3, 0, self.number % 4096 * 4096)
            elif kind != "symlink":
                self.close(self.open(name, os.O_CREAT | os.O_WRONLY))
                self.call(os.chmod, self.path(name), 0o600)
            b.begun[slot] = 1
            self.set(kind, slot, 1, fds) if kind not in ("cwd", "name") else None
            b.done[slot] = b.saved[slot] = 1
            self.announce(kind, slot)
        while True:
            slot = slots[kind := rng.choice(kinds)]
            b.begun[slot] += 1
            self.set(kind, slot, b.begun[slot], fds)
            b.done[slot] = b.saved[slot] = b.begun[slot]
            yield pause

    def set(self, kind, slot, v, fds):
        path, call = self.path(f"regs/{slot}"), self.call
        if kind == "xattr":
            call(os.setxattr, path, "user.v", b"%d" % v)
        elif kind == "mtime":
            call(os.utime, path, (v, v))
        elif kind == "owner":
            call(os.chown, path, 10_000 + v, 0)
        elif kind == "symlink":
            call(os.symlink, str(v), f"{path}.{v}")
            call(os.rename, f"{path}.{v}", path)
        elif kind == "size":
            call(os.truncate, path, v * 1000 + 1)
        elif kind == "dsync":
            self.write(fds[kind], b"%12d%12d" % (slot, v), slot // 768 % 4096 * 24)
        elif kind == "msync":
            with memoryview(fds[kind]) as view:  # a store by the kernel, so that a fault gives an error and no signal
                os.pwrite(self.scratch(), b"%12d%12d" % (slot, v) * 170, 0)
                call(os.preadv, self.memfd, [view[:4080]], 0)
            call(fds[kind].flush)
        elif kind == "cwd":
            call(os.rename, f"{path}/p{(v - 1) % 2}/d{v - 1}", f"{path}/p{v % 2}/d{v}")
        elif kind == "name":
            call(os.rename, f"{path}/{v - 1}", f"{path}/{v}")
        elif kind == "quiet":
            self.write(fd := self.open(f"regs/{slot}", os.O_WRONLY), pattern(slot, v, 0, QUIET), 0)
            self.close(fd)

    def as_user(self, user, function, *args):
        own = os.geteuid()
        storm.take_own_user(0), LIBC.setfsuid(user)
        try:
            self.call(function, *args, expect=[errno.EACCES, errno.EPERM])
            return True
        except PermissionError:
            return False
        finally:
            LIBC.setfsuid(0), own and storm.take_own_user(own)

    def look_register(self, kind, writer, slot, how=None):
        rng, name, call = self.rng, f"regs/{slot}", self.call
        path = self.path(name)
        how = how or rng.choice({"xattr": ["path", "fd"], "mtime": ["path", "fd"], "owner": ["path", "fd", "former opens", "new opens", "former fchmod", "new fchmod"],
                                 "size": ["path", "fd", "end", "sendfile"], "quiet": ["read", "read", "read", "open", "mmap", "sendfile"],
                                 "dsync": ["read", "mmap"], "msync": ["read"], "name": ["list", "lookup"], "cwd": ["list"]}.get(kind, ["path"]))
        if kind in ("dsync", "msync"):
            name = f"shared/{kind}"
        hold = self.held(name) if how not in ("path", "open", "list", "lookup") and "opens" not in how else None
        target = hold[0] if hold else path
        if how == "mmap" and not hold[1]:
            hold[1] = call(mmap.mmap, target, QUIET if kind == "quiet" else 4096 * 24, mmap.MAP_SHARED, mmap.PROT_READ)

        def look():
            if kind == "xattr":
                return int(call(os.getxattr, target, "user.v"))
            if kind == "mtime":
                return int(call(os.stat, target).st_mtime)
            if kind == "symlink":
                return int(call(os.readlink, path))
            if kind == "owner" and " " in how:
                v = self.board.saved[slot] - ("former" in how)
                may = self.as_user(10_000 + v, *((os.fchmod, target, 0o600) if hold else (lambda: os.close(os.open(path, os.O_RDONLY)),)))
                return lambda low, high: ([v, v] if may else [v + 1, 1 << 40] if v < high else None, {"user": v, "allowed": may})
            if kind == "owner":
                return call(os.stat, target).st_uid - 10_000
            if kind == "size":
                if how == "sendfile":
                    at = self.board.saved[slot] * 1000
                    size = at + len(self.send(target, at, 500_000))
                    return lambda low, high: ([size // 1000, 1 << 40] if size > at else [0, at // 1000 - 1], {"at": at, "end": size})
                size = call(os.lseek, target, 0, os.SEEK_END) if how == "end" else call(os.stat, target).st_size
                return lambda low, high: ([size // 1000] * 2 if size % 1000 == 1 else None, {"size": size})
            if kind in ("dsync", "msync"):
                at = slot // 768 % 4096 * (24 if kind == "dsync" else 4096)
                data = self.load_pages(hold[1], at, 24) if how == "mmap" else call(pread, target, 24, at)
                words = data.split()
                return lambda low, high: ([int(words[1])] * 2 if len(words) == 2 and words[0] == b"%d" % slot and words[1].isdigit() else
                                          [0, 1 << 40] if len(words) == 2 and words[0].isdigit() and int(words[0]) // 768 == slot // 768 else None, data.decode("latin1"))
            if kind == "name" and how == "lookup":
                v = self.board.saved[slot] - rng.randrange(2)
                try:
                    call(os.stat, f"{path}/{v}", expect=[errno.ENOENT])
                    return v
                except FileNotFoundError:
                    return lambda low, high: ([v + 1, 1 << 40] if v < high else None, f"no name {v}")
            if kind in ("name", "cwd"):
                names = call(os.listdir, path) if kind == "name" else [it[1:] for p in "01" for it in call(os.listdir, f"{path}/p{p}")]
                return lambda low, high: ([min(map(int, names))] * 2 if len(names) == 1 or names and low < high else [low, high] if low < high else None, names)
            if how == "open":
                data = call(pread, fresh := self.open(name), QUIET + 100, 0)
                self.close(fresh)
            else:
                data = self.load_pages(hold[1], 0, QUIET) if how == "mmap" else self.send(target, 0, QUIET) if how == "sendfile" else call(pread, target, QUIET + 100, 0)

            def judge(low, high):
                which = lambda at, size: next((v for v in range(high, max(0, low - 60), -1) if data[at:at + size] == pattern(slot, v, at, size)), None)
                whole, what = which(0, QUIET), {"bytes": len(data), "zeroes": data.count(0)}
                if whole and len(data) == QUIET:
                    return [whole] * 2, what
                what["pages"] = storm.runs(pages := [which(at, 4096) for at in range(0, len(data), 4096)])
                if how in ("mmap", "sendfile") and pages and (None not in pages or low < high):  # each page by itself
                    pages = [page for page in pages if page] or [high]
                    return [min(pages)] * 2, what
                return None, what
            return judge

        self.observe(kind, slot, writer, how, look)

    def watch_registers(self, writers, kinds, pause, how=None, ambush=False):
        while True:
            kind, writer, slot = self.pick(writers, kinds, 0.1 * (not ambush))
            if slot:
                self.look_register(kind, writer, slot, how)
            if ambush:  # it has a fresh copy when its node is struck, and looks again after a lease
                for _ in range(30):
                    time.sleep(0.01)
                    if (warned := now() - self.board.warned[self.node]) < 2:
                        break
                if storm.WARNING - 0.05 < warned < 2:
                    time.sleep(self.rng.uniform(3, 6))
            else:
                self.lie_in_wait() if self.rng.random() < 0.3 else None
            yield pause

    def watch_cwd(self, writer, pause):
        """Stays in a directory that another node keeps moving."""
        at = writer * 32 + KINDS.index("cwd")
        while True:
            slot = self.board.live[at]
            v = self.board.saved[slot]
            with contextlib.suppress(FileNotFoundError):
                self.call(os.chdir, self.path(f"regs/{slot}/p{v % 2}/d{v}"), expect=[errno.ENOENT])
                while slot == self.board.live[at]:
                    def look():
                        try:
                            path = self.call(os.getcwd, expect=[errno.ENOENT])
                        except FileNotFoundError:
                            return lambda low, high: (None, "ENOENT")
                        last = path.rsplit("/d", 1)[-1]
                        return lambda low, high: ([int(last)] * 2 if last.isdigit() and path.endswith(f"/p{int(last) % 2}/d{last}") else None, path[-60:])
                    self.observe("cwd", slot, writer, "getcwd", look)
                    yield pause
            yield pause

    # One page for each pair of nodes. One saves a number at its start. The other only stores to its second half, and never calls msync.
    def save_slot(self, pause):
        slot, b = self.born("slot"), self.board
        fd = self.open(f"shared/page{self.node}", os.O_WRONLY)
        for v in itertools.count(1):
            b.begun[slot] = v
            self.write(fd, b"%12d%12d" % (slot, v), 2048 - 24 if self.node % 2 else 0)
            self.call(os.fsync, fd)
            b.done[slot] = b.saved[slot] = v
            self.announce("slot", slot) if v == 1 else None
            for _ in range(self.rng.randint(1, 8)):
                yield pause
                self.look_slot(self.node, slot)

    def look_slot(self, writer, slot):
        def look():
            data = self.call(pread, fd := self.open(f"shared/page{writer}"), 24, 2048 - 24 if writer % 2 else 0)
            self.close(fd)
            words = data.split()
            return lambda low, high: ([int(words[1])] * 2 if len(words) == 2 and words[0] == b"%d" % slot else [0, 0], data.decode("latin1"))
        self.observe("slot", slot, writer, f"read; the other node's stores are {self.store_style(writer)}", look)

    @staticmethod
    def store_style(writer):
        return ["in one place, mapped throughout", "in 12 places, mapped throughout", "in one place, then munmap", "in 4 places, with a write() to another page",
                "in one place, then msync"][writer % 5]

    def store(self, writer, pause):
        fd, style = self.open(f"shared/page{writer}", os.O_RDWR), writer % 5
        pages = self.call(mmap.mmap, fd, 8192)
        while True:
            os.pwrite(self.scratch(), self.rng.randbytes(4), 0)
            with memoryview(pages) as view:
                for at in [[3000], range(100, 4000, 330), [3000], [500, 1000, 3000, 3500], [3000]][style]:
                    self.call(os.preadv, self.memfd, [view[at:at + 4]], 0)
            if style == 2:
                address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(pages)))
                LIBC.mmap(address, ctypes.c_size_t(8192), 3, mmap.MAP_SHARED | 0x10, fd, ctypes.c_long(0))  # MAP_FIXED unmaps, and closes nothing
            if style == 3:
                self.write(fd, b"x" * 10, 9000)
            if style == 4:
                self.call(pages.flush)
            yield pause

    # A file whose first 6,000 bytes never change. Some nodes append, others cut it back, and all copy and map it. It never has a zero.
    def race(self, part, file, pause):
        rng, name = self.rng, f"shared/race{file}"
        fd = self.open(name, {"append": os.O_WRONLY | os.O_APPEND, "truncate": os.O_WRONLY}.get(part, os.O_RDONLY))
        pages = self.call(mmap.mmap, fd, 6000, mmap.MAP_SHARED, mmap.PROT_READ) if part == "map" else None
        self.role = f"race {part}"
        while True:
            if part == "append":
                self.write(fd, b"a" * rng.randint(1, 9000))
                if (at := os.lseek(fd, 0, os.SEEK_CUR)) > 1 << 40:
                    self.log({"op": "race", "part": "position", "right": False, "got": at, "t0": now(), "t1": now()})
                self.call(os.fsync, fd) if rng.random() < 0.3 else None
            elif part == "truncate":
                self.call(os.ftruncate, fd, 6000)
            else:
                t0 = now()
                data = self.load_pages(pages, 0, 6000) if part == "map" else self.send(fd, 0, 200_000) if part == "send" else self.call(pread, fd, 200_000, 0)
                right = data[:6000] == POOL[:6000] and data.count(b"a", 6000) == len(data) - 6000
                self.log({"op": "race", "part": part, "right": right, "t0": t0, "t1": now(),
                          "got": None if right else {"bytes": len(data), "zeroes": data.count(0), "first zero": data.find(0)}})
            yield pause

    # Scenes: a stream into a temporary file, then chmod, times and an attribute, then close and rename in either order.
    def publish_small(self, scene, pause):
        rng = self.rng
        while True:
            tag, dice = next(self.serial), rng.random()
            cells, draft = rng.randint(1, 24), f"scenes/.{scene}.{tag}" if rng.random() < 0.7 else f"drafts{self.node % storm.DIRS}/{tag}"
            fd = self.open(draft, os.O_CREAT | os.O_EXCL | rng.choice([os.O_RDWR, os.O_WRONLY]))
            data, at = b"".join(storm.cell("scene", i, tag, storm.BIG) for i in range(cells)), 0
            while at < len(data):
                self.write(fd, data[at:at + (step := rng.choice([4096, 8192, rng.randint(4096, 13_000)]))])
                at += step
            self.board.saving[self.node] = now()
            target = rng.choice([fd, self.path(draft)])
            self.call(os.chmod, target, 0o600 | tag % 64)
            if tag % 2:
                self.call(os.utime, target, (tag, tag))
            if tag % 3 == 0:
                self.call(os.setxattr, target, "user.tag", b"%d" % tag)
            if dice < 0.8:
                self.close(fd)
            with self.op("publish", True, scene=scene, tag=tag, cells=cells):
                self.call(os.rename, self.path(draft), self.path(f"scenes/{scene}"))
            if fd in self.fds:
                self.close(fd)
            yield pause

    def load_attributes(self, scenes, pause):
        while True:
            with contextlib.suppress(FileNotFoundError):
                t0, fd = now(), self.open(f"scenes/{self.rng.choice(scenes)}", expect=[errno.ENOENT])
                found = self.call(os.fstat, fd)
                word = self.call(pread, fd, 12, 0).split(b" ")[0]
                tag = int(word) if word.isdigit() else -1
                names = self.call(os.listxattr, fd)
                right = stat.S_IMODE(found.st_mode) == 0o600 | tag % 64 and (tag % 2 == 0 or found.st_mtime == tag) and ("user.tag" in names) == (tag % 3 == 0) and found.st_size % storm.BIG == 0
                self.log({"op": "scene attributes", "right": right, "t0": t0, "t1": now(), "got": None if right else [tag, oct(found.st_mode), found.st_mtime, names, found.st_size]})
                self.close(fd)
            yield pause

    # Shared and exclusive locks on ranges. A read that succeeds proves that the lock was still held.
    def ranges(self, pause):
        rng = self.rng
        while True:
            fd, start, shared = self.open("shared/ranges", os.O_RDWR), rng.randrange(40), rng.random() < 0.6
            size = rng.randint(1, 8)
            with self.op("range", True, start=start, end=start + size, shared=shared) as record:
                try:
                    self.call(fcntl.lockf, fd, (fcntl.LOCK_SH if shared else fcntl.LOCK_EX) | fcntl.LOCK_NB, size, start, expect=[errno.EAGAIN, errno.EACCES])
                    record["from"] = now()
                    time.sleep(rng.expovariate(10))
                    self.lie_in_wait()
                    proof = now()
                    self.call(pread, fd, size, start)
                    self.call(os.pwrite, fd, bytes(1), start), self.call(os.fsync, fd)
                    record["until"] = proof
                    self.call(fcntl.lockf, fd, fcntl.LOCK_UN, size, start)
                except BlockingIOError:
                    record["refused"] = True
            self.close(fd)
            yield pause

    def prepare(self):
        for name in "streams", "regs", "shared":
            self.call(os.mkdir, self.path(name))
        files = {"dsync": bytes(4096 * 24), "ranges": bytes(64), **{f"race{i}": POOL[:6000] for i in range(2)}, **{f"page{i}": b"." * 12288 for i in range(self.nodes)}}
        for name, data in files.items():
            self.write(fd := self.open(f"shared/{name}", os.O_CREAT | os.O_WRONLY), data)
            self.close(fd)
        self.call(os.ftruncate, fd := self.open("shared/msync", os.O_CREAT | os.O_WRONLY), 4096 * 4096)
        self.close(fd)

    def last_looks(self):
        for name in self.call(os.listdir, self.path("streams")):
            slot, fd = int(name), self.open(f"streams/{name}")
            if not self.board.begun[slot]:
                continue
            def look():
                data = b"".join(iter(lambda: self.call(os.read, fd, MIB), b""))
                return functools.partial(self.fit_stream, slot, 0, SPAN - 1, data)
            self.observe(KINDS[slot % 3], slot, -1, "last read", look)
            self.close(fd)
        for line in open(f"{self.args.out}/born"):
            kind, slot, writer = line.split()
            if kind in REGISTERS:
                self.look_register(kind, -1, int(slot), {"quiet": "open", "dsync": "read", "msync": "read", "name": "list", "cwd": "list"}.get(kind, "path"))
            elif kind == "slot" and int(slot) == self.board.live[int(writer) * 32 + KINDS.index(kind)]:
                self.look_slot(int(writer), int(slot))

    def log(self, record):
        if record["op"] == "born":
            with open(f"{self.args.out}/born", "a") as out:
                out.write(f"{record['kind']} {record['slot']} {self.node}\n")
        super().log(record)


plain_final = Worker.final


def final(self):
    self.last_looks()
    plain_final(self)


Worker.final, storm.Worker, storm.Board = final, Gust, Board


class Gale(Storm):
    prepared = False

    def start_load(self, node):
        n, roles, wanted = len(self.nodes), [], self.args.roles.split(",")
        if not self.prepared:
            self.prepared = True
            self.spawn(1, Gust.prepare)
            self.finish(60)
        self.board.epoch[node] = next(self.numbers)
        near, others = [node, node, 0, (node + 1) % n], [(node + 1) % n, (node + 2) % n]
        if "storm" in wanted or self.ballast:
            big = self.ballast and node % 4 and not self.board.file[3 * node]
            roles += [(Worker.edit, storm.BIG, self.ballast // storm.BIG, 1)] if big else []
        if "streams" in wanted:
            roles += [(Gust.stream, KINDS[(node + int(now())) % 3], 6), (Gust.watch_streams, [node], ["stat", "stat", "stat", "open"], 0.5)]
            if node % 2:  # on the others, no descriptor for reading keeps the fast path shut
                roles += [(Gust.watch_streams, [node], ["read", "fstat", "end", "hole"] + ["sendfile", "copy", "mmap"] * (node % 4 == 1), 0.5)]
            roles += [(Gust.watch_streams, others, ["read", "read", "open", "stat", "fstat", "end", "hole", "sendfile", "copy", "mmap"], 0.7)]
        if "registers" in wanted:
            plain = [kind for kind in REGISTERS if kind != "quiet"]
            roles += [(Gust.registers, plain, 1.5), (Gust.watch_registers, near, plain, 0.4), (Gust.watch_cwd, others[0], 1),
                      (Gust.watch_registers, others[:1], ["owner"], 0, "new fchmod" if node % 2 else "former fchmod", True),
                      (Gust.watch_registers, others[:1], ["size"], 0, "sendfile" if node % 2 else "end", True)]
        if "quiet" in wanted:
            roles += [(Gust.registers, ["quiet"], 12), (Gust.watch_registers, near, ["quiet"], 0.3),
                      *((Gust.watch_registers, others[:1], ["quiet"], 0, how, True) for how in ("read", "mmap", "sendfile")),
                      (Gust.watch_registers, others[1:], ["quiet"], 0.1, "open")]
        if "scenes" in wanted:
            roles += [(Gust.publish_small, node // 2, 12), (Worker.load, self.nodes[:n // 2], 10), (Gust.load_attributes, self.nodes[:n // 2], 3)]
        if "stores" in wanted:
            roles += [(Gust.save_slot, 2), (Gust.store, others[0], 3)]
        if "races" in wanted:
            file = node // 2 % 2
            roles += [(Gust.race, part, file, pause) for part, pause in ([("append", 0.3), ("map", 0.1), ("send", 0.1), ("read", 1)] if node % 2 else [("truncate", 2), ("send", 0.5)])]
        if "ranges" in wanted:
            roles += [(Gust.ranges, 2)]
        if "logs" in wanted:
            roles += [(Worker.append, 6), (Worker.tail, node // 2 % storm.LOGS, 8), (Worker.count, 3)]
        for role in roles:
            self.spawn(node, *role)

    def hot_file(self):
        live = [slot for node in self.nodes for slot in self.board.live[node * 32 + 1:node * 32 + 3] if slot]
        return f"streams/{self.rng.choice(live)}" if live else "regs"

    def busy_manager(self):
        return self.manager(self.rng.choice([self.hot_file(), "streams", "regs", "shared/ranges", "scenes"])) if self.rng.random() < 0.6 else self.others([], 1)[0]

    def kill(self, *nodes, clean=False, guard=False):
        """Programs outlive their node for a while. A clean stop of one node vouches for every write that had returned."""
        for i in nodes:
            self.down[i] = self.down.get(i) or self.note("down", node=i, clean=clean, guard=guard, t1=1e18)
            self.signal(i, signal.SIGTERM if clean else signal.SIGKILL, guard)
        for i in nodes:
            if not self.until(lambda: not self.pid(i), 60):
                self.note("hung", node=i, role="stop", seconds=60)
                self.rig.nodes[i].kill()
            self.down[i]["exited"] = now()
            if clean and len(self.down) == 1 and self.args.schedule not in ("overfill", "brim"):
                time.sleep(0.05)
                for slot in self.board.live[i * 32:i * 32 + 3]:
                    if slot // 768 >= self.board.epoch[i]:
                        self.note("stop saves", slot=slot, saved=self.board.saved[slot], done=(done := self.board.done[slot]))
                        self.board.saved[slot] = done
        if len(nodes) == 1 and self.args.schedule in ("guards", "crash", "pause", "mix"):
            time.sleep(6.5)
        self.abandon(nodes)

    def run_crash(self):
        for _ in range(self.args.rounds):
            for kind, victim in [("kill writer", lambda: self.others([], 1)[0]), ("kill manager", self.busy_manager), ("kill leader", lambda: self.council()[0])]:
                self.crash(kind, victim())

    def run_guards(self):
        """The guard is frozen or killed too, or alone."""
        for _ in range(self.args.rounds):
            self.pause("pause node and guard", self.busy_manager(), True, seconds=7)
            self.crash("kill node and guard", self.busy_manager(), guard=True)
            for number, kind in (signal.SIGKILL, "kill guard"), (signal.SIGSTOP, "pause guard"):
                with self.fault(kind, [i := self.busy_manager()]) as record:
                    record["frozen"] = number == signal.SIGSTOP
                    guards = [int(child) for task in os.listdir(f"/proc/{self.pid(i)}/task") for child in open(f"/proc/{self.pid(i)}/task/{task}/children").read().split()]
                    for guard in guards:
                        os.kill(guard, number)
                    time.sleep(7)
                    for guard in guards if number == signal.SIGSTOP else []:
                        with contextlib.suppress(ProcessLookupError):
                            os.kill(guard, signal.SIGCONT)

    def run_mix(self):
        """One fault of each kind that the user names. The guard always runs."""
        for _ in range(self.args.rounds):
            self.crash("kill writer", self.others([], 1)[0])
            self.pause("pause node", self.busy_manager(), seconds=7)
            self.cut("cut", [i := self.busy_manager()], self.between([i]), seconds=7)
            self.stop_one(self.busy_manager())
            self.pause("stutter", self.busy_manager(), seconds=3, beats=5)
            with self.fault("wipe", [i := self.busy_manager()]):
                self.kill(i)
                self.wipe(i)
                self.start(i)

    def stop_one(self, i):
        with self.fault("clean stop", [i]):
            deadline = now() + 5
            while now() - self.board.saving[i] > 0.002 and now() < deadline:
                time.sleep(0.0005)
            self.kill(i, clean=True)
            time.sleep(self.rng.uniform(0, 2))
            self.start(i)

    def run_stops(self):
        for _ in range(self.args.rounds):
            for i in self.others([], len(self.nodes)):
                self.stop_one(i)

    def run_double(self):
        """Two, then three, are killed, paused or cut off together."""
        for _ in range(self.args.rounds):
            for count in 2, 3:
                with self.fault(f"kill {count}", nodes := self.others([], count), False):
                    self.kill(*nodes)
                    time.sleep(6)
                    self.start(*nodes)
                self.cut(f"cut {count}", nodes := self.others([], count), [pair for i in nodes for pair in self.between([i])], single=False, seconds=7)
                with self.fault(f"pause {count}", nodes := self.others([], count), False):
                    for number in signal.SIGSTOP, signal.SIGCONT:
                        for i in nodes:
                            self.signal(i, number)
                        time.sleep(7 * (number == signal.SIGSTOP))
            with self.fault("kill all", self.nodes, False):
                self.kill(*self.nodes)
                self.start(*self.rng.sample(self.nodes, len(self.nodes)))

    def ask(self, *argv, **more):
        """Where the load itself may fill the cluster, `full` counts as healed."""
        said = super().ask(*argv, **more)
        if self.args.schedule == "brim" and argv[0] == "status" and said.get("health") == "full":
            said["health"] = "ok"
        return said

    def run_brim(self):
        """On disks that --fill has made nearly full."""
        time.sleep(15)
        for _ in range(self.args.rounds):
            self.crash("kill writer", self.others([], 1)[0])
            self.pause("pause node", self.busy_manager(), seconds=10)
            self.cut("cut", [i := self.busy_manager()], self.between([i]), seconds=10)
            self.stop_one(self.busy_manager())

    def run_callers(self):
        """Programs are killed while their node is paused or cut off. They must end, and nothing may be harmed."""
        for turn in range(2 * self.args.rounds):
            with self.fault("kill callers on a cut node" if turn % 2 else "kill callers", [i := self.busy_manager()]):
                if turn % 2:
                    self.drop(self.between([i]))
                    time.sleep(6)
                victims = {pid: it for pid, it in self.workers.items() if it[0] == i}
                self.abandon([i])
                alive = lambda: [pid for pid in victims if open(f"/proc/{pid}/stat").read().rsplit(") ", 1)[1][0] != "Z"]
                self.until(lambda: not alive(), 12)
                self.note("killed callers", count=len(victims), alive=[[victims[pid][2], open(f"/proc/{pid}/stack").read()[:600]] for pid in alive()])
                self.drop([])
                self.start_load(i)

    def run_keys(self):
        path = self.rig.dir / "key"
        for _ in range(self.args.rounds):
            with self.fault("change of key", []):
                self.core.run(self.binary, "keygen", other := self.rig.dir / f"key{now()}")
                old, new = path.read_text().strip(), other.read_text().strip()
                for lines in [old, new], [new, old], [new]:
                    path.write_text("\n".join(lines) + "\n")
                    for i in self.others([], len(self.nodes)):
                        self.signal(i, signal.SIGHUP)
                        time.sleep(0.3)
                    time.sleep(2)
            self.crash("kill writer", self.others([], 1)[0])


def main(cluster=Gale, report=report, roles="streams,registers,quiet,scenes,ranges", description=__doc__):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    # --defect is as in storm.py, which says why it is off and when to turn it on.
    add("--dir"), add("--out"), add("--recheck"), add("--defect", choices=["save"])
    add("--rig", default=os.path.dirname(os.path.abspath(__file__)) + "/../rig/rig")
    add("--schedule", default="none", choices=[name[4:] for name in dir(cluster) if name.startswith("run_")])
    add("--roles", default=roles, help="also: stores, races, logs")
    for name, default in dict(rounds=1, seed=1, pace_ms=100.0, fill=0.0, hold=8.0, scrub_wait=130.0, max_stall=5.0).items():
        add("--" + name.replace("_", "-"), type=type(default), default=default)
    args = parser.parse_args()
    if args.recheck:
        return report([json.loads(line) for line in open(args.recheck)], args.max_stall, os.path.dirname(args.recheck) or ".")
    os.makedirs(args.out, exist_ok=True)
    open(f"{args.out}/born", "w").close()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))
    return report(cluster(args).record(), args.max_stall, args.out)


if __name__ == "__main__":
    sys.exit(main())

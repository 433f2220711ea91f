#!/usr/bin/env python3
"""Requests and faults that reach the guard's holds, the lists of writers and io_uring. hail_check.py judges the record.

    hail.py --dir D --schedule away --roles rings,bystanders,handoffs,names --out OUT
"""
import contextlib, ctypes, errno, itertools, mmap, os, pathlib, select, signal, socket, struct, subprocess, sys, time

sys.dont_write_bytecode = True
import gale, storm
from gale import pattern, raw
from hail_check import report
from squall import Program, Squall, describe
from storm import LIBC, WARNING, Worker, cell, now

READ, WRITE, FSYNC, NOTHING = 22, 23, 3, 0
DRAFT = 30  # a place on the board, beside gale.py's kinds
SAVED = "closed", "synced and open", "O_DSYNC and open", "opened and not written", "synced and mapped", "synced, mapped and closed"
TRACK = 60_000  # bytes in a file that is copied piece by piece
long = ctypes.c_long


class Ring:
    """A ring of one entry, which each call uses again."""

    def __init__(self):
        given = ctypes.create_string_buffer(120)
        self.fd = raw(LIBC.syscall(long(425), long(1), given))
        words = struct.unpack("30I", given.raw)
        self.sent, self.done, self.count = words[10:18], words[20:28], 0
        self.rings, self.entry = mmap.mmap(self.fd, 4096), mmap.mmap(self.fd, 64, offset=0x10000000)

    def uring(self, opcode, fd, buffer=b"", at=0, flags=0):
        address = ctypes.addressof(buffer) if len(buffer) else 0
        self.entry[:] = struct.pack("BBHiQQiI32x", opcode, 0, 0, fd, at, address, len(buffer), flags)
        struct.pack_into("I", self.rings, self.sent[1], self.count + 1)
        raw(LIBC.syscall(long(426), long(self.fd), long(1), long(0), long(0), None, long(0)))
        while struct.unpack_from("I", self.rings, self.done[1])[0] == self.count:
            LIBC.syscall(long(426), long(self.fd), long(0), long(1), long(1), None, long(0))
        result = struct.unpack_from("i", self.rings, self.done[5] + 16 * (self.count % 2) + 8)[0]
        self.count += 1
        struct.pack_into("I", self.rings, self.done[0], self.count)
        if result < 0 or opcode == WRITE and result != len(buffer):
            raise OSError(-result if result < 0 else errno.ENOSPC, "io_uring")
        return result


def held(data):
    return ctypes.create_string_buffer(data, len(data))


class Stone(Program):
    ring = None

    def uring(self, *args):
        self.ring = self.ring or Ring()
        return self.call(self.ring.uring, *args)

    def ring_appends(self, pause):
        rng, log = self.rng, self.node % storm.LOGS
        while True:
            tag, flags = next(self.serial), rng.choice([0, os.RWF_APPEND, os.RWF_APPEND | os.RWF_DSYNC])
            fd = self.open(f"logs/{log}", rng.choice([os.O_WRONLY, os.O_RDWR]) | (0 if flags else os.O_APPEND))
            with self.op("append", True, log=log, tag=tag, how=f"io_uring {flags}"):
                self.uring(WRITE, fd, held(cell("log", log, tag, rng.randint(storm.HEAD, 9000))), 0, flags)
            with self.op("appended", log=log, tags=[tag]):
                flags & os.RWF_DSYNC or self.uring(FSYNC, fd)
            self.close(fd)
            yield pause

    def ring_writes(self, pause):
        """A file with one writer grows and is overwritten. Its own node sees each write, and any node sees it once it is synced."""
        rng, name, state = self.rng, f"refused/ring{next(self.serial)}", b""
        fd = self.open(name, os.O_CREAT | os.O_EXCL | os.O_RDWR)
        for turn in itertools.count(1):
            at, data = rng.choice([len(state) % 300_000, rng.randint(0, len(state) % 300_000)]), pattern(self.number, turn, 0, rng.choice([100, 4096, 9000]))
            self.uring(WRITE, fd, held(data), at)
            state, t0, buffer = state[:at] + data + state[at + len(data):], now(), ctypes.create_string_buffer(400_000)
            count = self.uring(READ, fd, buffer)
            self.exact("a node's own writes through io_uring", buffer.raw[:count] == state, t0, describe(buffer.raw[:count], state))
            self.lie_in_wait()
            self.uring(FSYNC, fd)
            t0, found = now(), self.peek(name)
            if found is not None:
                self.exact("saved writes through io_uring", found == state, t0, describe(found, state))
            yield pause

    # Programs that the guard will want to hold: they work in the mount, and have a file open, with a store to its last page.
    def expose(self):
        self.put(name := f"refused/track{next(self.serial)}", pattern(self.number, 0, 0, TRACK))
        os.chdir(self.path("refused"))
        return (fd := self.open(name, os.O_RDWR)), self.call(mmap.mmap, fd, TRACK), name

    def copier(self):
        """Each copy moves the position once, and sends its bytes once."""
        (fd, pages, name), wanted, at = self.expose(), pattern(self.number, 0, 0, TRACK), 0
        out, into = os.pipe()
        self.fds |= {out, into}
        os.set_blocking(out, False)

        def sendfile():
            return raw(LIBC.sendfile(into, fd, None, long(size)))

        def splice():
            return raw(LIBC.splice(fd, None, into, None, long(size), 0))

        while True:
            self.call(os.preadv, self.open_source(wanted[-1:]), [memoryview(pages)[-1:]], 0)  # a store by the kernel raises no signal
            t0, size = now(), self.rng.randint(1, 9000)
            count = self.call(self.rng.choice([sendfile, splice]))
            found, position = os.read(out, 1 << 16) if count else b"", os.lseek(fd, 0, os.SEEK_CUR)
            self.exact("a copy that moves its position", count and found == wanted[at:at + count] and position == at + count, t0, [at, size, count, len(found), position])
            at = os.lseek(fd, position % TRACK, os.SEEK_SET)
            yield 0.2

    def open_source(self, data):
        os.pwrite(self.scratch(), data, 0)
        return self.memfd

    def bystander(self):
        """Calls that have nothing to do with the mount. No signal is handled, so none may give EINTR, end early or happen twice."""
        fd, pages, name = self.expose()
        self.call(os.preadv, self.open_source(b"x"), [memoryview(pages)[-1:]], 0)
        poll, (near, far), counter, events = select.epoll(), socket.socketpair(), os.eventfd(0), ctypes.create_string_buffer(64)
        near.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("qq", 0, 50_000))
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGRTMIN])
        nap, signals = struct.pack("qq", 0, 50_000_000), struct.pack("Q120x", 1 << signal.SIGRTMIN - 1)
        waits = {"nanosleep": lambda: LIBC.nanosleep(nap, None), "poll": lambda: LIBC.poll(None, 0, 50), "epoll_wait": lambda: LIBC.epoll_wait(poll.fileno(), events, 1, 50),
                 "recv with a timeout": lambda: LIBC.recv(near.fileno(), events, 1, 0), "sigtimedwait": lambda: LIBC.sigtimedwait(signals, None, nap)}
        while True:
            t0, (call, wait) = now(), self.rng.choice(list(waits.items()))
            error = ctypes.get_errno() if wait() < 0 else 0
            self.exact(f"a bystander's {call}", error in (0, errno.EAGAIN) and now() - t0 > 0.04, t0, errno.errorcode.get(error, "early"))
            for _ in range(5):
                os.eventfd_write(counter, 1), os.kill(os.getpid(), signal.SIGRTMIN)
            found = os.eventfd_read(counter), len(list(iter(lambda: signal.sigtimedwait([signal.SIGRTMIN], 0), None)))
            self.exact("a bystander's calls and signals happen once", found == (5, 5), t0, found)
            yield 0

    # One node makes drafts, in every state in which a program can leave a file. The next gives them names, often just after a fault.
    def drafter(self):
        while True:
            turn, kept = next(self.serial), []
            for number, style in enumerate([*SAVED, "unsaved"] * 3):
                name, data = f"refused/draft{turn}.{number}", pattern(turn, number, 0, 9000)
                fd = self.open(name, os.O_CREAT | os.O_EXCL | os.O_RDWR | os.O_DSYNC * ("O_DSYNC" in style))
                if "mapped" in style:
                    self.call(os.ftruncate, fd, len(data))
                    kept.append(self.call(LIBC.mmap, None, long(len(data)), 3, mmap.MAP_SHARED, fd, long(0)))
                    self.call(os.preadv, self.open_source(data), [(ctypes.c_char * len(data)).from_address(kept[-1])], 0)
                else:
                    self.write(fd, data[:4500] if style == "unsaved" else data)
                if "synced" in style:
                    self.call(os.fsync, fd)
                if "closed" in style or "not written" in style:
                    self.close(fd)
                if "not written" in style:
                    self.open(name, os.O_RDWR)
                if style == "unsaved":
                    kept.append((fd, data[4500:]))
            deadline = now() + self.rng.uniform(2, 4)
            while now() < deadline and now() - self.board.warned[self.node] > WARNING:
                time.sleep(0.01)
            for fd, rest in (it for it in kept if isinstance(it, tuple)):
                self.write(fd, rest)
            self.log({"op": "drafted", "turn": turn, "t0": now(), "t1": now()})
            self.board.live[self.node * 32 + DRAFT] = turn
            self.lie_in_wait(), time.sleep(0.3)
            for address in (it for it in kept if isinstance(it, int)):
                LIBC.munmap(ctypes.c_void_p(address), long(9000))
            for fd in list(self.fds):
                self.close(fd)
            yield 0

    def publisher(self, writer):
        last, styles = self.board.live[writer * 32 + DRAFT], [*SAVED, "unsaved"] * 3
        while True:
            if last != (last := self.board.live[writer * 32 + DRAFT]):
                time.sleep(max(0, self.board.warned[writer] + WARNING + 0.1 - now()))
                for number in self.rng.sample(range(len(styles)), len(styles)):
                    name, how, wanted = f"refused/draft{last}.{number}", ["rename", "link", "fsync"][number * 3 // len(styles)], pattern(last, number, 0, 9000)
                    with contextlib.suppress(OSError), self.op("handoff", writer=writer, turn=last, how=how, style=styles[number], saved=styles[number] in SAVED) as record:
                        if how == "fsync":
                            self.call(os.fsync, fd := self.open(name), expect=[errno.EIO])
                        else:
                            self.call(getattr(os, how), self.path(name), self.path(name := f"{name}.published"), expect=[errno.EIO])
                        record["whole"] = self.whole(name) == wanted
                    for fd in list(self.fds):
                        self.close(fd)
            time.sleep(0.02)
            yield 0

    def last_looks(self):
        super().last_looks()
        t0, found = now(), [os.path.join(folder, name) for folder, folders, files in os.walk(f"{self.root}/../lost+found") for name in folders + files]
        self.exact("nothing is in lost+found", not found, t0, found[:9])


LIBC.mmap.restype = long
storm.Worker = Stone


class Hail(Squall):
    capacities, plain = {}, ()

    def start_load(self, node):
        super().start_load(node)
        wanted, roles = self.args.roles.split(","), []
        if "rings" in wanted:
            roles += [(Stone.ring_appends, 2), (Stone.ring_writes, 2), (Worker.tail, node // 2 % storm.LOGS, 8)]
        if "bystanders" in wanted:
            roles += [(Stone.copier,), (Stone.bystander,), (Stone.bystander,)]
        if "handoffs" in wanted:
            roles += [(Stone.drafter,), (Stone.publisher, (node + 1) % len(self.nodes))]
        if "names" in wanted:
            roles += [(Worker.names, 1)]
        for role in roles:
            self.spawn(node, *role)

    def kill(self, *nodes, **how):
        """Among three or four nodes, `ok` promises that one may be down for the last read, and not two."""
        super().kill(*nodes[:1] if self.board.stop[0] and len(self.nodes) < 5 else nodes, **how)

    def start(self, *nodes):
        super().start(*(i for i in nodes if i in self.down))

    def settle(self, least=4):
        """Once a fault has healed, no program stays stopped or traced."""
        super().settle(least)

        def is_held(pid):
            with contextlib.suppress(OSError):
                return "TracerPid:\t0\n" not in (text := pathlib.Path(f"/proc/{pid}/status").read_text()) or "State:\tT" in text

        left = set(self.workers)
        self.until(lambda: left.intersection_update(list(filter(is_held, left))) or not left, 10)
        self.note("left held", count=len(self.workers), workers=[self.workers[pid] for pid in left])

    def launch(self, i):
        binary, options, node = self.binary, self.options, self.rig.nodes[i]
        if i in self.capacities:
            self.options = options[:(at := options.index("--capacity") + 1)] + [self.capacities[i]] + options[at + 1:]
        if i in self.plain:
            self.binary, self.options = node.dir / "unprivileged", [*options, "--risk-wrong-answers"]
            self.binary.write_text(f'#!/bin/sh\nexec setpriv --bounding-set -sys_ptrace,-dac_read_search,-sys_nice {binary} "$@"\n')
            self.binary.chmod(0o755)
        super().launch(i)
        self.binary, self.options = binary, options

    def run_sleep(self):
        """The package's hooks run, and the node and its guard are frozen. Its programs run throughout, which is the worst order of waking."""
        for seconds, is_cut in [(8, False), (0.5, False), (8, True), (2.5, False), (0, False)] * self.args.rounds:
            with self.fault("sleep", [i := self.busy_manager()]):
                self.note("command", said=self.hook("before-sleep", i))
                self.signal(i, signal.SIGSTOP, True), self.drop(self.between([i])), time.sleep(seconds)
                is_cut or self.drop([])
                self.signal(i, signal.SIGCONT, True)
                self.note("command", said=self.hook("after-sleep", i))
                time.sleep(3 * is_cut), self.drop([])

    def hook(self, name, i):
        return subprocess.run(["timeout", "-sKILL", "30", self.binary, name, self.rig.nodes[i].mnt], stdout=sys.stderr).returncode

    def run_paths(self):
        """Only the path between two healthy nodes is bad, and then one of them dies."""
        for match in ["", "ip protocol tcp", "ip length > 1000"] * self.args.rounds:
            pair = [i := self.busy_manager(), *self.others([i], 1)]
            self.cut(f"bad path {match}", pair, self.between(pair[:1], pair[1:]), match, False, 12)
        with self.fault("bad path, and a third dies", [*pair, third := self.others(pair, 1)[0]], False):
            self.drop(self.between(pair[:1], pair[1:])), time.sleep(6), self.kill(third), time.sleep(6), self.start(third), self.drop([])

    def run_unequal(self):
        """Two disks become four times as large. Then the cluster is filled, and a node stays away until it is rebuilt."""
        for i in self.others([], 2):
            with self.fault("restart with a larger disk", [i]):
                self.capacities = self.capacities | {i: "512MiB"}
                self.kill(i, clean=True), self.start(i)
        self.run_absence()
        self.args.schedule = "overfill"  # so that ENOSPC is a right answer
        self.run_overfill()

    def run_absence(self):
        with self.fault("away for longer than lost-after", [i := self.busy_manager()]):
            self.kill(i), time.sleep(30), self.start(i)

    def run_few(self):
        """For three or four nodes."""
        self.run_absence()
        self.run_mix()

    def run_unprivileged(self):
        """Half of the nodes may still mount, but no longer trace or look into other programs, as in a container."""
        self.plain = self.nodes[::2]
        for i in self.plain:
            with self.fault("restart without privileges", [i]):
                self.kill(i, clean=True), self.start(i)
        self.busy_manager = lambda: self.rng.choice(self.plain)
        self.run_away()


if __name__ == "__main__":
    sys.exit(gale.main(Hail, report, "rings,bystanders,handoffs,names", __doc__))

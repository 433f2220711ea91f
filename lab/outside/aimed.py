#!/usr/bin/python3
"""Short-lived programs under random faults, and promises that no other tool here asks about. aimed.py SEED SECONDS CASE...; larkfs comes from PATH.

Each *job* is a process of its own, which a worker starts again and again. An error is excused only on a node that was down, or on one that was away for a job that takes locks. A wrong answer never is.
"""
import collections, contextlib, ctypes, errno, fcntl, hashlib, json, mmap, os, random, re, signal, socket, sqlite3, struct, subprocess, sys, tempfile, threading, time, traceback
from pathlib import Path
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../bugs/scripts")
from addressed import Addressed
from common import Cluster, brief, each, fill, read_back, run, say

SEED, SECONDS = int(sys.argv[1]), float(sys.argv[2])
LIBC, long, now, rng = ctypes.CDLL(None, use_errno=True), ctypes.c_long, time.monotonic, random.Random(SEED)
LIBC.mmap.restype = long
HUNG = 60  # seconds, after the last fault has healed
FAULTS = ["pause", "pause", "kill", "stop"] + ["cut", "cut"] * (os.geteuid() == 0)
LOCKERS = "count", "wal", "lightning", "change", "holder"  # the jobs that an absence can cost a lock


def check(name, holds, words=""):
    say("held  " if holds else "BROKEN", name, words)


def shared(count):
    return memoryview(mmap.mmap(-1, 8 * count)).cast("d")


def outcome(function, *args):
    try:
        function(*args)
        return "ok"
    except OSError as error:
        return errno.errorcode[error.errno]


@contextlib.contextmanager
def cluster(count, *options, is_bare_refused=False):
    with tempfile.TemporaryDirectory() as home, (Addressed if os.geteuid() == 0 else Cluster)("larkfs", f"{home}/c", count, *options) as c:
        os.chmod(home, 0o755)
        is_bare_refused and run("mount", "-o", "bind,ro", c.home / "mnt", c.home / "mnt")  # git makes the directories that it misses
        c.up()
        os.mkdir(f"{c.mounts[0]}/w")
        c.dirs = [f"{it}/w" for it in c.mounts]  # a bare mount point has no such directory
        try:
            yield c
        finally:
            is_bare_refused and run("umount", "-l", c.home / "mnt")


def strike(c, nodes, how):
    for i in nodes:
        if how == "cut":
            drops = f"ip saddr {c.net}.{i + 1} drop; ip daddr {c.net}.{i + 1} drop;"
            assert run("nft", f"table ip cut{i} {{ chain drops {{ type filter hook input priority 0; {drops} }}; }}")[0] == 0
            continue
        c.processes[i].send_signal({"pause": signal.SIGSTOP, "kill": signal.SIGKILL, "stop": signal.SIGTERM}[how])


def heal(c, nodes, how):
    for i in nodes:
        run("nft", f"delete table ip cut{i}") if how == "cut" else c.processes[i].send_signal(signal.SIGCONT) if how == "pause" else (c.processes[i].wait(), c.start(i))
    assert c.wait(lambda: all(map(c.is_mounted, nodes)) and all(c.status(i)["nodes_up"] == c.count for i in nodes)), "a node did not return"


class Weather:
    def __init__(self, c):
        self.c, self.workers, self.faults, self.over = c, [], [], shared(1)
        self.file = os.open(c.home / "record", os.O_CREAT | os.O_WRONLY | os.O_APPEND)

    def log(self, kind, **more):
        os.write(self.file, json.dumps({"kind": kind, "node": self.node, "job": self.job, "t0": self.began, "t1": now(), **more}).encode() + b"\n")

    def look(self, rule, right, got=None):
        self.log("look", rule=rule, right=bool(right), got=None if right else got)

    def repeat(self, node, pause, job, *args):
        if pid := os.fork():
            return self.workers.append((pid, node, job.__name__))
        self.node, self.job = node, job.__name__
        while not self.over[0]:
            self.began = now()
            if not (pid := os.fork()):
                try:
                    job(self.c.dirs[node], *args)
                except OSError as error:
                    self.log("error", error=errno.errorcode.get(error.errno), line=traceback.extract_tb(error.__traceback__)[-1].line[:70])
                except BaseException:
                    traceback.print_exc()
                os._exit(0)
            if (code := os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])) not in (0, -signal.SIGKILL):
                self.log("error", error=signal.Signals(-code).name, line="")
            time.sleep(random.expovariate(1) * pause)
        os._exit(0)

    def blow(self, kinds=FAULTS, excused=()):
        """Makes the faults, judges the looks and errors, and returns the record."""
        end = now() + SECONDS
        while now() < end:
            time.sleep(rng.uniform(1, 4))
            if kinds:
                began, nodes, how = now(), rng.sample(range(self.c.count), rng.choice([1, 1, 2])), rng.choice(kinds)
                for node in nodes:  # a second fault may come amid the failover
                    strike(self.c, [node], how), time.sleep(rng.choice([0.3, 1.6, 2.2, 4, 5]))
                heal(self.c, nodes, how)
                self.faults += [(node, how, began, now()) for node in nodes]
        self.over[0] = 1
        self.c.wait(lambda: not setattr(self, "workers", [it for it in self.workers if not os.waitpid(it[0], os.WNOHANG)[0]]) and not self.workers, HUNG)
        jobs = [(node, name, Path(f"/proc/{job}/stack").read_text()[:300]) for pid, node, name in self.workers for job in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
        check(f"D53 every job ended, after {len(self.faults)} faults", not self.workers, jobs)
        check("D53 no node exited", all(it.poll() is None for it in self.c.processes.values()))
        record = [json.loads(line) for line in (self.c.home / "record").read_text().splitlines()]
        for it in record:
            it["under"] = [(node, how) for node, how, began, ended in self.faults if began < it["t1"] and it["t0"] < ended + 3]
        for rule in sorted({it["rule"] for it in record if "rule" in it}):
            looks = [it for it in record if it.get("rule") == rule]
            check(f"{rule}, {len(looks)} looks", not (wrong := [it for it in looks if not it["right"]]), (len(wrong), wrong[:4]) if wrong else "")
        errors = [it for it in record if it["kind"] == "error" and it["error"] not in excused]
        healthy = [it for it in errors if it["node"] not in dict(it["under"])]
        check("D45 no error on a healthy node", not healthy, (len(healthy), healthy[:4]) if healthy else "")
        paused = [it for it in errors if it not in healthy and {how for node, how in it["under"] if node == it["node"]} <= {"pause", "cut"}]
        say("errors on a node that was only paused or cut off:", dict(collections.Counter(f"{it['job']} {it['error']} {it['line']}" for it in paused)))
        check("D45 nor on one that was away, but for a program that takes locks", not (wrong := [it for it in paused if it["job"] not in LOCKERS]), wrong[:4] or "")
        return record


def mappings():
    """Mappings are made, filled and stored to while managers fail. Each node has a slot in every page."""
    pages, files = 24, 6
    with cluster(6, "--capacity", "256MiB") as c:
        w, saved, begun = Weather(c), shared(files * 6), shared(files * 6)
        for file in range(files):
            Path(c.dirs[file], str(file)).write_bytes(bytes(pages * 4096))

        def opened(folder, file, flags):
            fd = os.open(f"{folder}/{file}", flags)
            time.sleep(random.choice([0] * 12 + [0.1, 1, 6]))  # once its writes are saved, a node is no longer listed as a writer
            return fd, mmap.mmap(fd, pages * 4096, prot=mmap.PROT_READ | mmap.PROT_WRITE * (flags == os.O_RDWR))

        def store(folder, file):
            (fd, view), slot, by_write = opened(folder, file, os.O_RDWR), file * 6 + w.node, random.random() < 0.2
            begun[slot] = value = int(begun[slot]) + 1
            for at in random.sample(range(w.node * 8, pages * 4096, 4096), pages):
                os.pwrite(fd, struct.pack("q", value), at) if by_write else view.__setitem__(slice(at, at + 8), struct.pack("q", value))
            random.choice([lambda: os.fsync(fd), view.flush, lambda: os.close(fd)][:1 if by_write else 3])()
            saved[slot] = value

        def load(folder):
            fd, view = opened(folder, file := random.randrange(files), random.choice([os.O_RDONLY, os.O_RDWR]))
            for page in random.choices(range(pages), k=8):
                least, by_read = list(saved[file * 6:file * 6 + 6]), random.random() < 0.3
                found = struct.unpack("6q", os.pread(fd, 48, page * 4096) if by_read else view[page * 4096:page * 4096 + 48])
                w.look(f"U2 U10 D12 {'read' if by_read else 'load'}", all(low <= it <= high for low, it, high in zip(least, found, begun[file * 6:])), [file, page, least, found])
                time.sleep(random.choice([0, 0, 0.02, 0.2]))

        for node in range(6):
            w.repeat(node, 0.1, store, node), w.repeat(node, 0.1, store, (node + 1) % files), w.repeat(node, 0.05, load), w.repeat(node, 0.05, load)
        w.blow()
        found = [(file, page, node) for file in range(files) for data in [Path(c.dirs[0], str(file)).read_bytes()] for page in range(pages) for node in range(6)
                 if struct.unpack_from("q", data, page * 4096 + node * 8)[0] < saved[file * 6 + node]]
        check(f"U10 the last read, after {sum(begun):.0f} saves", not found, found[:9])


def readers(kinds=FAULTS):
    """Files only ever hold one letter. Readers close them within milliseconds, amid appends here and truncations there."""
    with cluster(5, "--capacity", "256MiB") as c:
        w = Weather(c)
        for file in range(3):
            Path(c.dirs[0], str(file)).write_bytes(b"a" * 6000)

        def append(folder, file):
            fd = os.open(f"{folder}/{file}", random.choice([os.O_WRONLY, os.O_RDWR]) | os.O_APPEND)
            for _ in range(random.randint(1, 20)):
                os.write(fd, b"a" * random.randint(1, 9000)), time.sleep(random.uniform(0, 0.004))
            os.close(fd)

        def truncate(folder, file):
            os.truncate(f"{folder}/{file}", 6000)

        def read(folder, file):
            out = os.memfd_create("out")
            for how in random.choices(["read", "sendfile", "load"], k=10):
                fd = os.open(f"{folder}/{file}", os.O_RDONLY)
                if how == "load":
                    with mmap.mmap(fd, 6000, prot=mmap.PROT_READ) as view:
                        data = view[:]
                else:
                    data = os.pread(fd, 1 << 19, 0) if how == "read" else os.pread(out, os.sendfile(out, fd, os.lseek(out, 0, 0), 1 << 19), 0)
                size = os.lseek(fd, 0, os.SEEK_END)
                os.close(fd)
                w.look(f"U2 D5 D7 {how}", not data.strip(b"a") and 6000 <= size < 1 << 32 and len(data) >= (4096 if how == "sendfile" else 6000), [len(data), data.count(0), size])
                time.sleep(random.uniform(0, 0.005))

        for file in range(3):
            w.repeat(file, 0.01, append, file), w.repeat(file, 0.01, read, file), w.repeat(file, 0.03, read, file), w.repeat(file + 2, 0.05, read, file)
            w.repeat(file + 1, 0.02, truncate, file), w.repeat(file, 0.3, truncate, file)
        w.blow(kinds)


def calm_readers():
    readers(())


def crashed_readers():
    readers(["kill"])


def counts(record, last):
    """Of the increments of one counter that were confirmed, no two read the same value, and none read less than one that had ended."""
    for name, value in last.items():
        done, bad = sorted((it for it in record if it.get("counter") == name), key=lambda it: it["read"]), []
        for earlier, later in zip(done, done[1:]):
            bad += [(earlier, later)] * (earlier["read"] == later["read"] or later["t1"] < earlier["t0"])
        check(f"D38 D39 {name}, {len(done)} increments", done and not bad and value > done[-1]["read"], (value, len(bad), bad[:2]))


def waiters():
    """Several jobs of each machine wait for a lock that one of them holds, and may lose."""
    kinds = {"flock": fcntl.flock, "fcntl": fcntl.lockf,
             "ofd": lambda fd, how: fcntl.fcntl(fd, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", fcntl.F_WRLCK if how == fcntl.LOCK_EX else fcntl.F_UNLCK, 0, 0, 0, 0))}
    with cluster(5, "--capacity", "256MiB") as c:
        w, names = Weather(c), [f"{kind} {place}" for kind in kinds for place in ("inside", "beside")]
        for name in names:
            Path(c.dirs[0], name).write_bytes(b"%16d" % 0)

        def count(folder, name):
            lock, is_inside = kinds[name.split()[0]], "inside" in name
            held = os.open(f"{folder}/{name}", os.O_RDWR) if is_inside else os.open(f"{folder}/{name}.lock", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
            for _ in range(random.randint(1, 4)):
                w.began = now()
                lock(held, fcntl.LOCK_EX)
                try:
                    fd = held if is_inside else os.open(f"{folder}/{name}", os.O_RDWR)
                    value = int(os.pread(fd, 16, 0))
                    time.sleep(random.choice([0, 0.05, 0.3]))
                    if random.random() < 0.3:
                        LIBC.pread(source(b"%16d" % (value + 1)), long(LIBC.mmap(None, long(16), 3, mmap.MAP_SHARED, fd, long(0))), long(16), long(0)) == 16 or fail(errno.EIO)
                    else:
                        os.pwrite(fd, b"%16d" % (value + 1), 0)
                    time.sleep(random.choice([0, 0.05, 0.3]))
                    random.random() < 0.03 and os.kill(os.getpid(), signal.SIGKILL)
                except OSError:  # it goes on with the same descriptor, as a careless program would
                    outcome(lock, held, fcntl.LOCK_UN)
                    continue
                if outcome(lock, held, fcntl.LOCK_UN) == "ok":
                    w.log("count", counter=name, read=value)

        for number, name in enumerate(names):
            for node in [number % 5] * 3 + [(number + 1) % 5] * 2:
                w.repeat(node, 0.1, count, name)
        counts(w.blow(), {name: int(Path(c.dirs[0], name).read_bytes()) for name in names})


def source(data):
    os.write(fd := os.memfd_create("source"), data)
    return fd


def fail(number):
    raise OSError(number, os.strerror(number))


def databases():
    """Every node keeps trying to open databases that share memory. Programs and nodes are killed in mid-transaction."""
    import lmdb
    with cluster(5, "--capacity", "512MiB") as c:
        w = Weather(c)

        def linger():
            time.sleep(random.choice([0, 0, 0.01, 0.1]))
            random.random() < 0.01 and os.kill(os.getpid(), signal.SIGKILL)

        def connect(path):
            return sqlite3.connect(path, isolation_level=None, timeout=3)

        def wal(folder, name):
            try:
                db = connect(f"{folder}/{name}")
                db.executescript("pragma synchronous = full; pragma wal_autocheckpoint = 20")
                for _ in range(random.randint(1, 12)):
                    w.began = now()
                    db.execute("begin immediate")
                    (value,), (rows,) = db.execute("select n from total").fetchone(), db.execute("select count(*) from rows").fetchone()
                    w.look("SQLite's tables agree", value == rows, [value, rows])
                    db.execute("insert into rows values (randomblob(5000))"), db.execute("update total set n = n + 1"), linger(), db.execute("commit")
                    w.log("count", counter=name, read=value), linger()
                random.random() < 0.5 and db.close()
            except sqlite3.Error as error:
                any(it in str(error) for it in ("lock", "I/O", "unable to open")) or w.log("error", error=str(error), line="")

        def lightning(folder, name):
            signal.signal(signal.SIGALRM, signal.SIG_DFL), signal.alarm(20)  # nobody wakes a waiter for a mutex on a mount that has died
            try:
                db = lmdb.open(f"{folder}/{name}", map_size=1 << 26, create=False, writemap=name.endswith("map"))
                for _ in range(random.randint(1, 12)):
                    w.began = now()
                    with db.begin(write=True) as change:
                        value = int(change.get(b"total", b"0"))
                        w.look("LMDB has its last row and no later one", not change.get(b"%d" % (value + 1)) and (not value or change.get(b"%d" % value)), value)
                        change.put(b"total", b"%d" % (value + 1)), change.put(b"%d" % (value + 1), b"x" * 500), linger()
                    w.log("count", counter=name, read=value), linger()
            except lmdb.Error as error:
                any(it in str(error) for it in ("No locks", "temporarily")) or w.log("error", error=str(error).split(": ", 1)[-1], line="")

        for name in "wal1", "wal2":
            with contextlib.closing(connect(f"{c.dirs[0]}/{name}")) as db:
                db.executescript("pragma journal_mode = wal; create table rows(data); create table total as select 0 as n")
        for name in "lmdb", "lmdb with a writable map":
            lmdb.open(f"{c.dirs[0]}/{name}", map_size=1 << 26).close()
        for node in range(5):
            w.repeat(node, 0.3, wal, "wal1"), w.repeat(node, 0.3, lightning, "lmdb"), w.repeat(node // 2, 0.6, wal, "wal2"), w.repeat(node // 2, 0.6, lightning, "lmdb with a writable map")
        record, last = w.blow(), {}
        time.sleep(2)
        for name in "wal1", "wal2":
            with contextlib.closing(connect(f"{c.dirs[4]}/{name}")) as db:
                check(f"{name} is sound", (found := db.execute("pragma integrity_check").fetchall()) == [("ok",)], found[:3])
                last[name] = db.execute("select n from total").fetchone()[0]
        for name in "lmdb", "lmdb with a writable map":
            last[name] = int(lmdb.open(f"{c.dirs[4]}/{name}", map_size=1 << 26).begin().get(b"total"))
        counts(record, last)


def handoffs():
    """Drafts in every unsaved state get names, in every way, just as their writer's node fails, sometimes with another."""
    styles, data = ["write", "append", "new file", "truncate", "store", "late mapping", "store after close", "store after msync", "store after a load"], random.randbytes(18_000)
    ways = {"rename": lambda d: os.rename(f"{d}/in/draft", f"{d}/in/frame"), "rename across": lambda d: os.rename(f"{d}/in/draft", f"{d}/frame"),
            "rename over": lambda d: os.rename(f"{d}/in/draft", f"{d}/old"), "link": lambda d: os.link(f"{d}/in/draft", f"{d}/frame"),
            "rename of a second name": lambda d: os.rename(f"{d}/second", f"{d}/frame"), "rename of the directory": lambda d: os.rename(f"{d}/in", f"{d}/out"),
            "rename further up": lambda d: os.rename(d, f"{d}.out")}
    names = dict(zip(ways, ["/in/frame", "/frame", "/old", "/frame", "/frame", "/out/draft", ".out/in/draft"]))

    def prepare(folder, style):
        """Saves the first half, and returns the call that writes the second."""
        os.makedirs(f"{folder}/in"), Path(folder, "old").write_bytes(b"old")
        fd = os.open(f"{folder}/in/draft", os.O_CREAT | os.O_RDWR | os.O_APPEND * (style == "append"))
        os.link(f"{folder}/in/draft", f"{folder}/second")
        if style == "new file":
            return lambda: [os.write(fd, data[at:at + 1000]) for at in range(0, 18_000, 1000)]
        os.write(fd, data[:9000] + bytes(9000 * (style not in styles[:2]))), os.fsync(fd)
        mapped = lambda: LIBC.mmap(None, long(18_000), 3, mmap.MAP_SHARED, fd, long(0))
        at = mapped() if "store" in style else None
        "load" in style and (ctypes.string_at(at, 18_000), os.fsync(fd))
        "msync" in style and (ctypes.memset(at + 9000, 1, 9000), LIBC.msync(long(at), long(18_000), 4))
        "close" in style and os.close(fd)
        if style == "truncate":
            return lambda: (os.ftruncate(fd, 9000), os.pwrite(fd, data[9000:], 9000))
        return (lambda: os.write(fd, data[9000:])) if style in styles[:2] else lambda: ctypes.memmove((at or mapped()) + 9000, data[9000:], 9000)

    with cluster(7, "--capacity", "256MiB") as c:
        end, totals, wrong, turn = now() + SECONDS, collections.Counter(), [], 0
        while now() < end:
            (writer, other, *rest), turn = rng.sample(range(7), 7), turn + 1
            how, idle, other_fails = rng.choice(["pause", "pause", "kill", "kill", "stop", None]), rng.choice([0, 1.5, 7]), rng.choice([None, "before", "with", "all"])
            drafts, (hear, tell) = [(f"{turn}.{i}.{j}", style, way) for i, style in enumerate(styles) for j, way in enumerate(ways)], socket.socketpair()
            if not (pid := os.fork()):
                try:
                    rests = each(lambda it: prepare(f"{c.dirs[writer]}/{it[0]}", it[1]), drafts)
                    time.sleep(idle), tell.send(b"."), tell.recv(1), each(lambda it: it(), rests, 64), tell.send(b"."), time.sleep(999)
                except BaseException:
                    traceback.print_exc()
                os._exit(1)
            tell.close(), hear.settimeout(2 * HUNG), hear.recv(1)
            other_fails == "before" and strike(c, [other], "kill")
            hear.send(b".")
            assert hear.recv(1), "the writer failed on a healthy node"
            is_killed = rng.random() < 0.3 and how == "pause"
            how and strike(c, [writer], how), other_fails == "with" and strike(c, [other], "kill"), is_killed and os.kill(pid, signal.SIGKILL)
            time.sleep(rng.choice([0, 0, 3]))
            if other_fails == "all":  # every manager is new, and has only its disk to go by
                strike(c, [other, *rest], "kill"), each(lambda i: (c.processes[i].wait(), c.start(i)), [other, *rest])
                assert c.wait(lambda: all(map(c.is_mounted, [other, *rest])))

            def publish(draft, nodes=rest):
                folder = f"{c.dirs[random.choice(nodes)]}/{draft[0]}"
                random.choice([os.stat, lambda it: os.chmod(it, 0o640), lambda it: os.setxattr(it, "user.a", b"a"), lambda it: Path(it).read_bytes(), *[str] * 4])(f"{folder}/in/draft")
                answer, old = outcome(ways[draft[2]], folder), folder + ".out" * (draft[2] == "rename further up") + "/old"
                if draft[2] not in ("rename of the directory", "rename further up"):
                    old = folder + names[draft[2]]
                else:  # a directory is never refused, and must not let a part replace a saved file
                    answer = outcome(os.rename, folder + names[draft[2]], old) if answer == "ok" else f"{answer} FOR A DIRECTORY"
                return answer if answer != "ok" else "whole" if Path(old).read_bytes() == data else "PART"

            random.shuffle(drafts)
            answers = each(publish, drafts[:36], 36)
            other_fails in ("before", "with") and (c.processes[other].wait(), c.start(other))
            how and heal(c, [writer], how), other_fails and c.wait(lambda: c.is_mounted(other))
            for draft, answer in zip(drafts, answers + each(lambda it: publish(it, [writer, other]), drafts[36:])):  # the rest after the node's return
                totals[f"{how} {answer}"] += 1
                wrong += [(draft, how, idle, other_fails, is_killed, drafts.index(draft) >= 36, answer)] * (answer not in ("whole", "EIO" if how or other_fails == "all" else ""))
            os.kill(pid, signal.SIGKILL), os.waitpid(pid, 0)
            assert c.wait(lambda: c.is_ok(rest[0])), brief(c.status(rest[0]))
        check(f"D35 a file that is published is whole, {turn} rounds", not wrong, (dict(totals), len(wrong), wrong[:12]))


def reruns(kinds=FAULTS):
    """A scheduler kills a job in mid-write, and runs it again on another machine as soon as it has ended. Nothing of the first run may come back."""
    with cluster(6, "--capacity", "512MiB") as c:
        w = Weather(c)

        def first_run(path, style, size, tell):
            fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC | {"append": os.O_APPEND, "O_DSYNC": os.O_DSYNC}.get(style, 0))
            view = (os.ftruncate(fd, size), mmap.mmap(fd, size))[1] if style == "store" else None
            style == "threads" and threading.Thread(target=time.sleep, args=[999]).start()
            for at in range(0, size, piece := random.choice([3000, 65536, 1 << 20])):
                data = b"k" * min(piece, size - at)
                view.__setitem__(slice(at, at + len(data)), data) if view else os.write(fd, data)
                at or os.write(tell, b".")
            time.sleep(999)

        def schedule(folder):
            name, size, (hear, tell) = f"{w.node}.{os.getpid()}", random.choice([9000, 300_000, 3 << 20]), os.pipe()
            style, way = random.choice(["write", "append", "O_DSYNC", "store", "threads"]), random.choice(["emptied", "in place", "in place, open before"])
            is_in_a_shell, (second, third) = way == "emptied" and random.random() < 0.5, random.sample([it for it in range(6) if it != w.node], 2)
            if not (pid := os.fork()):
                os.setpgid(0, 0)
                is_in_a_shell and os.fork() and (os.close(tell), time.sleep(999))
                outcome(first_run, f"{folder}/{name}", style, size, tell), os._exit(0)
            try:
                os.close(tell)
                if not os.read(hear, 1):
                    return
                w.node, first = second, w.node
                fd = os.open(f"{c.dirs[second]}/{name}", os.O_RDWR) if "before" in way else None
                time.sleep(random.choice([0, 0, 0.02, 0.3, 1.5]))
            finally:
                os.killpg(pid, signal.SIGKILL), os.waitpid(pid, 0)
            fd = fd or os.open(f"{c.dirs[second]}/{name}", os.O_RDWR | os.O_TRUNC * (way == "emptied"))
            os.write(fd, wanted := b"r" * (size // 2 if way == "emptied" else size)), os.fsync(fd), os.close(fd)
            w.node = third
            for pause in 0, random.choice([0.2, 1.2, 7]):
                time.sleep(pause)
                found = Path(c.dirs[third], name).read_bytes()
                w.look(f"U10 D55 a second run's file, {way}", found == wanted, [first, second, style, is_in_a_shell, pause, size, len(found), found.count(b"k"), found.count(0)])
            os.unlink(f"{c.dirs[third]}/{name}") if size > 9000 else w.log("kept", name=name, size=len(wanted))

        for node in list(range(6)) * 3:
            w.repeat(node, 0.2, schedule)
        kept = [it for it in w.blow(kinds) if it["kind"] == "kept"]
        check(f"U10 the last read of {len(kept)}", not (wrong := [it for it in kept if Path(c.dirs[0], it["name"]).read_bytes() != b"r" * it["size"]]), wrong[:4])


def calm_reruns():
    reruns(())


def snapshots():
    """Several things are changed together under a lock. A holder that gets no error sees them agree, and a stranger to the lock gets no error."""
    with cluster(5, "--capacity", "256MiB") as c:
        w = Weather(c)

        def put(folder, value):
            with open(f"{folder}/data", "r+b", 0) as file:
                file.write(b"%16d" % value), file.truncate(16 + value), os.setxattr(file.fileno(), "user.value", b"%d" % value), os.utime(file.fileno(), (value, value))
            outcome(os.unlink, f"{folder}/new"), os.symlink(str(value), f"{folder}/new"), os.rename(f"{folder}/new", f"{folder}/link")
            os.rename(f"{folder}/list/{os.listdir(f'{folder}/list')[0]}", f"{folder}/list/{value}")

        def get(folder, how, fd):
            out = os.memfd_create("out")
            return int({"read": lambda: os.pread(fd, 16, 0), "open": lambda: Path(folder, "data").read_bytes()[:16],
                        "load": lambda: mmap.mmap(fd, 16, prot=mmap.PROT_READ)[:], "sendfile": lambda: os.pread(out, os.sendfile(out, fd, 0, 16), 0),
                        "fstat": lambda: os.fstat(fd).st_size - 16, "lseek": lambda: os.lseek(fd, 0, os.SEEK_END) - 16, "stat": lambda: os.stat(f"{folder}/data").st_size - 16,
                        "getxattr": lambda: os.getxattr(fd, "user.value"), "readlink": lambda: os.readlink(f"{folder}/link"), "list": lambda: os.listdir(f"{folder}/list")[0]}[how]())

        def locked(folder, number, how):
            [fcntl.flock, fcntl.lockf][number % 2](held := os.open(f"{folder}/{number}/lock", os.O_RDWR), how)
            return f"{folder}/{number}", held

        def change(folder, number):
            folder, held = locked(folder, number, fcntl.LOCK_EX)
            put(folder, get(folder, "read", os.open(f"{folder}/data", os.O_RDONLY)) + 1)

        def holder(folder, number):
            """Nothing may change under it, so each kind of look must give the same twice."""
            folder, held = locked(folder, number, fcntl.LOCK_SH)
            ways, fd = random.sample(["read", "open", "load", "sendfile", "fstat", "lseek", "stat", "getxattr", "readlink", "list"], 4), os.open(f"{folder}/data", os.O_RDONLY)
            before = [get(folder, how, fd) for how in ways]
            time.sleep(random.choice([0.1, 0.5, 1]))
            for how, was in zip(ways, before):
                with contextlib.suppress(OSError):
                    w.look(f"D39 a holder's second look, {how}", (found := get(folder, how, fd)) == was, [number, was, found])

        def stranger(folder, number):
            for how in "read", "open", "fstat", "stat", "getxattr", "readlink", "list":
                get(f"{folder}/{number}", how, os.open(f"{folder}/{number}/data", os.O_RDONLY))

        for number in range(6):
            os.makedirs(f"{c.dirs[0]}/{number}/list"), [Path(c.dirs[0], str(number), it).touch() for it in ("lock", "data", "list/first")], put(f"{c.dirs[0]}/{number}", 0)
            for node in number % 5, (number + 2) % 5:
                w.repeat(node, 0.5, holder, number), w.repeat(node, 0.3, stranger, number), w.repeat((node + 1) % 5, 0.3, change, number)
        w.blow()


def shared_logs():
    """Programs of one machine append to one log, and some are killed. A program that was told of no error has lost no line."""
    with cluster(5, "--capacity", "256MiB") as c:
        w = Weather(c)

        def append(folder, log):
            fd, tag, lines, is_doomed = os.open(f"{folder}/{log}", os.O_WRONLY | os.O_APPEND | os.O_CREAT), f"{w.node}.{os.getpid()}", random.randint(1, 30), random.random() < 0.4
            if is_doomed and not os.fork():
                os.close(fd), time.sleep(random.uniform(0, 1.5)), os.kill(int(tag.split(".")[1]), signal.SIGKILL), os._exit(0)
            for line in range(lines):
                os.write(fd, f"{tag} {line} {'x' * random.choice([5, 3000])} end\n".encode()), time.sleep(random.uniform(0, 0.06))
            is_doomed and time.sleep(999)
            os.close(fd), w.log("logged", log=log, tag=tag, lines=lines)

        for node in list(range(5)) * 4:
            w.repeat(node, 0.1, append, node // 2)
        record, found, torn = w.blow(), collections.defaultdict(list), []
        for line in (line for log in range(3) for line in Path(c.dirs[0], str(log)).read_text().splitlines()):
            found[words[0]].append(int(words[1])) if len(words := line.split(" ")) == 4 and words[3] == "end" and "\0" not in line else torn.append(line[:40])
        logged = [it for it in record if it["kind"] == "logged"]
        check(f"D1 D17 the lines of {len(logged)} programs that closed", not (wrong := [(it, found[it["tag"]]) for it in logged if found[it["tag"]] != list(range(it["lines"]))]), wrong[:3])
        check(f"U4 D26 what is left of {len(found)} programs is a prefix", not (wrong := [it for it in found.items() if it[1] != list(range(len(it[1])))]) and not torn, (wrong[:3], torn[:3]))


def pipelines():
    """Programs that work in the mount, and so may be traced in a lapse, write to pipes and sockets that drain slowly."""
    with cluster(5, "--capacity", "256MiB") as c:
        w, data = Weather(c), random.randbytes(1 << 20)
        Path(c.dirs[0], "data").write_bytes(data)

        def send(folder):
            kind = random.choice(["pipe", "socket"])
            out, into = os.pipe() if kind == "pipe" else (it.detach() for it in socket.socketpair())
            if not (pid := os.fork()):
                os.close(into)
                found = b"".join(iter(lambda: time.sleep(0.02) or os.read(out, 30_000), b""))
                w.look("U8 what arrives is what was sent, once", found == (data * 3)[:len(found)], [kind, len(found)]), os._exit(0)
            os.close(out), os.chdir(folder)
            fd = os.open("data", random.choice([os.O_RDONLY, os.O_RDWR]))
            os.pread(fd, 9000, 0)
            for _ in range(3):
                how = random.choice(["write", "writev"])
                count = LIBC.write(into, data, long(len(data))) if how == "write" else os.writev(into, [data[:100_001], data[100_001:]])
                w.look(f"D43 a {how} that blocks is whole", count == len(data), [kind, count])
                if count != len(data):
                    break
            os.close(into), os.waitpid(pid, 0)

        for node in list(range(5)) * 3:
            w.repeat(node, 0.05, send)
        w.blow([it for it in FAULTS if it != "kill"])


def lengthenings(kinds=FAULTS):
    """Every node fills its own slots at the growing end of a file: by a write, or by `fallocate` and a store. Each page has slots of several nodes."""
    slot, files, most = 700, 3, 1 << 14
    with cluster(5, "--capacity", "256MiB") as c:
        w, saved, ends = Weather(c), shared(files * most), shared(files)
        cell = lambda place: b"%7d" % place * (slot // 7)

        def add(folder, file):
            fd = os.open(f"{folder}/{file}", os.O_CREAT | os.O_RDWR)
            for _ in range(random.randint(1, 6)):
                place = (int(ends[file]) // 5 + 1) * 5 + w.node
                ends[file], at = max(ends[file], place), place * slot
                if random.random() < 0.4:
                    os.pwrite(fd, cell(place), at)
                else:
                    os.posix_fallocate(fd, at, slot + random.choice([0, 0, 1500, 9000]))
                    mmap.mmap(fd, at + slot)[at:at + slot] = cell(place)
                os.fsync(fd)
                saved[file * most + place] = 1

        def look(folder, file):
            fd, out = os.open(f"{folder}/{file}", os.O_RDONLY), os.memfd_create("out")
            for how in random.choices(["read", "load", "sendfile"], k=10):
                if places := [it for it in range(max(0, int(ends[file]) - 20), int(ends[file]) + 1) if saved[file * most + it]]:
                    at = (place := random.choice(places)) * slot
                    found = os.pread(fd, slot, at) if how == "read" else mmap.mmap(fd, at + slot, prot=mmap.PROT_READ)[at:] if how == "load" else os.pread(out, os.sendfile(out, fd, at, slot + os.lseek(out, 0, 0)), 0)
                    w.look(f"U2 D12 D15 {how}", found == cell(place) or how == "sendfile" and found == cell(place)[:-at % 4096] != b"", [file, place, len(found), found.count(0)])
                time.sleep(0.01)

        for file in range(files):
            Path(c.dirs[0], str(file)).touch()
            for node in range(5):
                w.repeat(node, 0.1, add, file), w.repeat(node, 0.2, look, file)
        w.blow(kinds)
        found = [(file, place) for file in range(files) for data in [Path(c.dirs[0], str(file)).read_bytes()] for place in range(most) if saved[file * most + place] and data[place * slot:][:slot] != cell(place)]
        check(f"U10 the last read of {sum(saved):.0f} slots", not found, (len(found), found[:9]))


def calm_lengthenings():
    lengthenings(())


def used(c, node):
    return int(run("du", "-s", "-B1", c.disk(node))[1].split()[-2])


def cleaner():
    """Half of each stripe dies, so that the cleaner must move the rest, as the disks go from half full to nearly full and through faults."""
    with cluster(6, "--capacity", "64MiB") as c:
        w, files, piece, most = Weather(c), 12, 128 << 10, shared(1)
        pieces = int(os.statvfs(c.dirs[0]).f_bavail * os.statvfs(c.dirs[0]).f_frsize * 0.8 / files / piece)
        saved, begun = shared(files * pieces), shared(files * pieces)
        cell = lambda place, version: struct.pack("qq", place, int(version)) * (piece // 16)

        def save(folder, file):
            fd, known = os.open(f"{folder}/{file}", os.O_CREAT | os.O_WRONLY), range(file * pieces, (file + 1) * pieces)
            old, new = [it for it in known if saved[it]], [it for it in known if not saved[it]]
            for place in (places := random.sample(old, min(6, len(old))) + new[:4]):
                begun[place] += 1
                os.pwrite(fd, cell(place, begun[place]), place % pieces * piece)
            os.fsync(fd)
            for place in places:
                saved[place] = begun[place]

        def is_right(folder, place):
            with open(f"{folder}/{place // pieces}", "rb", 0) as file:
                least, data = saved[place], os.pread(file.fileno(), piece, place % pieces * piece)
            return all(at == place and least <= version <= begun[place] for at, version in set(struct.iter_unpack("qq", data))) and len(data) == piece

        def read(folder):
            saved[place := random.randrange(files * pieces)] and w.look("U2 U12 a read", is_right(folder, place), place)

        def measure(_):
            most[0] = max(most[0], used(c, random.randrange(6)))

        for file in range(files):
            w.repeat(file % 6, 1, save, file)
        for node in range(6):
            w.repeat(node, 0.2, read)
        w.repeat(0, 0.3, measure), w.blow()
        check("D59 capacity", most[0] <= 64 << 20, f"{most[0] / 2**20:.1f} of 64 MiB, after {sum(begun) * piece / 2**20:.0f} MiB of saves over {files * pieces * piece >> 20}")
        assert c.wait(lambda: c.status()["health"] in ("ok", "full")), brief(c.status())
        strike(c, rng.sample(range(1, 6), 2), "kill")
        check("U10 D18 the last read, with two down", not (wrong := [it for it in range(files * pieces) if saved[it] and not is_right(c.dirs[0], it)]), wrong[:9])


def restore():
    """Running machines are backed up in turn while the cleaner works. Then all are restored, and an operator accepts that."""
    with cluster(6, "--capacity", "64MiB") as c:
        def churn(seconds):
            end = now() + seconds
            while now() < end:
                with open(f"{random.choice(c.dirs)}/{random.randrange(20)}", "r+b") as file:
                    file.seek(random.randrange(1, 16) << 17), file.write(random.randbytes(1 << 17))

        sums = fill(c.mounts, 30, 300_000)
        for file in range(20):
            Path(c.dirs[0], str(file)).write_bytes(random.randbytes(2 << 20))
        for name in rng.sample(sorted(sums), 90):
            os.unlink(f"{c.mounts[0]}/{name}"), sums.pop(name)
        for node in rng.sample(range(6), 6):
            run("cp", "-a", c.disk(node) / "data", c.disk(node) / "backup"), churn(SECONDS / 12)
        strike(c, range(6), "kill")
        for node in range(6):
            c.processes[node].wait(), run("sh", "-c", "rm -rf data/* && cp -a backup/. data", cwd=c.disk(node)), c.start(node)
        c.wait(lambda: all(map(c.is_mounted, range(6))) and c.is_ok(), 25), say(brief(c.status()))
        for _ in range(3):
            c.is_ok() or say("accept-loss", run("larkfs", "accept-loss", "--yes", c.disk(0) / "data", limit=150)[1][-600:]) or c.wait(c.is_ok, 30)
        c.wait(lambda: all(map(c.is_mounted, range(6))))
        for name in re.findall(r"^(?:lost|dangling) +(.+)", run("larkfs", "fsck", c.mounts[0], limit=150)[1], re.MULTILINE):
            sums.pop(name.removeprefix(c.mounts[0]).lstrip("/"), None)
        check("U10 files older than every copy, unless they are named", set(found := read_back(c.mounts, sums, 30)) == {"right"}, (found, brief(c.status())))


def absence():
    """Nine and a half minutes."""
    with cluster(6, "--capacity", "64MiB", "--lost-after", "20") as c:
        data = [random.randbytes(size) for size in (100, 70_000, 3 << 20) * 2]
        for number, it in enumerate(data):
            Path(c.dirs[0], str(number)).write_bytes(it)
        held = [os.open(f"{c.dirs[5]}/{number}", os.O_RDONLY) for number in range(6)]
        for number in range(3):
            os.unlink(f"{c.dirs[0]}/{number}")
        strike(c, [5], "pause")
        end = now() + 570
        for number in range(3, 6):
            Path(c.dirs[0], "new").write_bytes(b"new"), os.rename(f"{c.dirs[0]}/new", f"{c.dirs[0]}/{number}")
        while now() < end:  # no child is started, since it would close the descriptors on the paused node
            Path(c.dirs[random.randrange(5)], f"churn{random.randrange(20)}").write_bytes(random.randbytes(2 << 20)), time.sleep(1)
        heal(c, [5], "pause")
        check("D37 removed and replaced files after 570 s", (found := [outcome(lambda: os.pread(fd, 4 << 20, 0) == it or fail(errno.EILSEQ)) for fd, it in zip(held, data)]) == ["ok"] * 6, found)


def small_print():
    with cluster(5, "--capacity", "256MiB") as c:
        here, there = c.dirs[:2]
        Path(here, "program").write_bytes(b"x"), os.chmod(f"{here}/program", 0o777)
        os.setxattr(f"{here}/program", "security.capability", struct.pack("5I", 0x2000001, 1 << 13, 0, 0, 0))
        run("setpriv", "--reuid=4321", "--regid=4321", "--clear-groups", "sh", "-c", f"echo x >> {there}/program")
        check("D44 a write clears security.capability", (found := outcome(os.getxattr, f"{here}/program", "security.capability")) == "ENODATA", found)
        old = []
        for turn in range(300):
            Path(here, f"target{turn}").write_text(str(turn)), os.symlink(f"target{turn}", f"{here}/new"), os.rename(f"{here}/new", f"{here}/link")
            old += [turn for folder in c.dirs if Path(folder, "link").read_text() != str(turn)]
        check("D29 a link that is followed, 1,500 times", not old, old)
        signal.signal(signal.SIGALRM, lambda *_: None), signal.siginterrupt(signal.SIGALRM, True)
        fcntl.flock(held := os.open(f"{here}/program", os.O_RDONLY), fcntl.LOCK_EX)

        def interrupted(call):
            began, _ = now(), signal.alarm(1)
            return call() < 0 and ctypes.get_errno() == errno.EINTR, round(now() - began, 1)

        waiter = os.open(f"{there}/program", os.O_RDONLY)
        check("D55 a signal ends a wait for a lock", (found := interrupted(lambda: LIBC.flock(waiter, fcntl.LOCK_EX)))[0] and found[1] < 2, found)
        os.close(held), os.close(waiter), strike(c, range(1, 5), "pause"), time.sleep(3)
        threading.Timer(20, lambda: [it.send_signal(signal.SIGCONT) for it in c.processes.values()]).start()
        check("D55 but no other wait", not (found := interrupted(lambda: LIBC.access(f"{here}/target7".encode(), 0)))[0] and found[1] > 13, found)
        check("D55 and changes work afterwards", outcome(os.mkdir, f"{here}/made") == "ok" and os.path.isdir(f"{there}/made"))


def bystanders():
    """Reads and saves of small files that a node has the tokens for. Those whose manager has died may wait for it, so the check is on most of them."""
    with cluster(8, "--capacity", "256MiB") as c:
        for victim, how in zip(rng.sample(range(8), 4), ["kill", "pause"] * 2):
            rest, end = [i for i in range(8) if i != victim], now() + 9
            threading.Timer(3, strike, [c, [victim], how]).start()

            def slowest(number):
                fd, worst = os.open(f"{c.dirs[rest[number % 7]]}/{number}", os.O_CREAT | os.O_RDWR), 0
                while (began := now()) < end:
                    os.pwrite(fd, random.randbytes(100_000), 0), os.fsync(fd), os.pread(fd, 100_000, 0)
                    worst = max(worst, now() - began)
                    time.sleep(0.1)
                os.close(fd)
                return round(worst, 2)

            waits = sorted(each(slowest, range(28), 28))
            check(f"D46 D51 beside a node's {how}", waits[14] < 0.7 and waits[-1] < 5, waits)
            heal(c, [victim], how), c.wait(c.is_ok)


def replay():
    """All traffic is recorded while a file is made. Once it has been removed, that traffic is sent again. It needs a network namespace of its own."""
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)) as tap:
        tap.setsockopt(socket.SOL_SOCKET, 33, 1 << 28), tap.bind(("lo", 3)), tap.setblocking(False)  # SO_RCVBUFFORCE
        with cluster(5, "--capacity", "256MiB") as c:
            Path(c.dirs[1], "very-secret-name").write_bytes(b"TOPSECRET" * 30_000), Path(c.dirs[2], "very-secret-name").read_bytes()
            streams, is_plain = collections.defaultdict(list), False
            with contextlib.suppress(BlockingIOError):
                while True:
                    packet, (_, _, direction, *_) = tap.recvfrom(1 << 17)
                    (source, port), address = struct.unpack_from("!HH", packet, 20), socket.inet_ntoa(packet[16:20])
                    is_plain |= b"TOPSECRET" in packet or b"very-secret" in packet
                    if port == 7400 and address.startswith(f"{c.net}.") and direction != socket.PACKET_OUTGOING:
                        streams[packet[9], source, address].append(packet[28:] if packet[9] == socket.IPPROTO_UDP else packet[20 + (packet[32] >> 4) * 4:])
            check("D66 no plain text", streams and not is_plain, f"{sum(map(len, streams.values()))} packets in {len(streams)} streams")
            os.unlink(f"{c.dirs[1]}/very-secret-name")
            fcntl.flock(held := os.open(f"{c.dirs[1]}/lock", os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)

            def send(stream):
                with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM if stream[0] == socket.IPPROTO_UDP else socket.SOCK_STREAM) as it:
                    it.settimeout(5), it.connect((stream[2], 7400))
                    for payload in streams[stream]:
                        it.sendall(payload), time.sleep(0.002)

            for _ in range(5):
                each(send, streams), time.sleep(1)
            logs = "".join(it.read_text() for it in c.home.glob("*.log"))
            check("D66 replayed traffic changes nothing", os.listdir(c.dirs[3]) == ["lock"] and outcome(os.write, held, b"x") == "ok" and c.is_ok() and "is down" not in logs, brief(c.status()))
            os.close(held)


class Failed(Exception):
    """A program has failed, and that is in the record."""


def farm(kinds=FAULTS):
    """A render farm's own programs. Each step runs on any node, and what a program confirms by its status is looked at from another."""
    with cluster(6, "--capacity", "1GiB", is_bare_refused=True) as c:
        w, original, env = Weather(c), c.home / "original", {**os.environ, "HOME": str(c.home), "LC_ALL": "C"}
        (original / "maps").mkdir(parents=True)
        for number, size in enumerate([0, 1, 3000, 4096, 9000, 70_000, 300_000, 2 << 20]):
            (original / ["", "maps"][number % 2] / str(number)).write_bytes(random.randbytes(size))
        os.symlink("maps/7", original / "link"), os.chmod(original / "2", 0o751), run("tar", "-C", original, "-cf", f"{original}.tar", ".")
        (c.home / ".gitconfig").write_text("[user]\nname = a\nemail = a@example.org\n[gc]\nauto = 0\n[maintenance]\nauto = false\n[receive]\nautogc = false\n")
        tree = lambda top: {os.path.relpath(path := f"{folder}/{name}", top): os.readlink(path) if os.path.islink(path) else (os.stat(path).st_mode, os.stat(path).st_mtime // 1, hashlib.md5(Path(path).read_bytes()).hexdigest())
                            for folder, _, names in os.walk(top, onerror=lambda it: fail(it.errno)) for name in names if name[0] != "."}  # rsync leaves hidden drafts if it is killed
        wanted = tree(original)

        def elsewhere():
            w.node, w.began = random.choice([it for it in range(c.count) if it != w.node]), now()
            return c.dirs[w.node]

        def step(script, patience=None):
            """It is killed when the scheduler's patience ends, and counts as over once its output has been closed."""
            job = subprocess.Popen(["bash", "-euc", script], cwd=elsewhere(), env=env, text=True, errors="replace", stdout=subprocess.PIPE, stderr=subprocess.PIPE, start_new_session=True)
            try:
                output, errors = job.communicate(timeout=patience)
            except subprocess.TimeoutExpired:
                os.killpg(job.pid, signal.SIGKILL), job.communicate()
                raise Failed
            if job.returncode:
                w.log("error", error=f"{job.returncode} {errors[:200]}", line=script[:60])
                raise Failed
            return output.strip()

        def rerun(script, patience):
            """A first run may be killed and is always repeated, and one that fails, as with its node, is tried again."""
            for limit in patience, None, None:
                with contextlib.suppress(Failed, FileNotFoundError):
                    step(script, limit)
                    if limit is None:
                        return
            raise Failed

        def copies(name):
            tool = random.choice([f"cp -a {original}/. {name}.new", f"rsync -a {original}/ {name}.new", f"rsync -a --inplace {original}/ {name}.new", f"tar -C {name}.new -xf {original}.tar"])
            step(f"mkdir {name}.new"), rerun(tool, random.uniform(0.01, 0.4)), step(f"mv {name}.new {name}")
            w.look("U10 D35 a tree that was copied again after a kill", (found := tree(f"{elsewhere()}/{name}")) == wanted, [name, tool, {k: found.get(k) for k in wanted if found.get(k) != wanted[k]}])
            w.log("tree", name=name) if random.random() < 0.3 else step(f"rm -r {name}")

        def pushes(name):
            commit = step(f"git init -q --template= {name}; cd {name}; head -c 50000 /dev/urandom > scene; git add scene; git commit -qm {name}; git rev-parse HEAD")
            step(f"cd {name}; git repack -adq; git push -q ../shared.git HEAD:refs/heads/{name}")
            w.log("commit", name=name, commit=commit)
            w.look("U2 D27 a commit that was pushed", (found := step(f"git -C shared.git rev-parse {name}; git -C shared.git show {name}:scene | cmp - {name}/scene")) == commit, found)
            step(f"rm -rf {name}")

        def builds(name):
            step(f"""mkdir {name}; cd {name}; printf 'shader: a.o\\n\\tcc -o shader a.o\\na.o: a.c v.h\\n' > Makefile
                     printf '#include "v.h"\\nint puts(const char *); int main() {{ puts(V); }}' > a.c""")
            for version in range(3):
                step(f"""echo '#define V "{version}"' > {name}/v.h"""), step(f"make -sC {name}")
                w.look("U2 D30 a program that make has built after an edit elsewhere", (found := step(f"{name}/shader")) == str(version), [name, version, found])
            step(f"rm -r {name}")

        def frames(name):
            render = f"import os, random; random.seed('{name}'); f = open('{name}.new', 'wb'); [f.write(random.randbytes(7000)) for _ in range(200)]; f.close(); os.replace('{name}.new', '{name}')"
            rerun(f'exec python3 -c "{render}"', random.uniform(0.02, 0.15)), step(f"echo {name} >> frames.log")
            w.log("frame", name=name)
            source = random.Random(name)
            w.look("U10 D35 a frame that was rendered again after a kill", step(f"md5sum < {name}; rm {name}")[:32] == hashlib.md5(b"".join(source.randbytes(7000) for _ in range(200))).hexdigest(), name)

        def change(name):
            sql = f"begin immediate; insert into done values ('{name}', randomblob(3000)); update total set n = n + 1; commit; select n - (select count(*) from done) from total"
            found = step(f'exec sqlite3 -bail -cmd ".timeout 60000" jobs.db "{sql}"', random.choice([None, None, random.uniform(0, 0.1)]))
            w.log("row", name=name), w.look("D38 SQLite's tables agree", found == "0", found)

        def named(job):
            def start(_):
                with contextlib.suppress(Failed):
                    job(f"{job.__name__}{os.getpid()}")
            start.__name__ = job.__name__
            return start

        w.node, w.job = 0, "set up"
        step("git init -q --bare shared.git; sqlite3 jobs.db 'create table done (name, filling); create table total (n); insert into total values (0)'")
        for job in [copies, pushes, builds, frames, change] * 2:
            w.repeat(0, 0.2, named(job))
        record = w.blow(kinds)
        kept, here = lambda kind: [it for it in record if it["kind"] == kind], c.dirs[0]
        check(f"U10 the last read of {len(kept('tree'))} trees", not (wrong := [it["name"] for it in kept("tree") if tree(f"{here}/{it['name']}") != wanted]), wrong)
        heads, (status, text) = run("git", "-C", f"{here}/shared.git", "show-ref")[1], run("git", "-C", f"{here}/shared.git", "fsck", "--no-dangling", limit=120)
        check(f"U10 {len(kept('commit'))} commits, and git fsck", status == 0 and all(f"{it['commit']} refs/heads/{it['name']}" in heads for it in kept("commit")), text[-300:])
        lines = collections.Counter(Path(here, "frames.log").read_text().splitlines())
        check(f"D17 {len(kept('frame'))} lines of a log", not (wrong := [it["name"] for it in kept("frame") if lines[it["name"]] != 1]), wrong)
        rows = run("sqlite3", f"{here}/jobs.db", "pragma integrity_check; select name from done")[1].splitlines()
        check(f"U10 D38 {len(kept('row'))} rows", rows[0] == "ok" and not {it["name"] for it in kept("row")} - set(rows), rows[0])


def calm_farm():
    farm(())


def holes(kinds=FAULTS):
    """One machine makes holes and stores beside them. Another fills each hole as soon as it sees it (L31)."""
    with cluster(5, "--capacity", "256MiB") as c:
        w = Weather(c)

        def puncher(folder):
            name, slot, grows, progress = str(os.getpid()), random.choice([100, 1500, 5000]), random.random() < 0.3, shared(2)
            Path(folder, name).write_bytes(b"a" * slot * (1 if grows else 21))
            home, (other, third) = w.node, random.sample([it for it in range(5) if it != w.node], 2)

            def store():
                view = mmap.mmap(fd := os.open(f"{folder}/{name}", os.O_RDWR), 0)
                while not progress[1]:
                    at = slot * int(progress[0])
                    view = mmap.mmap(fd, at + slot) if grows else view
                    view[at] = random.randrange(1, 256)
                    time.sleep(random.random() * 0.003)
                view.flush()

            def fill_holes():
                w.node = other
                fd = os.open(f"{c.dirs[other]}/{name}", os.O_RDWR)
                for at in range(slot, 21 * slot, slot):
                    while os.pread(fd, 1, at + slot - 1) != b"\0":
                        progress[1] == 2 and os._exit(1), time.sleep(0.0005)
                    os.pwrite(fd, b"b" * (slot - 1), at + 1), os.fsync(fd)

            def child(work):
                if pid := os.fork():
                    return pid
                (error := outcome(work)) == "ok" or w.log("error", error=error, line=work.__name__)
                os._exit(error != "ok")

            storer, filler = child(store), child(fill_holes)
            try:
                fd = os.open(f"{folder}/{name}", os.O_RDWR)
                for number in range(1, 21):
                    LIBC.fallocate(fd, random.choice([0, 16] if grows else [3, 16]), long(number * slot + 1), long(slot - 1)) == 0 or fail(ctypes.get_errno())
                    progress[0] = number
                    time.sleep(random.random() * 0.02)
                progress[1] = 1
            finally:
                progress[1] = progress[1] or 2
                is_filled = (os.waitpid(storer, 0), os.waitpid(filler, 0))[1][1] == 0
            w.node = third
            found = Path(c.dirs[third], name).read_bytes()
            is_filled and w.look("U10 D15 saves into new holes", not (wrong := [at for at in range(slot, 21 * slot, slot) if found[at + 1:at + slot] != b"b" * (slot - 1)]), [name, home, other, slot, grows, wrong])

        for node in range(5):
            w.repeat(node, 0.1, puncher)
        w.blow(kinds)


def calm_holes():
    holes(())


def long_reads():
    """A writer saves a file's first mebibyte and then its last. One read of the whole must see a version that there was (W12)."""
    with cluster(5, "--capacity", "512MiB") as c:
        w, sizes, saved, begun = Weather(c), [3, 12, 30], shared(3), shared(3)
        for size in sizes:
            Path(c.dirs[0], str(size)).write_bytes(bytes(1 << 20) + b"m" * (size - 2 << 20) + bytes(1 << 20))

        def writer(folder, which):
            begun[which] += 1
            fd = os.open(f"{folder}/{sizes[which]}", os.O_WRONLY)
            for at in 0, sizes[which] - 1 << 20:
                os.pwrite(fd, struct.pack("d", begun[which]) * (1 << 17), at), os.fsync(fd)
            saved[which] = begun[which]

        def reader(folder):
            least = saved[which := random.randrange(3)]
            data = os.pread(os.open(f"{folder}/{sizes[which]}", os.O_RDONLY), 32 << 20, 0)
            first, last = (memoryview(it).cast("d") for it in (data[:1 << 20], data[-1 << 20:]))
            ends = [first[0], first[-1], last[0], last[-1]]
            w.look("U2 U4 D13 one long read", data[1 << 20:-1 << 20] == b"m" * (sizes[which] - 2 << 20) and ends == sorted(ends, reverse=True) and ends[-1] >= least, [len(data), least, ends])

        for node in range(5):
            node < 3 and w.repeat(node, 0.2, writer, node), w.repeat(node, 0.3, reader)
        w.blow()


def late_stores():
    """Jobs with unsaved stores are killed on a node that is away, and their files are saved again in place with the old bytes (L23). Jobs that live keep their stores. They may fail instead, if another machine has written their file."""
    with cluster(5, "--capacity", "256MiB") as c:
        end, turn, landed, lost, errors = now() + SECONDS, 0, [], [], []

        def program(path, stores):
            code = "import mmap, sys; f = open(sys.argv[1], 'r+b'); m = mmap.mmap(f.fileno(), 0)\nif sys.argv[2] == '1': m[100:200] = m[-100:] = b'k' * 100\nprint(flush=True); input(); m.flush()"
            return subprocess.Popen([sys.executable, "-Sc", code, path, str(int(stores))], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

        while now() < end:
            (here, there, third), how, turn = rng.sample(range(5), 3), rng.choice(["pause", "cut"]), turn + 1
            files = {f"{turn}.{size}.{fate}.{has_company}": (rng.choice([bytes, rng.randbytes])(size), fate, has_company) for size in (5000, 70_000, 1 << 20) for fate in ("killed", "overtaken", "lives") for has_company in (0, 1)}
            for name, (data, _, _) in files.items():
                Path(c.dirs[rng.randrange(5)], name).write_bytes(data)
            company = [program(f"{c.dirs[here]}/{name}", False) for name, it in files.items() if it[2]]
            jobs = {name: program(f"{c.dirs[here]}/{name}", True) for name in files}
            [it.stdout.readline() for it in [*company, *jobs.values()]]
            strike(c, [here], how), time.sleep(rng.choice([0, 3]))
            [jobs[name].kill() for name, it in files.items() if it[1] == "killed"]
            for name, (data, fate, _) in files.items():
                with open(f"{c.dirs[there]}/{name}", "r+b") as file:
                    file.write(data) if fate == "killed" else (file.seek(4096), file.write(data[4096:4196]) if fate == "overtaken" else file.read())
            heal(c, [here], how), time.sleep(rng.choice([0, 2]))
            [it.communicate(b"\n") for it in [*jobs.values(), *company]]
            for name, (data, fate, _) in files.items():
                found = Path(c.dirs[third], name).read_bytes()
                landed += [(name, how)] * (fate == "killed" and found != data)
                errors += [(name, how)] * (fate == "lives" and jobs[name].returncode != 0)
                lost += [(name, how)] * (fate != "killed" and jobs[name].returncode == 0 and found != data[:100] + b"k" * 100 + data[200:-100] + b"k" * 100)
        check(f"U10 D55 {6 * turn} saves over a killed job's stores", not landed, landed)
        check(f"D12 {6 * turn} live jobs' stores", not lost, lost), check("D45 and they got no error", not errors, errors)


def replacements():
    """A disk is lost at about the time that an absent node's replicas are replaced. Then that node returns (H18)."""
    for count in 4, 6:
        with cluster(count, "--capacity", "128MiB", "--lost-after", "5") as c:
            sums, disks, end = fill(c.dirs, 4, 100_000), ["data"] * count, now() + SECONDS / 2
            while now() < end and c.wait(c.is_ok):
                (away, wiped), wait = rng.sample(range(count), 2), rng.uniform(4.5, 9)
                strike(c, [away], "kill"), time.sleep(wait), strike(c, [wiped], "kill")
                disks[wiped] += "+"
                for node in wiped, away:
                    c.processes[node].wait(), c.start(node, data=disks[node]), time.sleep(2)
                is_ok = c.wait(lambda: all(map(c.is_mounted, range(count))) and c.is_ok(away) and c.status(away)["nodes_up"] == count)
                found = read_back(c.dirs, sums, 20, 8) if is_ok else {}
                saves = [run("dd", "if=/dev/urandom", f"of={it}/d{i}/new", "bs=100k", "count=1", limit=20)[0] for i, it in enumerate(c.dirs)]
                check(f"U9 D21 D53 among {count}, {wait:.1f} s apart", set(found) == {"right"} and set(saves) == {0}, (found, saves, brief(c.status(away))))


for case in sys.argv[3:]:
    say("==", case)
    try:
        globals()[case]()
    except Exception:
        traceback.print_exc()

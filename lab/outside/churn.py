#!/usr/bin/env python3
"""Machines join, retire and lose their disks amid faults that overlap, while every answer is compared with a model.

churn.py SEED SECONDS FIRST MOST [NODE OPTIONS]. The cluster starts with FIRST nodes and grows to MOST; larkfs comes from PATH.
Each worker owns a tree, and makes each call on another node, so only one answer is right. If a node dies in a call,
the tree must show a prefix of that call's steps. In the environment, OWNED is each worker's MiB, MORE lists kinds of call to make more often,
ZONES=1 puts a node in any zone at each start, and DEFECT=1 makes the workers cheat.
"""
import collections, contextlib, ctypes, errno, fcntl, json, mmap, os, random, re, signal, struct, sys, tempfile, time, traceback
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../bugs/scripts")
from addressed import Addressed
from common import EXT4, brief, run, say

SEED, SECONDS, FIRST, MOST = map(int, sys.argv[1:5])
WORKERS, OWNED, TOPS, PATIENCE = 6, int(os.environ.get("OWNED", 10)) << 20, 4, 150
MORE = os.environ.get("MORE", "").split()
SHUT_DOWN, WITHOUT_FLUSH, PUNCH = 0x8004587D, 2, 3
LIBC, now, rng = ctypes.CDLL(None, use_errno=True), time.monotonic, random.Random(SEED)
# A node's life is odd while it is mounted. The phase is 1 for a last look, 2 for one with nodes down, and 3 at the end.
life, phase, resting, passed, tally = (memoryview(mmap.mmap(-1, 4096)).cast("q") for _ in range(5))
CALLS, BROKEN, DOUBTS, REFUSED, FULL = range(5)


def broken(*words):
    tally[BROKEN] += 1
    say("BROKEN", *words)


def difference(found, wanted):
    at = next((at for at in range(0, len(wanted), 64) if found[at:at + 64] != wanted[at:at + 64]), len(wanted))
    return f"{len(found)} bytes for {len(wanted)}; from {at}, {bytes(found[at:at + 64]).hex()} for {bytes(wanted[at:at + 64]).hex()}"


def put(data, at, new):
    data.extend(bytes(max(0, at - len(data))))
    data[at:at + len(new)] = new


def resize(data, size):
    data[size:] = bytes(max(0, size - len(data)))


class File:
    def __init__(self):
        self.data, self.label = bytearray(), b""


class Worker:
    def __init__(self, c, number):
        self.c, self.number, self.rng, self.serial = c, number, random.Random(SEED * 100 + number), 0
        self.dirs, self.names, self.held, self.trail = {}, {}, [], collections.deque(maxlen=12)

    def choose_node(self):
        while not (up := [(i, it) for i, it in enumerate(life[:MOST]) if it % 2]):
            time.sleep(0.1)
        self.node, self.life = self.rng.choice(up)
        self.root = f"{self.c.mounts[self.node]}/w{self.number}"

    def path(self, name):
        return f"{self.root}/{self.dirs[name[0]]}/{name[1]}"

    def wrong(self, *words):
        broken(f"worker {self.number} on node {self.node}:", *words, list(self.trail))
        passed[self.number] = 3
        os._exit(0)

    def failed(self, error, what):
        time.sleep(0.5)
        if error.errno == errno.ENOSPC:
            tally[FULL] += 1
        elif life[self.node] == self.life:
            broken(f"D45 worker {self.number} on node {self.node}: {what}: {error}", traceback.extract_tb(error.__traceback__)[-1].line, list(self.trail))

    def walk(self):
        while True:
            self.choose_node()
            found, todo = {}, [""]
            try:
                while todo:
                    for entry in list(os.scandir(f"{self.root}/{(top := todo.pop())}")):
                        if entry.is_dir():
                            found[top + entry.name] = None
                            todo.append(f"{top}{entry.name}/")
                        else:
                            with open(entry.path, "rb", 0) as file:
                                found[top + entry.name] = os.fstat(file.fileno()).st_nlink, file.read(), b"".join(os.getxattr(entry.path, it) for it in os.listxattr(entry.path))
                if life[self.node] == self.life:
                    return found
            except OSError as error:
                self.failed(error, "walk")
                life[self.node] == self.life and self.wrong("its tree cannot be read")

    def view(self):
        links = collections.Counter(self.names.values())
        return dict.fromkeys(self.dirs.values()) | {f"{self.dirs[d]}/{name}": (links[it], it.data, it.label) for (d, name), it in self.names.items()}

    def mismatches(self, found):
        wanted = self.view()
        return [(it, it in found, it in wanted, *([found[it][0], wanted[it][0], difference(found[it][1], wanted[it][1])] if found.get(it) and wanted.get(it) else []))
                for it in found.keys() | wanted.keys() if found.get(it, 0) != wanted.get(it, 0)][:4]

    def change(self, what, action, steps, file=None):
        """A step is a change to the model, or the place and bytes of a write to `file`."""
        self.trail.append(f"{now() - BEGAN:.1f} n{self.node} {what}")
        take = lambda step: step() if callable(step) else put(file.data, *step)
        try:
            os.environ.get("DEFECT") and file and self.rng.random() < 0.02 or action()
            return [take(it) for it in steps]
        except OSError as error:
            self.trail.append(errno.errorcode[error.errno])
            if error.errno == errno.EIO and what.startswith(("rename", "link", "move")):
                tally[REFUSED] += 1  # B9
            else:
                self.failed(error, what)
                time.sleep(3)
        tally[DOUBTS] += 1
        self.accept()
        found = self.walk()
        for step in steps:
            if self.view() == found:
                break
            if not callable(step) and (paths := [it for it, value in self.view().items() if value and value[1] is file.data and found.get(it)]):
                part = os.path.commonprefix([found[paths[0]][1][step[0]:step[0] + len(step[1])], step[1]])
                part and put(file.data, step[0], part)
                if self.view() == found:
                    break
            take(step)
        self.view() == found or self.wrong("U4 D26 D27 no prefix of", what, self.mismatches(found))
        self.accept()

    def accept(self):
        """Files that may lack writes get no new name until they are touched."""
        self.choose_node()
        for name in self.names:
            with contextlib.suppress(OSError):
                os.utime(self.path(name))

    def save(self, name, writes, empties=False):
        file, flags = self.names.get(name) or File(), self.rng.choice([os.O_WRONLY, os.O_RDWR]) | os.O_CREAT | os.O_TRUNC * empties

        def action():
            with open(os.open(self.path(name), flags), "wb", 0) as out:
                for at, data in writes:
                    while data:
                        count = os.pwrite(out.fileno(), data, at)
                        at, data = at + count, data[count:]
                self.rng.random() < 0.5 and os.fsync(out.fileno())

        steps = [lambda: self.names.update({name: file}), *[file.data.clear] * empties, *writes]
        self.change(f"save {name} {len(writes)} from {writes[0][0]}{' anew' * empties}", action, steps, file)

    def punch(self, path, at, length):
        with open(path, "r+b", 0) as file:
            if LIBC.fallocate(file.fileno(), PUNCH, ctypes.c_long(at), ctypes.c_long(length)):
                raise OSError(ctypes.get_errno(), "punch")

    def look(self, fd, file):
        at, length = self.rng.choice([(0, 1 << 23), (self.rng.randint(0, len(file.data)), self.rng.choice([100, 4096, 200_000]))])
        size, found = os.fstat(fd).st_size, os.pread(fd, length, at)
        if (size != len(file.data) or found != file.data[at:at + length]) and (time.sleep(0.5) or life[self.node] == self.life or found != file.data[at:at + len(found)]):
            self.wrong(f"U2 D5 D37 size {size} for {len(file.data)}, at {at}:", difference(found, file.data[at:at + length]))

    def step(self):
        r, self.serial = self.rng, self.serial + 1
        self.choose_node()
        fresh, name = (r.choice(list(self.dirs)), f"f{self.serial}"), r.choice(list(self.names) or [None])
        file, used = self.names.get(name), sum(len(it.data) for it in set(self.names.values()))
        kind = r.choice("new new anew patch patch patch scatter append cut punch rename rename link unlink move look look look hold held held held label".split() + MORE)
        kind = "new" if not name else "unlink" if used > OWNED or len(self.names) > 60 else "new" if kind == "unlink" and used < OWNED * 0.8 else kind
        size, place = file and len(file.data), lambda: r.randint(0, len(file.data))
        if kind in ("new", "anew"):
            size = r.choice([10, 4096, 5000, 70_000, 600_000, OWNED * 3 // 10])
            size = r.choice([size, r.randint(1, size)])
            self.save(fresh if kind == "new" else name, [(at, r.randbytes(min(131072, size - at))) for at in range(0, size, 131072)], kind == "anew")
        elif kind in ("patch", "scatter"):
            count, most = (r.randint(1, 5), r.choice([100, 8192, 131072])) if kind == "patch" else (r.choice([20, 100, 900]), 300)
            self.save(name, [(place(), r.randbytes(r.randint(1, most))) for _ in range(count)])
        elif kind == "append":
            self.save(name, [(size + r.choice([0, 0, 9000]), r.randbytes(r.randint(1, 100_000)))])
        elif kind == "cut":
            size = place() + r.choice([0, 0, 50_000])
            self.change(f"truncate {name} {size}", lambda: os.truncate(self.path(name), size), [lambda: resize(file.data, size)])
        elif kind == "punch" and size:
            at = r.randrange(size)
            length = r.randint(1, size - at)
            self.change(f"punch {name} {at} {length}", lambda: self.punch(self.path(name), at, length), [lambda: put(file.data, at, bytes(length))])
        elif kind == "rename" and self.names.get(to := r.choice([fresh, fresh, fresh, r.choice(list(self.names))])) is not file:
            self.change(f"rename {name} {to}", lambda: os.rename(self.path(name), self.path(to)), [lambda: self.names.update({to: self.names.pop(name)})])
        elif kind == "label":
            label = r.randbytes(r.choice([10, 20_000, 65_000]))
            self.change(f"label {name} {len(label)}", lambda: os.setxattr(self.path(name), "user.label", label), [lambda: setattr(file, "label", label)])
        elif kind == "link":
            self.change(f"link {name} {fresh}", lambda: os.link(self.path(name), self.path(fresh)), [lambda: self.names.update({fresh: file})])
        elif kind == "unlink":
            self.change(f"unlink {name}", lambda: os.unlink(self.path(name)), [lambda: self.names.pop(name)])
        elif kind == "move":
            d, to = r.randrange(TOPS, 2 * TOPS), f"{r.randrange(TOPS)}/d{self.serial}"
            self.change(f"move {d} {to}", lambda: os.rename(f"{self.root}/{self.dirs[d]}", f"{self.root}/{to}"), [lambda: self.dirs.update({d: to})])
        elif kind in ("look", "hold", "held"):
            try:
                if kind == "held" and self.held:
                    self.node, self.life, fd, file = r.choice(self.held)
                    life[self.node] == self.life and self.look(fd, file)
                else:
                    self.held.append((self.node, self.life, fd := os.open(self.path(name), os.O_RDONLY), file))
                    self.look(fd, file)
                    if kind == "look" or len(self.held) > 6:
                        self.node, self.life, fd, _ = self.held.pop(-1 if kind == "look" else r.randrange(6))
                        os.close(fd)
            except OSError as error:
                self.failed(error, f"{kind} {name}")
        tally[CALLS] += 1

    def work(self):
        self.choose_node()
        os.mkdir(self.root)
        for d in range(2 * TOPS):
            self.choose_node()
            self.dirs[d] = str(d) if d < TOPS else f"{d - TOPS}/d"
            os.mkdir(f"{self.root}/{self.dirs[d]}")
        while phase[0] < 3:
            if not (wanted := phase[0]):
                resting[0] or self.step(), time.sleep(0.01)
            elif passed[self.number] < wanted:
                self.view() == (found := self.walk()) or self.wrong("U10 the last read", self.mismatches(found))
                passed[self.number] = wanted
            else:
                time.sleep(0.1)


class Faults:
    def __init__(self, c):
        self.c, self.members, self.running, self.undo, self.counts = c, set(), set(), {}, collections.Counter()
        self.rotten, self.failed = set(), set()  # these may stop by themselves
        self.is_retiring = False

    def new_disk(self, i):
        run("umount", "-l", self.c.disk(i))
        (image := self.c.home / f"{i}.img").unlink(missing_ok=True)
        image.with_suffix(".old").unlink(missing_ok=True)
        run("truncate", "-s", "600M", image), run(*EXT4, image), self.mount_disk(i)

    def mount_disk(self, i):
        self.failed.discard(i)
        assert run("mount", "-oloop,discard", self.c.home / f"{i}.img", self.c.disk(i))[0] == 0

    def start(self, i):
        self.c.processes[i].wait() if i in self.c.processes else None
        zone = ["--zone", f"z{rng.randrange(4)}"] * ("ZONES" in os.environ)
        self.c.start(i, is_first=not self.members, options=zone)
        self.members.add(i), self.running.add(i)

    def shut_down(self, i):
        """The disk loses what was not synced, and fails from now on."""
        if i not in self.failed:
            fcntl.ioctl(root := os.open(self.c.disk(i), os.O_RDONLY), SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH)), os.close(root)
            self.failed.add(i)

    def end(self, nodes, how):
        for i in nodes:
            life[i] += life[i] % 2
            self.running.discard(i)
            self.c.processes[i].send_signal({"stop": signal.SIGTERM, "kill": signal.SIGKILL, "power": signal.SIGSTOP}[how])
        for i in nodes if how == "power" else ():
            self.shut_down(i)
        for i in nodes if how == "power" else ():
            self.c.processes[i].kill(), self.c.processes[i].wait()
            assert self.c.wait(lambda: run("umount", self.c.disk(i))[0] == 0, 20)
            self.mount_disk(i)

    def tick(self):
        """Does systemd's job, and ends the faults that are due."""
        for i in self.failed:
            life[i] += life[i] % 2 and self.c.processes[i].poll() is not None
        for i in list(self.running):
            if (status := self.c.processes[i].poll()) is not None:
                words = (self.c.home / f"{i}.log").read_text().splitlines()[-2:]
                (broken if life[i] % 2 and i not in self.rotten else say)(f"D53 node {i} exited with {status}", words)
                life[i] += life[i] % 2
                self.start(i)
            elif not life[i] % 2 and self.c.is_mounted(i):
                life[i] += 1
        for key, (due, undo) in list(self.undo.items()):
            if due < now():
                del self.undo[key]
                undo()
        time.sleep(0.05)

    def strike(self, nodes, how):
        self.counts[how] += 1
        say(how, nodes)
        how in ("stop", "kill", "power") and self.end(nodes, how)
        for i in nodes:
            undo, me = lambda i=i: self.start(i), f"{self.c.net}.{i + 1}"
            if how == "pause":
                self.c.processes[i].send_signal(signal.SIGSTOP)
                undo = lambda i=i: self.c.processes[i].send_signal(signal.SIGCONT)
            elif how == "freeze":
                run("fsfreeze", "-f", self.c.disk(i))
                undo = lambda i=i: run("fsfreeze", "-u", self.c.disk(i))
            elif how == "fail":
                self.shut_down(i), self.running.remove(i)
                undo = lambda i=i: (self.end([i], "power"), self.start(i))
            elif how == "fill":
                filler = os.open(self.c.disk(i), os.O_TMPFILE | os.O_WRONLY)
                for size in 1 << 26, 1 << 20, 4096:
                    while not LIBC.fallocate(filler, 0, ctypes.c_long(os.fstat(filler).st_size), ctypes.c_long(size)):
                        pass
                undo = lambda it=filler: os.close(it)
            elif how in ("cut", "deaf", "some"):
                some = ",".join(f"{self.c.net}.{j + 1}" for j in rng.sample(sorted(self.members), len(self.members) // 2) if j != i) or me
                drops = {"cut": f"ip saddr {me} drop; ip daddr {me} drop;", "deaf": f"ip daddr {me} drop;", "some": f"ip daddr {me} ip saddr {{ {some} }} drop;"}[how]
                assert run("nft", f"table ip cut{i} {{ chain drops {{ type filter hook input priority 0; {drops} }}; }}")[0] == 0
                undo = lambda i=i: run("nft", f"delete table ip cut{i}")
            self.undo[i] = now() + rng.choice([0.1, 0.5, 1.5, 2.2, 4, 7, 10]), undo

    def blow(self, seconds, rests=False):
        """If the workers rest afterwards, what they saved amid the faults is still there for `fsck` to see."""
        end, due, most = now() + seconds, now() + rng.uniform(0, 1), rng.choice([1, 2, 2, 3, 4])
        while now() < end:
            if due < now() and len(self.undo) < most and (free := sorted(self.running - self.undo.keys())):
                self.strike([rng.choice(free)], rng.choice("kill kill power power stop pause freeze fail fill fill cut deaf some".split()))
                due = now() + rng.expovariate(0.7)
            self.tick()
        resting[0] = rests
        while self.undo:
            self.tick()

    def rot(self, i, name):
        say("rot in", name)
        self.rotten.add(i)
        with open(self.c.disk(i) / "data" / name, "r+b", 0) as file:
            for at in range(0, os.fstat(fd := file.fileno()).st_size, 4096):
                if rng.random() < 0.02 and any(os.pread(fd, 4096, at)):
                    os.pwrite(fd, rng.randbytes(4), at + rng.randrange(200))
            os.fsync(fd)

    def status(self):
        up = [i for i in self.running if life[i] % 2]
        return self.c.status(random.choice(up or [0]))

    def until(self, condition):
        return self.c.wait(lambda: self.tick() or condition(), PATIENCE)

    def settle(self):
        began = now()
        is_whole = lambda it: it["health"] in ("ok", "settling") and it["nodes_up"] == len(self.members)
        if not self.until(lambda: all(life[i] % 2 for i in self.members) and is_whole(self.status()) and (time.sleep(1) or is_whole(self.status()))):
            raise TimeoutError(f"the cluster did not heal: {list(life[:MOST])} {self.status()} {self.ask('nodes')}")
        say(f"healed in {now() - began:.0f} s; {len(self.members)} nodes, {(it := self.status())['used_bytes'] / it.get('capacity_bytes', 1):.0%} full")

    def ask(self, *words, limit=60):
        return run("larkfs", *words, self.c.mounts[random.choice([i for i in self.running if life[i] % 2])], limit=limit)

    def episode(self):
        spare, i = sorted(set(range(MOST)) - self.members), rng.choice(sorted(self.members))
        old = sorted(it for it in self.c.home.glob("*.old") if int(it.stem) in self.members)
        what = rng.choice(["join"] * 3 * bool(spare) + ["wipe", "retire", "rot" if "--scrub-period" in self.c.options else "none"] + ["death"] * (len(self.members) > 3) + ["rollback"] * 2 * bool(old))
        i = int(rng.choice(old).stem) if what == "rollback" else i
        self.counts[what] += 1
        say("==", what, i)
        if len(old) < 2 and (j := rng.choice(sorted(self.members))) != i:
            run("fsfreeze", "-f", self.c.disk(j)), run("cp", "--sparse=always", f"{j}.img", f"{j}.old", cwd=self.c.home), run("fsfreeze", "-u", self.c.disk(j))
        if what == "join":
            for j in spare[:rng.randint(1, 3)]:
                self.new_disk(j), self.start(j)
        elif what == "wipe":
            self.end([i], "kill"), self.c.processes[i].wait(), self.new_disk(i)
            self.undo[i] = now() + rng.choice([0, 3, 9]), lambda: self.start(i)
        elif what == "rot":
            self.rot(i, rng.choice(["fragments", "raft.db", "raft.db", "raft.log.0", "raft.log.1"]))
        elif what == "death":
            self.end([i], "kill"), self.members.remove(i)
        elif what == "rollback":
            self.end([i], "kill"), self.c.processes[i].wait(), run("umount", "-l", self.c.disk(i))
            (self.c.home / f"{i}.old").rename(self.c.home / f"{i}.img"), self.mount_disk(i)
            self.undo[i] = now() + rng.choice([0, 3]), lambda: self.start(i)
        elif what == "retire":
            name = "n%d" % max(it["id"] for it in json.loads(self.ask("nodes", "--json")[1]) if it["name"] == f"node-{i}")
            self.ask("drain", name, limit=0.5)
            self.is_retiring = True
        if rng.random() < 0.35:
            self.counts["blackout"] += 1
            rng.random() < 0.5 and self.blow(3)
            self.strike(nodes := sorted(self.running), rng.choice(["power", "power", "kill", "stop"]))
            for j in rng.sample(nodes, rng.randint(0, 2)):  # so late that the others go on without them
                self.undo[j] = now() + 25, self.undo[j][1]
        self.blow(12, rests=True), self.settle()
        if self.ask("fsck")[0]:
            time.sleep(5), self.settle()
            (said := self.ask("fsck"))[0] == 0 or broken("D64 status says ok, and fsck", said)
        resting[0] = 0
        if what == "retire":
            say("drain:", said := self.ask("drain", name))
            if said[0] == 0:
                self.end([i], "stop"), self.c.processes[i].wait(), self.new_disk(i), self.members.remove(i)
                say("forget:", self.ask("forget", name))
            else:
                self.ask("drain", "--cancel", name)
            self.is_retiring = False
            self.settle()


def main(c):
    faults, workers = Faults(c), []
    c.volumes += map(c.disk, range(MOST))
    for i in range(FIRST):
        faults.new_disk(i), faults.start(i), i or c.wait(lambda: c.is_mounted(0))
    try:
        faults.settle()
        for number in range(WORKERS):
            if not (pid := os.fork()):
                try:
                    Worker(c, number).work()
                except BaseException:
                    broken(traceback.format_exc())
                os._exit(0)
            workers.append(pid)
        time.sleep(4)
        while now() < BEGAN + SECONDS:
            faults.episode()
        for phase[0] in 1, 2:
            if not faults.until(lambda: min(passed[:WORKERS]) >= phase[0]):
                raise TimeoutError(f"calls do not end: {list(passed[:WORKERS])} {brief(faults.status())}")
            if phase[0] == 1:
                faults.settle()
                (said := faults.ask("fsck"))[0] == 0 or broken("D64 fsck", said)
                faults.end(rng.sample(sorted(faults.members), 1 + (len(faults.members) > 4)), "kill")
    except TimeoutError as error:
        broken("D53", error)
    for log in c.home.glob("*.log"):
        for line in re.findall(r".*(?:panicked|have been mended).*", log.read_text(errors="replace"))[:2]:
            broken("the log of node", log.stem, "says", line)
    for pid in workers:
        os.kill(pid, signal.SIGKILL)
    say("VIOLATED" if tally[BROKEN] else "held", f"{tally[CALLS]} operations, {tally[DOUBTS]} in doubt, {tally[REFUSED]} refused (B9), {tally[FULL]} ENOSPC", dict(faults.counts))
    return bool(tally[BROKEN])


BEGAN = now()
with tempfile.TemporaryDirectory() as home, Addressed("larkfs", f"{home}/c", MOST, *(sys.argv[5:] or "--capacity 128MiB --lost-after 5 --scrub-period 30".split())) as cluster:
    status = main(cluster)
sys.exit(status)

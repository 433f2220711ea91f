#!/usr/bin/env python3
"""Aimed checks of the promises that a random record does not reach. spot.py [CASE...]; larkfs comes from PATH."""
import errno, fcntl, json, os, random, shutil, signal, socket, subprocess, sys, tempfile, time, urllib.request
from contextlib import contextmanager
from pathlib import Path
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../bugs/scripts")
import common
from common import Cluster, brief, fill, read_back, run, say

BIN = shutil.which("larkfs")


@contextmanager
def cluster(count, *options, up=True, **more):
    with tempfile.TemporaryDirectory(dir=os.environ.get("SCRATCH")) as home:
        os.chmod(home, 0o755)
        with Cluster(BIN, f"{home}/c", count, *options, **more) as c:
            up and c.up()
            yield c


def check(name, holds, words=""):
    say("held  " if holds else "BROKEN", name, words)


def kill(c, *nodes):
    for i in nodes:
        os.killpg(c.processes[i].pid, signal.SIGKILL)
        c.processes[i].wait()


def lost():
    with cluster(12, "--capacity", "128MiB", "--lost-after", "20") as c:
        sums = fill(c.mounts, 4, 2 << 20)
        assert c.wait(c.is_ok)
        members = json.loads(run(BIN, "nodes", "--json", c.mounts[0])[1])
        council = {int(m["name"][5:]) for m in members if m["id"] in c.status()["council"]}
        three = random.sample([i for i in range(1, 12) if i not in council], 3)
        kill(c, *three)
        check("D64 three down is not ok", c.wait(lambda: c.status()["health"] == "unavailable", 20), brief(c.status()))
        rest = [m for i, m in enumerate(c.mounts) if i not in three]
        check("D16 three down", "WRONG" not in (found := read_back(rest, sums, 5, 48)), found)
        for i in three:
            c.start(i, data="empty")
        check("D20 lost", c.wait(lambda: c.status()["health"] == "lost", 60), brief(c.status()))
        found = read_back(rest, sums, 40, 48)
        check("D20 reads give EIO or the right bytes", set(found) <= {"right", "Input/output error", *["hangs"] * ("most of their disks" in brief(c.status()))}, found)
        status, text = run(BIN, "fsck", "--json", c.mounts[0], limit=90)
        say("fsck", status, text[:400].replace("\n", ""))
        kill(c, *range(12))
        for i in range(12):
            c.start(i, data="empty" if i in three else "data")
        check("D20 lost after a restart of all", c.wait(lambda: c.status()["health"] == "lost", 60), brief(c.status()))
        kill(c, *three)
        for i in three:
            c.start(i)
        check("D21 the verdict clears", c.wait(lambda: c.status()["health"] in ("ok", "settling"), 120), brief(c.status()))
        check("D21 the data returns", set(found := read_back(rest, sums, 30)) == {"right"}, found)


def zones():
    with cluster(18, "--capacity", "64MiB", up=False) as c:
        for i in range(18):
            c.start(i, i == 0, options=["--zone", f"z{i % 6}"])
            i or c.wait(lambda: c.is_mounted(0))
        assert c.wait(lambda: all(map(c.is_mounted, range(18))) and c.is_ok() and c.status()["nodes_up"] == 18)
        sums = fill(c.mounts, 3, 1 << 20)
        for zone in random.sample(range(6), 3):
            assert c.wait(lambda: all(map(c.is_mounted, range(18))) and c.is_ok(zone) and c.status(zone)['nodes_up'] == 18)
            kill(c, *(gone := range(zone, 18, 6)))
            rest = [m for i, m in enumerate(c.mounts) if i not in gone]
            random.shuffle(rest)
            found, saved = read_back(rest, sums, 30), run("dd", "if=/dev/urandom", f"of={rest[0]}/z{zone}", "bs=1M", "count=3", "conv=fsync", limit=30)[0]
            check(f"D19 zone {zone} down", set(found) == {"right"} and saved == 0, (found, saved))
            for i in gone:
                c.start(i, options=["--zone", f"z{i % 6}"])


def small():
    for count in 3, 4, 5:
        with cluster(count, "--capacity", "128MiB") as c:
            sums = fill(c.mounts, 4, 1 << 20)
            for turn in range(3):
                assert c.wait(lambda: all(map(c.is_mounted, range(count))) and c.is_ok() and c.status()["nodes_up"] == count)
                kill(c, *(gone := random.sample(range(count), 1 + (count == 5))))
                rest = [m for i, m in enumerate(c.mounts) if i not in gone]
                found, saved = read_back(rest, sums, 30), run("dd", "if=/dev/urandom", f"of={rest[0]}/z{turn}", "bs=1M", "count=3", "conv=fsync", limit=30)[0]
                check(f"D18 {count} nodes, {gone} down", set(found) == {"right"} and saved == 0, (found, saved))
                for i in gone:
                    c.start(i)


def locks():
    with cluster(6, "--capacity", "128MiB") as c:
        sums = fill(c.mounts, 4, 1 << 20)
        os.write(fd := os.open(f"{c.mounts[1]}/unsaved", os.O_CREAT | os.O_WRONLY), b"x" * 5000)
        t0 = time.time()
        c.wait(lambda: os.stat(f"{c.mounts[2]}/unsaved").st_size == 5000, 10)
        check("D23 an unsaved write shows", time.time() - t0 < 3, f"after {time.time() - t0:.1f} s")
        fcntl.flock(fd, fcntl.LOCK_EX)
        # One child does all three, since a child that starts while the node is paused waits for it as it closes `fd`.
        run("sh", "-c", 'kill -STOP $0; cp -a --sparse=always "$1" "$2"; kill -CONT $0', c.processes[1].pid, c.disk(1) / "data", c.home / "clone")
        os.mkdir(c.home / "clonemount")
        for turn in range(2):
            status, text = run(BIN, "node", "--data", c.home / "clone", "--listen", f"{c.net}.99:7400", "--key-file", c.home / "key", "--mount", c.home / "clonemount", "--join", f"{c.net}.1:7400", limit=40)
            run("umount", "-l", "-c", c.home / "clonemount")
            check("D50 a clone is refused", status == 78, (status, text[-150:]))
        os.write(fd, b"y")
        os.fsync(fd)
        check("D50 the real node keeps its lock", run("flock", "-n", f"{c.mounts[2]}/unsaved", "true", limit=10)[0] == 1)
        before = {k: v for k, v in c.meters(0).items() if "repair" in k or "rebuil" in k}
        names = list(before)
        before = c.total(*names)
        kill(c, 1)
        t0 = time.time()
        status = run("flock", f"{c.mounts[2]}/unsaved", "true", limit=30)[0]
        check("D41 a dead holder's lock is released", status == 0 and time.time() - t0 < 10, f"after {time.time() - t0:.1f} s")
        c.start(1)
        c.wait(lambda: c.is_mounted(1) and c.is_ok())
        time.sleep(5)
        say("D52 repair meters, before and after a reboot", dict(zip(names, zip(before, c.total(*names)))))


def as_user(*words, **more):
    return run("setpriv", "--reuid=4321", "--regid=4321", "--clear-groups", *words, **more)


def security():
    with cluster(5, "--capacity", "128MiB") as c:
        a, b = c.mounts[:2]
        secret = "very-secret-name"
        Path(a, secret).write_bytes(b"TOPSECRET" * 300_000)
        os.chmod(f"{a}/{secret}", 0o600)
        check("D67 mode", as_user("cat", f"{b}/{secret}")[0] == 1)
        for command in ["status"], ["nodes"], ["fsck"], ["drain", "node-3"], ["forget", "node-3"], ["accept-loss", "--yes"]:
            status, text = as_user(BIN, *command, b, limit=10)
            check(f"D67 {command[0]} by a user", status == 3 or "denied" in text or "root" in text, (status, text[-90:]))
        shutil.copy("/usr/bin/id", f"{a}/id")
        os.chmod(f"{a}/id", 0o6777)
        check("D44 nosuid", "euid=0" not in (text := as_user(f"{b}/id")[1]), text)
        as_user("sh", "-c", f"echo x >> {b}/id")
        check("D44 a write clears the bits", os.stat(f"{a}/id").st_mode & 0o6000 == 0, oct(os.stat(f"{a}/id").st_mode))
        Path(a, "acl").write_text("x")
        os.chmod(f"{a}/acl", 0o600)
        right = []
        for turn in range(20):
            run("setfacl", "-m", f"u:4321:{'r' if turn % 2 else '-'}", f"{a}/acl")
            right.append((as_user("cat", f"{b}/acl")[0] == 0) == bool(turn % 2))
        check("D31 ACLs", all(right), f"{sum(right)} of 20")
        Path(b, secret).read_bytes()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        pages = [opener.open(f"http://{c.net}.{i + 1}:7480{path}", timeout=10).read().decode() for i in range(5) for path in ("/", "/metrics")]
        check("D68 no file names", not any(secret in page for page in pages))
        held = []
        for i in range(5):
            for turn in range(150):
                held.append(s := socket.create_connection((f"{c.net}.{i + 1}", 7400), 5))
                if turn % 2:
                    try:
                        s.send(random.randbytes(random.choice([1, 8, 50, 3000])))
                    except OSError:
                        pass
                socket.socket(type=socket.SOCK_DGRAM).sendto(random.randbytes(random.randint(0, 200)), (f"{c.net}.{i + 1}", 7400))
        t0 = time.time()
        found = read_back(c.mounts[::-1], fill(c.mounts, 2, 1 << 20), 20)
        check("D66 garbage and half-open connections", set(found) == {"right"} and c.is_ok(), (found, round(time.time() - t0, 1)))
        run(BIN, "keygen", c.home / "other")
        os.mkdir(c.home / "m")
        words = [BIN, "node", "--data", c.home / "stranger", "--listen", f"{c.net}.99:7400", "--key-file", c.home / "other", "--mount", c.home / "m", "--join", f"{c.net}.1:7400"]
        status, text = run(*words, limit=6)
        check("D66 a wrong key does not join", c.status()["nodes"] == 5, (status, text[-120:]))
        os.chmod(c.home / "other", 0o644)
        status, text = run(*words, limit=6)
        check("D69 an exposed key is refused", bool(status), text[-120:])
        key = (c.home / "key").read_text().strip()
        check("D69 no key in a log", not any(key in log.read_text() for log in c.home.glob("*.log")))
        os.close(os.open(f"{a}/{'n' * 255}", os.O_CREAT))
        check("D43 names", "too long" in run("touch", f"{a}/{'n' * 256}")[1] and "n" * 255 in os.listdir(b))


def full():
    with cluster(6, "--capacity", "64MiB") as c:
        sums, refused = {}, 0
        while refused < 12:
            name, data = f"f{len(sums)}-{refused}", random.randbytes(random.choice([3000, 70_000, 2 << 20]) if refused else 2 << 20)
            try:
                with open(f"{random.choice(c.mounts)}/{name}", "wb") as file:
                    file.write(data)
                sums[name] = common.hashlib.md5(data).hexdigest()
            except OSError as error:
                assert error.errno == errno.ENOSPC, error
                refused += 1
        used = [sum(f.stat().st_blocks * 512 for f in (c.disk(i) / "data").rglob("*")) for i in range(6)]
        memory = [int(Path(f"/proc/{p.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10 for p in c.processes.values()]
        check("D59 capacity", max(used) <= 64 << 20, [round(it / 2**20, 1) for it in used])
        check("D59 memory", max(memory) <= 316, memory)
        check("D64 full", c.wait(lambda: c.status()["health"] == "full", 5), brief(c.status()))
        check("D58 reads", set(found := read_back(c.mounts, sums, 30)) == {"right"}, found)
        kill(c, 2)
        rest = c.mounts[:2] + c.mounts[3:]
        check("D58 reads, one down", set(found := read_back(rest, sums, 30)) == {"right"}, found)
        check("D58 deletes, one down", run("rm", *(f"{rest[0]}/{name}" for name in list(sums)[::2]), limit=40)[0] == 0)
        c.start(2)
        check("D58 writing resumes", c.wait(lambda: run("dd", "if=/dev/urandom", f"of={rest[1]}/again", "bs=1M", "count=10", "conv=fsync")[0] == 0, 30))


def filled_disk():
    with cluster(3, "--capacity", "128MiB", volume="200M") as c:
        sums = fill(c.mounts, 2, 1 << 20)
        run("dd", "if=/dev/zero", f"of={c.disk(1)}/junk", "bs=64k")
        for i in range(12):
            t0 = time.time()
            status, text = run("dd", "if=/dev/urandom", f"of={c.mounts[i % 3]}/new{i}", "bs=1M", "count=3", "conv=fsync", limit=30)
            check(f"D60 save {i}", status == 0, f"{time.time() - t0:.1f} s {text[-80:] if status else ''}")
        os.unlink(c.disk(1) / "junk")
        check("D60 heals", c.wait(c.is_ok), brief(c.status()))


def hung_disk():
    with cluster(6, "--capacity", "128MiB", volume="200M") as c:
        sums = fill(c.mounts, 2, 1 << 20)
        for victim in random.sample(range(6), 2):
            run("fsfreeze", "-f", c.disk(victim))
            end, worst, failed, saves = time.time() + 25, 0, 0, 0
            while time.time() < end:
                t0, saves = time.time(), saves + 1
                failed += run("dd", "if=/dev/urandom", f"of={c.mounts[(victim + 1 + saves % 5) % 6]}/d{saves % 6}/new", "bs=1M", "count=2", "conv=fsync", limit=40)[0] != 0
                worst = max(worst, time.time() - t0)
                time.sleep(0.1)
            check(f"D48 hung disk on {victim}", worst < 5 and not failed, f"{saves} saves, slowest {worst:.1f} s")
            check("D49 status says so", "disk" in (words := json.dumps(c.status((victim + 1) % 6)["concerns"])), words[:200])
            run("fsfreeze", "-u", c.disk(victim))
            check("D49 it returns", c.wait(c.is_ok), brief(c.status()))
        check("D48 data", set(found := read_back(c.mounts, sums, 30)) == {"right"}, found)


def savers():
    """Every call that is said to save. The node and its guard are killed the moment that it returns."""
    import ctypes, mmap
    libc, new = ctypes.CDLL(None, use_errno=True), b"n" * 20_000
    libc.mmap.restype = ctypes.c_void_p

    def stored(path):
        fd = os.open(path, os.O_RDWR)
        ctypes.memmove(at := libc.mmap(None, ctypes.c_long(20_000), 3, 1, fd, ctypes.c_long(0)), new, 20_000)
        return fd, ctypes.c_void_p(at)

    def streamed(path, flags=0):
        fd = os.open(path, os.O_WRONLY | flags)
        for at in range(0, 20_000, 4000):
            os.write(fd, new[:4000])
        return fd

    def source():
        os.write(fd := os.memfd_create("s"), new)
        return fd

    def msync_after_close(path):
        fd = os.open(path, os.O_RDWR)
        at = libc.mmap(None, ctypes.c_long(20_000), 3, 1, fd, ctypes.c_long(0))
        os.close(fd)
        ctypes.memmove(at, new, 20_000)
        assert libc.msync(ctypes.c_void_p(at), ctypes.c_long(20_000), 4) == 0

    def spliced(path):
        os.write((pipe := os.pipe())[1], new)
        assert os.splice(pipe[0], os.open(path, os.O_WRONLY | os.O_SYNC), 20_000) == 20_000

    def copied(path):
        Path(path + ".from").write_bytes(new)
        assert os.copy_file_range(os.open(path + ".from", os.O_RDONLY), os.open(path, os.O_WRONLY | os.O_DSYNC), 20_000) == 20_000

    def last_is_dsync(path, flag):
        fd = os.open(path, os.O_WRONLY)
        for at in range(0, 16_000, 4000):
            os.write(fd, new[:4000])
        os.pwritev(fd, [new[:4000]], 16_000, flag)

    def unlocked(path, lock, make):
        lock(held := os.open(path, os.O_RDWR), fcntl.LOCK_EX)
        make(path)
        lock(held, fcntl.LOCK_UN)

    def renamed(path):
        streamed(path + ".tmp", os.O_CREAT)
        os.rename(path + ".tmp", path)

    def stored_and_renamed(path, unmap):
        os.ftruncate(os.open(path + ".tmp", os.O_CREAT | os.O_WRONLY), 20_000)
        fd, at = stored(path + ".tmp")
        unmap and libc.munmap(at, ctypes.c_long(20_000))
        os.rename(path + ".tmp", path)

    def linked(path):
        streamed(path + ".tmp", os.O_CREAT)
        os.unlink(path)
        os.link(path + ".tmp", path)

    def renamed_directory(path):
        os.mkdir(path + ".dir")
        streamed(path + ".dir/f", os.O_CREAT)
        os.rename(path + ".dir", path + ".moved")
        os.rename(path + ".moved/f", path)

    def downgraded(path):
        fcntl.lockf(held := os.open(path, os.O_RDWR), fcntl.LOCK_EX)
        streamed(path)
        fcntl.lockf(held, fcntl.LOCK_SH)

    ways = {"stores, rename": lambda p: stored_and_renamed(p, False), "stores, munmap, rename": lambda p: stored_and_renamed(p, True),
            "stream, link": linked, "stream, rename from a moved directory": renamed_directory, "stream, downgrade of a lock": downgraded,
            "stream, fsync": lambda p: os.fsync(streamed(p)), "stream, fdatasync": lambda p: os.fdatasync(streamed(p)), "stream, close": lambda p: os.close(streamed(p)),
            "stream, close of a dup": lambda p: os.close(os.dup(streamed(p))), "stream, O_DSYNC": lambda p: streamed(p, os.O_DSYNC), "stream, O_SYNC": lambda p: streamed(p, os.O_SYNC),
            "stream, fsync of another descriptor": lambda p: (streamed(p), os.fsync(os.open(p, os.O_RDONLY))), "stream, O_DIRECT, fsync": lambda p: os.fsync(streamed(p, os.O_DIRECT)),
            "stream, last with RWF_DSYNC": lambda p: last_is_dsync(p, os.RWF_DSYNC), "stream, last with RWF_SYNC": lambda p: last_is_dsync(p, os.RWF_SYNC),
            "stream, ftruncate": lambda p: os.ftruncate(streamed(p), 20_000), "stream, rename": renamed,
            "stream, flock unlock": lambda p: unlocked(p, fcntl.flock, streamed), "stream, fcntl unlock": lambda p: unlocked(p, fcntl.lockf, streamed),
            "stores, msync": lambda p: libc.msync(stored(p)[1], ctypes.c_long(20_000), 4), "stores, fsync": lambda p: os.fsync(stored(p)[0]), "stores, close": lambda p: os.close(stored(p)[0]),
            "stores, fsync of another descriptor": lambda p: (stored(p), os.fsync(os.open(p, os.O_RDONLY))), "close, stores, msync": msync_after_close,
            "stores, flock unlock": lambda p: unlocked(p, fcntl.flock, stored), "stores, fcntl unlock": lambda p: unlocked(p, fcntl.lockf, stored),
            "stores, munmap, fsync": lambda p: (libc.munmap((it := stored(p))[1], ctypes.c_long(20_000)), os.fsync(it[0])),
            "sendfile, O_DSYNC": lambda p: os.sendfile(os.open(p, os.O_WRONLY | os.O_DSYNC), source(), 0, 20_000), "splice, O_SYNC": spliced, "copy_file_range, O_DSYNC": copied}
    with cluster(5, "--capacity", "128MiB") as c:
        lost = []
        for number, (name, way) in enumerate(ways.items()):
            if os.environ.get("ONLY", "") not in name:
                continue
            victim, other = number % 5, (number + 1) % 5
            assert c.wait(lambda: all(map(c.is_mounted, range(5))) and c.status(other)["nodes_up"] == 5)
            Path(c.mounts[other], str(number)).write_bytes(b"o" * 20_000)
            node = c.processes[victim].pid
            if not (pid := os.fork()):
                try:
                    way(f"{c.mounts[victim]}/{number}")
                    for target in [node, *(int(it) for task in Path(f"/proc/{node}/task").glob("*/children") for it in task.read_text().split())]:
                        os.kill(target, signal.SIGKILL)
                    os._exit(0)
                finally:
                    os._exit(1)
            assert os.waitpid(pid, 0)[1] == 0, name
            c.processes[victim].wait()
            if (found := Path(c.mounts[other], str(number)).read_bytes()) != new:
                lost.append(f"{name}: {found.count(b'n')} of 20000 bytes")
            c.start(victim)
        check(f"U1 D1 D2 D12 D38 {len(ways)} ways to save", not lost, lost)


def outcome(function, *args):
    try:
        function(*args)
        return "ok"
    except OSError as error:
        return errno.errorcode[error.errno]


def limits():
    with cluster(5, "--capacity", "512MiB") as c:
        here, there = c.mounts[:2]
        found = [outcome(os.mkdir, f"{here}/{'n' * size}") for size in (255, 256)]
        check("D43 255 bytes in a name", found == ["ok", "ENAMETOOLONG"] and "n" * 255 in os.listdir(there), found)
        Path(here, "f").write_bytes(b"f")
        fd = os.open(f"{here}/f", os.O_RDWR)
        taken = next(n for n in range(9999) if (last := outcome(fcntl.lockf, fd, fcntl.LOCK_EX, 1, 2 * n)) != "ok")
        check("D43 4,096 locks", (taken, last) == (4096, "ENOLCK"), f"{taken} {last}")
        os.close(fd)
        taken = next(n for n in range(999) if (last := outcome(os.setxattr, f"{here}/f", f"user.{n}", b"v" * 1024)) != "ok")
        check("D43 128 KiB of attributes", 120 <= taken <= 128 and len(os.listxattr(f"{there}/f")) == taken, f"{taken} {last}")
        Path(here, "g").write_bytes(b"g")
        # LINKS=1 checks the limit on links, which held (journal/promise-checks.md); no other gain was measured. It is
        # off because it makes 65,010 calls. Turn it on after a change to link counts.
        found = common.each(lambda n: outcome(os.link, f"{c.mounts[n % 5]}/g", f"{c.mounts[n % 5]}/l{n}"), range(65_010), 20) if os.environ.get("LINKS") else None
        if found:
            check("D43 65,000 links", found.count("ok") == 64_999 and set(found) == {"ok", "EMLINK"} and os.stat(f"{there}/g").st_nlink == 65_000, set(found))


def like_a_disk():
    """The same random calls, each on any of three mounts, and on a local directory."""
    seed = int(os.environ.get("SEED", time.time()))
    rng, names = random.Random(seed), ["a", "b", "c", "a/a", "a/b", "b/a", "b/b", "a/a/a"]

    def opened(path, flags, action):
        fd = os.open(path, flags, 0o644)
        try:
            return action(fd)
        finally:
            os.close(fd)

    def looked(path):
        it = os.lstat(path)
        return (it.st_mode, it.st_nlink, it.st_uid, it.st_gid) + (it.st_size,) * (not it.st_mode & 0o040000)

    calls = {"mkdir": lambda p, q, n: os.mkdir(p), "rmdir": lambda p, q, n: os.rmdir(p), "unlink": lambda p, q, n: os.unlink(p), "rename": lambda p, q, n: os.rename(p, q),
             "link": lambda p, q, n: os.link(p, q, follow_symlinks=False), "symlink": lambda p, q, n: os.symlink(names[n % 8], p), "readlink": lambda p, q, n: os.readlink(p),
             "lstat": lambda p, q, n: looked(p), "list": lambda p, q, n: sorted(os.listdir(p)), "truncate": lambda p, q, n: os.truncate(p, n),
             "chmod": lambda p, q, n: os.chmod(p, n % 0o2000 | 0o700), "chown": lambda p, q, n: os.chown(p, n % 3 * 1000, n % 2 * 1000),
             "setxattr": lambda p, q, n: os.setxattr(p, "user.a", b"%d" % n, n % 3), "getxattr": lambda p, q, n: os.getxattr(p, "user.a"),
             "create": lambda p, q, n: opened(p, os.O_CREAT | os.O_WRONLY | [0, os.O_EXCL, os.O_TRUNC, os.O_APPEND][n % 4], lambda fd: os.pwrite(fd, b"%d" % n * (n % 999), n)),
             "read": lambda p, q, n: opened(p, os.O_RDONLY, lambda fd: os.pread(fd, 99_999, n // 9)), "fallocate": lambda p, q, n: opened(p, os.O_WRONLY, lambda fd: os.posix_fallocate(fd, n, 99))}

    def answer(root, user, name, p, q, n):
        os.setegid(user), os.seteuid(user)
        try:
            return calls[name](f"{root}/{p}", f"{root}/{q}", n)
        except OSError as error:
            return errno.errorcode[error.errno]
        finally:
            os.seteuid(0), os.setegid(0)

    with cluster(5, "--capacity", "128MiB") as c, tempfile.TemporaryDirectory() as local:
        os.chmod(local, 0o755)
        differences, made = [], 0
        for tree in range(40):
            for root in local, c.mounts[0]:
                os.mkdir(f"{root}/{tree}"), os.chmod(f"{root}/{tree}", rng.choice([0o777, 0o1777]) if root == local else os.stat(f"{local}/{tree}").st_mode)
            for made in range(made + 1, made + 400):
                call = rng.choice([0, 0, 1000, 2000]), rng.choice([*calls, "mkdir", "create"]), *rng.choices(names, [3, 3, 3, 1, 1, 1, 1, 1], k=2), rng.randrange(70_000)
                if (wanted := answer(f"{local}/{tree}", *call)) != (found := answer(f"{rng.choice(c.mounts[:3])}/{tree}", *call)):
                    differences.append(f"tree {tree}: {call} gave {found!r:.60}, not {wanted!r:.60}")
                    break
        check(f"D43 {made} calls, seed {seed}", not differences, differences[:5])


def slowest(c, nodes, action):
    """The longest that a small save and a read of it took on those nodes, while `action` ran and for three seconds more."""
    running = True

    def load(i):
        worst = 0
        while running:
            t0, path = time.time(), Path(c.mounts[i], f"d{i}", f"small{random.randrange(9)}")
            path.write_bytes(random.randbytes(20_000)), path.read_bytes()
            worst = max(worst, time.time() - t0)
            time.sleep(0.02)
        return worst

    with common.ThreadPoolExecutor(len(nodes)) as pool:
        found = pool.map(load, nodes)
        action(), time.sleep(3)
        running = False
        return round(max(found), 2)


def reboots():
    with cluster(8, "--capacity", "256MiB") as c:
        sums, waits, calm = fill(c.mounts, 6, 2 << 20), [], []
        assert c.wait(c.is_ok)
        for victim in random.sample(range(1, 8), 3):
            rest = [i for i in range(8) if i != victim]
            calm.append(slowest(c, rest, lambda: None))
            waits.append(slowest(c, rest, lambda: c.stop(victim)))
            c.start(victim)
            assert c.wait(lambda: c.is_mounted(victim) and c.is_ok())
        check("D51 a clean stop", max(waits) <= max(calm) + 0.5, f"slowest save {waits} s, and {calm} s with no stop, at load {os.getloadavg()[0]:.0f}")
        time.sleep(10)
        for victim, end in (2, c.stop), (5, lambda i: kill(c, i)):
            restored = lambda: sum(c.meters(i).get(name, 0) for i in range(8) if i != victim for name in c.meters(i) if name.startswith("repair_restored_bytes"))
            before = restored()
            end(victim), time.sleep(20), c.start(victim)
            assert c.wait(lambda: c.is_mounted(victim) and c.is_ok())
            time.sleep(10)
            moved = restored() - before + sum(n for name, n in c.meters(victim).items() if name.startswith("repair_restored_bytes"))
            check("D52 a reboot rebuilds nothing", moved == 0, f"{moved:.0f} bytes")
        kill(c, victim := 3), c.start(victim, data="empty")
        time.sleep(5), c.wait(c.is_ok)
        say("for comparison, an empty disk:", restored(), "bytes")
        check("D52 data", set(found := read_back(c.mounts, sums, 30)) == {"right"}, found)


def huge_calls():
    """The node holds a lock, for which another waits. It would lose that with its lease."""
    import ctypes
    with cluster(5, "--capacity", "512MiB") as c:
        here, pieces = c.mounts[0], 60_000
        fcntl.flock(held := os.open(f"{here}/lock", os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)
        rival = subprocess.Popen(["flock", f"{c.mounts[1]}/lock", "true"])
        punch = lambda fd: ctypes.CDLL(None).fallocate(fd, 3, ctypes.c_long(0), ctypes.c_long(1 << 50))
        for name, call in {"punch": punch, "truncate": lambda fd: os.ftruncate(fd, 0), "unlink": lambda fd: os.unlink(f"{here}/unlink")}.items():
            fd = os.open(f"{here}/{name}", os.O_CREAT | os.O_RDWR)
            for piece in range(pieces):
                os.pwrite(fd, b"x" * 50, piece << 17)
            t0 = time.time()
            os.fsync(fd), os.lseek(fd, 0, os.SEEK_HOLE), os.pread(fd, 1 << 28, 0), call(fd), os.close(fd)
            check(f"D62 {name} of {pieces} pieces", rival.poll() is None and outcome(os.pread, held, 1, 0) == "ok", f"{time.time() - t0:.1f} s")
        os.close(held), rival.wait(30)
        check("D62 the log has no lost lease", "lease" not in (log := (c.home / "0.log").read_text()), log[-300:] * ("lease" in log))


def council_gone():
    """Three of the council's disks are gone for good, and an operator accepts that."""
    with cluster(12, "--capacity", "128MiB", "--lost-after", "20") as c:
        sums = fill(c.mounts, 4, 1 << 20)
        assert c.wait(c.is_ok)
        members = json.loads(run(BIN, "nodes", "--json", c.mounts[0])[1])
        three = random.sample([int(m["name"][5:]) for m in members if m["id"] in c.status()["council"]], 3)
        rest = [i for i in range(12) if i not in three]
        kill(c, *three)
        check("D64 no council is not ok", c.wait(lambda: c.status(rest[0])["health"] == "isolated", 20), brief(c.status(rest[0])))
        time.sleep(5)
        for _ in range(3):
            status, text = run(BIN, "accept-loss", "--yes", "--gone", ",".join(f"node-{i}" for i in three), c.mounts[rest[0]], limit=120)
            say("accept-loss", status, text[:600].replace("\n", " | "))
            if c.wait(lambda: c.status(rest[0])["health"] in ("ok", "settling"), 40):
                break
        mounts, named = [c.mounts[i] for i in rest], run(BIN, "fsck", "--json", c.mounts[rest[0]], limit=60)[1]
        lost = {it["path"][1:] for it in json.loads(named)["findings"] if it["condition"] != "reduced_redundancy"}
        check("D20 files that fsck does not name are right", set(found := read_back(mounts, {k: v for k, v in sums.items() if k not in lost}, 30)) == {"right"}, found)
        check("D20 the others give EIO", set(found := read_back(mounts, {k: v for k, v in sums.items() if k in lost}, 30)) <= {"Input/output error"}, found)
        check("D53 every node can save", all(run("dd", "if=/dev/urandom", f"of={it}/new", "bs=1M", "count=2", "conv=fsync")[0] == 0 for it in mounts), brief(c.status(rest[0])))


def races():
    import ctypes
    libc = ctypes.CDLL(None, use_errno=True)
    with cluster(5, "--capacity", "128MiB") as c:
        (here, there), winners, taken, parents = c.mounts[:2], [], [], []
        for turn in range(300):
            for i in range(5):
                Path(c.mounts[i], f"{turn}.{i}").write_bytes(b"%d" % i)
            won = common.each(lambda i: libc.renameat2(-100, f"{c.mounts[i]}/{turn}.{i}".encode(), -100, f"{c.mounts[i]}/{turn}".encode(), 1) == 0, range(5))
            winners += [turn] * (sum(won) != 1 or Path(here, str(turn)).read_bytes() != b"%d" % won.index(True))
            os.mkdir(f"{here}/d{turn}")
            both = common.each(lambda it: time.sleep(random.uniform(0, 0.003)) or outcome(*it), [(os.rmdir, f"{here}/d{turn}"), (os.mknod, f"{there}/d{turn}/f")])
            taken += [both] * (both not in (["ok", "ENOENT"], ["ENOTEMPTY", "ok"]))
            os.mkdir(f"{here}/moved{turn}"), os.mkdir(f"{here}/parent{turn}")
            held = os.open(f"{here}/moved{turn}", os.O_RDONLY)
            os.rename(f"{there}/moved{turn}", f"{there}/parent{turn}/moved")
            parents += [turn] * (os.stat("..", dir_fd=held).st_ino != os.stat(f"{there}/parent{turn}").st_ino)
            os.close(held)
        check("D28 RENAME_NOREPLACE has one winner, 300 times", not winners, winners)
        check("D36 rmdir takes no file with it, 300 times", not taken, taken[:5])
        check("D33 .. follows a move, 300 times", not parents, parents)


for case in sys.argv[1:] or "savers locks security full small lost zones filled_disk hung_disk limits like_a_disk reboots huge_calls council_gone races".split():
    say("==", case)
    try:
        globals()[case]()
    except Exception as error:
        import traceback
        traceback.print_exc()

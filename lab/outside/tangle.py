#!/usr/bin/env python3
"""No faults. Random sets of programs on two or three nodes resize, write, map and copy one file each. Every call must end.

tangle.py SECONDS SEED [NODE OPTIONS]. All programs of a file rest while one of them is slow, so that a deadlock stays.
"""
import collections, ctypes, errno, fcntl, mmap, os, random, shutil, signal, sys, tempfile, time
from pathlib import Path
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../bugs/scripts")
from common import Cluster, say

LIBC = ctypes.CDLL(None, use_errno=True)
L = ctypes.c_long
since, calls = (memoryview(mmap.mmap(-1, 8 * 4096)).cast("d") for _ in range(2))
FILES, ROUND, R = 6, 6, random.Random()
BASE = 6000  # these bytes never change, but for stores of the same value


def raw(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), "raw")
    return result


def far():
    return BASE + R.choice([0, 100, 4096, 50_000, 100_000, R.randrange(100_000)])


def role(name, path):
    """Returns the call to repeat. It returns bytes if there are any to check."""
    flags = {"append": os.O_WRONLY | os.O_APPEND, "append_rw": os.O_RDWR | os.O_APPEND, "dsync": os.O_WRONLY | os.O_DSYNC, "direct": os.O_WRONLY | os.O_DIRECT}
    fd = os.open(path, flags.get(name, os.O_RDONLY if name in READERS else os.O_RDWR))
    out, a = os.memfd_create("m"), b"a" * 13_000
    os.write(out, a)
    if name in ("load", "load_far", "store", "store_far"):
        LIBC.mmap.restype = ctypes.c_void_p
        base = LIBC.mmap(None, L(BASE + 200_000), 1 + 2 * ("store" in name), mmap.MAP_SHARED, fd, L(0))

    def touch():
        at = far() if "far" in name else R.choice([0, BASE - 1])
        try:
            raw((LIBC.pread if "store" in name else LIBC.pwrite)(out, ctypes.c_void_p(base + at), L(1), L(0)))
        except OSError:
            if "far" not in name:
                raise
        if "store" in name and R.random() < 0.3:
            raw(LIBC.msync(ctypes.c_void_p(base), L(BASE + 200_000), 4))
        return os.pread(out, 1, 0) if name == "load" else None

    def send(at, size):
        os.lseek(out, 0, 0)
        return os.pread(out, raw(LIBC.sendfile(out, fd, ctypes.byref(L(at)), L(size))), 0)

    def stream():
        os.lseek(fd, far(), 0)
        for _ in range(R.randint(2, 8)):
            os.write(fd, a[:R.randint(4096, 13_000)])

    def reopen():
        data = os.pread(new := os.open(path, os.O_RDONLY), 20_000, far())
        os.close(new)
        return data

    def read():
        data = os.pread(fd, BASE + 200_000, 0)
        if len(data) < BASE:
            raise OSError(errno.ENODATA, "short")
        return data

    def size(found):
        if not BASE <= found < 1 << 32:
            raise OSError(errno.ERANGE, "size")

    append = lambda: os.write(fd, a[:R.choice([100, R.randint(1, 9000)])]) and None
    pwrite = lambda: os.pwrite(fd, a[:R.randint(1, 9000)], far()) and None
    return {"append": append, "append_rw": append, "pwrite": pwrite, "dsync": pwrite, "direct": pwrite, "stream": stream,
            "pwrite_fsync": lambda: pwrite() or os.fsync(fd), "truncate": lambda: os.ftruncate(fd, BASE), "resize": lambda: os.ftruncate(fd, far()),
            "allocate": lambda: raw(LIBC.fallocate(fd, 0, L(far()), L(5000))) or None, "zero": lambda: raw(LIBC.fallocate(fd, 16, L(far()), L(5000))) or None,
            "punch": lambda: raw(LIBC.fallocate(fd, 3, L(far()), L(5000))) or None, "copy": lambda: os.copy_file_range(fd, fd, 3000, 0, far()) and None,
            "chmod": lambda: os.fchmod(fd, R.choice([0o644, 0o600])), "lock": lambda: (fcntl.flock(fd, fcntl.LOCK_EX), pwrite(), fcntl.flock(fd, fcntl.LOCK_UN)) and None,
            "store": touch, "store_far": touch, "load": touch, "load_far": touch, "send": lambda: send(0, BASE + 200_000), "send_far": lambda: send(far(), 4096),
            "read": read, "reopen": reopen, "stat": lambda: size(os.stat(path).st_size), "end": lambda: size(os.lseek(fd, 0, 2)), "hole": lambda: size(os.lseek(fd, 0, os.SEEK_HOLE))}[name]


READERS = "load load_far send send_far read reopen stat end hole".split()
SOLID = "append append_rw truncate chmod store".split()  # these leave no hole
WRITERS = SOLID + "pwrite dsync direct stream pwrite_fsync resize allocate zero punch copy lock store_far".split()
WRITERS = [it for it in WRITERS if it not in os.environ.get("WITHOUT", "").split()]


def start(number, peers, name, path, solid, pace, report):
    if pid := os.fork():
        return pid
    try:
        R.seed()
        since[number] = time.monotonic()
        call = role(name, path)
        while True:
            since[number] = 0
            time.sleep(R.expovariate(1) * pace)
            while any(at and time.monotonic() - at > 0.3 for at in [since[it] for it in peers]):
                time.sleep(0.1)
            since[number] = time.monotonic()
            calls[number] += 1
            try:
                data = call()
                if data and (data if solid else data[:BASE] if name in ("load", "send", "read") else b"").strip(b"a"):
                    direct = os.pread(again := os.open(path, os.O_RDONLY | os.O_DIRECT), BASE + 200_000, 0)
                    os.close(again)
                    os.write(report, f"{number} WRONG-BYTES zeroes={data.count(0)} first={data.find(0)} of={len(data)}; then read() has {direct.count(0)} of {len(direct)}\n".encode())
            except OSError as error:
                os.write(report, f"{number} {errno.errorcode[error.errno]}\n".encode())
    finally:
        os._exit(1)


def stack(pid):
    return "<".join(line.split()[1].split("+")[0] for line in Path(f"/proc/{pid}/stack").read_text().splitlines()[:5])


def main():
    rng, end, totals, sets = random.Random(int(sys.argv[2])), time.time() + float(sys.argv[1]), collections.Counter(), 0
    with tempfile.TemporaryDirectory(dir=os.environ.get("SCRATCH")) as home, Cluster(shutil.which("larkfs"), f"{home}/c", 5, "--capacity", "256MiB", *sys.argv[3:]) as c:
        c.up()
        live, killed = {}, []
        while time.time() < end or live:
            for place in range(FILES):
                if place not in live and time.time() < end:
                    sets, solid, (here, there, third) = sets + 1, rng.random() < 0.3, rng.sample(range(5), 3)
                    pool = [it for it in WRITERS if it in SOLID or not solid]
                    plan = [(here, it) for it in rng.sample(pool, rng.randint(1, 2)) + rng.sample(READERS[:4], rng.randint(1, 2)) + rng.sample(READERS[4:], rng.randint(0, 1))]
                    plan += [(there, "truncate" if solid else rng.choice(["truncate", "resize", "resize"])), (rng.choice([there, third]), rng.choice(pool))]
                    plan += [(there, rng.choice(READERS))] * (rng.random() < 0.5)
                    if fixed := os.environ.get("PLAN"):  # such as "A:append A:send B:truncate;A:append ..."
                        plan = [({"A": here, "B": there, "C": third}[it[0]], it[2:]) for it in rng.choice(fixed.split(";")).split()]
                        solid = all(it in SOLID + READERS for _, it in plan)
                    Path(c.mounts[here], f"{sets}").write_bytes(b"a" * BASE)
                    numbers, report = range(place * 16, place * 16 + len(plan)), os.memfd_create("report")
                    fcntl.fcntl(report, fcntl.F_SETFL, os.O_APPEND)
                    for n in numbers:
                        since[n] = 0
                    pids = [start(n, numbers, name, f"{c.mounts[node]}/{sets}", solid, rng.choice([0.002, 0.005, 0.02]), report) for n, (node, name) in zip(numbers, plan)]
                    live[place] = time.monotonic(), [f"{'ABC'[[here, there, third].index(node)]}:{name}" for node, name in plan], numbers, pids, report, sets, third
                if place in live:
                    began, plan, numbers, pids, report, name, third = live[place]
                    waits = [at and time.monotonic() - at for at in [since[n] for n in numbers]]
                    if max(waits) > 15:
                        totals["HANG"] += 1
                        say("HANG", plan, *(f"\n      {it} {wait:.0f} s {stack(pid)}" for it, wait, pid in zip(plan, waits, pids) if wait))
                    elif max(waits) > 0.3 or time.monotonic() < began + ROUND:
                        continue
                    for pid in pids:
                        os.kill(pid, signal.SIGKILL)
                    killed = [pid for pid in killed + pids if not os.waitpid(pid, os.WNOHANG)[0]]
                    lines = [line.split(" ", 2) for line in os.pread(report, 1 << 20, 0).decode().splitlines()]
                    if found := collections.Counter(f"{plan[int(it[0]) % 16]} {it[1]}" for it in lines):
                        say(dict(found), plan, [it[2] for it in lines if it[2:]][:2])
                        totals.update(key.split(":")[1] for key in found)
                    os.close(report)
                    del live[place]
            time.sleep(0.1)
            if dead := [i for i, it in c.processes.items() if it.poll() is not None]:
                say("NODE DIED", dead, (c.home / f"{dead[0]}.log").read_text()[-1500:])
                for _, _, _, pids, *_ in live.values():
                    for pid in pids:
                        os.kill(pid, signal.SIGKILL)
                break
        say(f"{sets} sets, {sum(calls):.0f} calls; sets with each fault:", dict(totals), "; warnings:", [line[28:150] for log in c.home.glob("*.log") for line in log.read_text().splitlines() if "WARN" in line or "ERROR" in line][:6])


main()

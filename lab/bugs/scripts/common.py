"""A loopback cluster whose nodes can each be given their own disk, options and environment. Needs root."""
import contextlib, ctypes, fcntl, glob, hashlib, inspect, itertools, json, os, random, shutil, signal, subprocess, sys, tempfile, time, urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BEGAN = time.time()
MNT_FORCE, MNT_DETACH = 1, 2
EXT4 = ["mkfs.ext4", "-q", "-N1024", "-b4096", "-Elazy_journal_init=1"]


def say(*words):
    print(f"[{time.time() - BEGAN:6.1f}]", *words, flush=True)


def not_set_up():
    """Says why, by the exception in hand or else by the lines that have led here. Returns the status for that."""
    caller = inspect.stack(context=3)[1]
    why = repr(sys.exception()) if sys.exception() else " ".join(it.strip() for it in caller.code_context[:caller.index + 1])
    say(f"not set up, at line {caller.lineno} of {Path(caller.filename).name}: {why}")
    return 2


def run(*words, limit=60, **more):
    """Returns (exit status, output). A command that is still waiting after `limit` seconds is killed, and gives None."""
    done = subprocess.run(["timeout", "-s", "KILL", str(limit), *map(str, words)], text=True, errors="replace",
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, **more)
    return (None if done.returncode in (137, -9) else done.returncode), done.stdout.strip()


def each(action, items, at_once=16):
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(action, items))


def fill(mounts, per_mount, size):
    """Each mount makes a directory of random files. Returns their checksums by path."""
    def one(index):
        os.mkdir(f"{mounts[index]}/d{index}")
        sums = {}
        for number in range(per_mount):
            data, path = random.randbytes(size), f"d{index}/f{number}"
            Path(mounts[index], path).write_bytes(data)
            sums[path] = hashlib.md5(data).hexdigest()
        return sums
    return {path: it for sums in each(one, range(len(mounts)), 24) for path, it in sums.items()}


def read_back(mounts, sums, limit, at_once=24):
    """Counts the files that are right, wrong, failed, or still waiting after `limit` seconds."""
    def one(numbered):
        number, (path, wanted) = numbered
        status, output = run("md5sum", f"{mounts[number % len(mounts)]}/{path}", limit=limit)
        if status == 0:
            return "right" if output.startswith(wanted) else "WRONG"
        return "hangs" if status is None else output.rsplit(": ", 1)[-1]
    outcomes = each(one, enumerate(sums.items()), at_once)
    return {it: outcomes.count(it) for it in sorted(set(outcomes))}


def children_of(process):
    """Linux lists them by thread. A node's idle threads end at any moment, so this reads until none has ended meanwhile."""
    lists = lambda: glob.glob(f"/proc/{process}/task/*/children")
    while True:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            paths = lists()
            found = [int(child) for path in paths for child in Path(path).read_text().split()]
            if paths == lists():
                return found


def status(binary, mount):
    try:
        return json.loads(run(binary, "status", "--json", mount, limit=10)[1])
    except ValueError:
        return {"health": "no answer", "concerns": [], "data": "?", "nodes_up": 0, "nodes": 0, "used_bytes": 0}


def brief(report):
    concerns = "; ".join(it.split(": node-")[0] for it in report["concerns"])
    return f"{report['health']}/{report['data']} {report['nodes_up']} of {report['nodes']} up: {concerns}"


class Cluster:
    def __init__(self, binary, home, count, *options, volume=None, mkfs=EXT4):
        self.binary, self.home, self.count, self.options = binary, Path(home), count, ["--cache", "16MiB", *options]
        self.net, self.processes, self.volumes = f"127.{random.randint(20, 250)}.{random.randint(1, 250)}", {}, []
        self.mkfs, self.volume, self.mounts = mkfs, volume, [f"{home}/mnt/{index}" for index in range(count)]

    def __enter__(self):
        self.home.mkdir(parents=True)
        run(self.binary, "keygen", self.home / "key")
        for index in range(self.count):
            os.makedirs(self.mounts[index])
            self.disk(index).mkdir(parents=True)
            if self.volume:
                image = self.home / f"{index}.img"
                run("truncate", "-s", self.volume, image)
                run(*self.mkfs, image)
                assert run("mount", "-oloop,discard", image, self.disk(index))[0] == 0
                self.volumes.append(self.disk(index))
        return self

    def up(self, founder=0):
        self.start(founder, is_first=True)
        self.wait(lambda: self.is_mounted(founder))
        for index in (it for it in range(self.count) if it != founder):
            self.start(index)
        assert self.wait(lambda: all(map(self.is_mounted, range(self.count))) and self.is_ok()), "the cluster did not start"

    def disk(self, index):
        return self.home / f"disk/{index}"

    def group(self, index):
        """The group that a node runs in, if it is not this process's."""

    def start(self, index, is_first=False, data="data", env=None, options=()):
        seeds = ",".join(f"{self.net}.{other + 1}:7400" for other in range(min(self.count, 3)) if other != index)
        words = [self.binary, "node", "--data", self.disk(index) / data, "--listen", f"{self.net}.{index + 1}:7400",
                 "--key-file", self.home / "key", "--mount", self.mounts[index], "--name", f"node-{index}",
                 "--http", f"{self.net}.{index + 1}:7480", *(["--new"] if is_first else ["--join", seeds])]
        log = open(self.home / f"{index}.log", "a")
        self.processes[index] = subprocess.Popen([*map(str, words), *self.options, *options], stdout=log, stderr=log,
                                                 env={**os.environ, **(env or {})}, start_new_session=True, group=self.group(index))

    def stop(self, *indexes):
        for index in indexes:
            self.processes[index].terminate()
        return [self.processes[index].wait() for index in indexes]

    def contest_locks(self):
        """A node keeps its locks through a restart, unless another machine takes them meanwhile."""
        for path in filter(Path.is_file, Path(self.mounts[1]).iterdir()):
            with open(path, "r+") as file:
                fcntl.flock(file, fcntl.LOCK_EX), fcntl.lockf(file, fcntl.LOCK_EX)

    def is_mounted(self, index):
        is_listed = f" {self.mounts[index]} fuse.larkfs " in Path("/proc/self/mounts").read_text()
        return is_listed and run("stat", "-f", self.mounts[index], limit=3)[0] == 0

    def status(self, index=0):
        return status(self.binary, self.mounts[index])

    def is_ok(self, index=0):
        return self.status(index)["health"] == "ok"

    def json_of(self, command, path):
        return json.loads(run(self.binary, command, "--json", path)[1])

    def replicas_of(self, path):
        """The indexes of the nodes that keep its shard."""
        return {int(it.split()[0].removeprefix("node-")) for it in self.json_of("where", path)["replicas"]}

    def choose_survivors(self, count, is_wanted):
        """So many nodes, with node 0 and a replica of the root, that have no majority of the council. None if there are none such."""
        seats = {int(it["name"].removeprefix("node-")) for it in self.json_of("nodes", self.mounts[0]) if it["in_council"]}
        root, choices = self.replicas_of(self.mounts[0]), itertools.combinations(range(1, self.count), count - 1)
        fits = lambda kept: 2 * len(kept & seats) < len(seats) and kept & root and is_wanted(kept)
        return next(filter(fits, ({0, *it} for it in choices)), None)

    def meters(self, index):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = opener.open(f"http://{self.net}.{index + 1}:7480/metrics", timeout=10).read().decode()
        return {name[7:]: float(it) for name, it in (line.split() for line in text.splitlines() if line[0] != "#")}

    def total(self, *names):
        meters = [self.meters(index) for index, process in self.processes.items() if process.poll() is None]
        return [sum(it.get(name, 0) for it in meters) for name in names]

    def wait(self, condition, limit=90):
        end = time.time() + limit
        while not (met := condition()) and time.time() < end:
            time.sleep(0.2)
        return met

    def __exit__(self, *_):
        for volume in self.volumes:
            run("fsfreeze", "-u", volume)
        for process in self.processes.values():
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        for path in self.mounts + self.volumes:
            # A mount that could not be taken over stays beneath the next.
            # Starting `umount` would close a copy of each open file first, and so wait for the dead node's successor.
            while ctypes.CDLL(None).umount2(os.fsencode(path), MNT_DETACH | MNT_FORCE * (path in self.mounts)) == 0:
                pass
        # Off so that a case leaves nothing behind. Set it to trace a failure, as `lab/bugs/run` does. It has no measured
        # gain, and no journal entry.
        if keep := os.environ.get("KEEP_LOGS"):
            os.makedirs(keep, exist_ok=True)
            for log in self.home.glob("*.log"):
                shutil.copy(log, keep)
        shutil.rmtree(self.home)


def judge(case, count, *options):
    """Gives `case` a running cluster, and exits with what it returns: whether its bug shows, or 2 if it could not tell."""
    with tempfile.TemporaryDirectory() as home, Cluster("larkfs", f"{home}/c", count, *options) as cluster:
        cluster.up()
        status = int(case(cluster))
    sys.exit(status)

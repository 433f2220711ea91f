"""For cases of many files, programs or machines: disks in memory, jobs of ordinary users, and bystanders."""

import multiprocessing
import os
import resource
import signal
import sys
import tempfile
import time
from pathlib import Path

from common import Cluster, run
from history_tools import give_up
from mounts import Program, attempt

# What docs/fleet.md allows a node whose `cache` is 16 MiB.
ALLOWED_MIB = 16 + 300
FORK = multiprocessing.get_context("fork")


def require(condition, why):
    if not condition:
        give_up(why)


def must_run(*words, **more):
    status, output = run(*words, **more)
    require(status == 0, f"{' '.join(map(str, words))[:60]} gave {status}: {output[-80:]!r}")
    return output


def judge(case, count, *options):
    """As `common.judge`, but the disks are in memory, so that the host's disk has no say in any time."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    home = tempfile.mkdtemp()
    must_run("mount", "-t", "tmpfs", "-o", "size=8g,nr_inodes=0,mode=755", "disks", home)
    with Cluster("larkfs", f"{home}/c", count, *(options or ["--capacity", "1GiB"])) as cluster:
        cluster.up()
        try:
            status = int(case(cluster))
        finally:
            for child in multiprocessing.active_children():
                child.kill()
    sys.exit(status)


def spawn(work, *arguments):
    """Runs `work` in a process that ends with the case."""
    process = FORK.Process(target=attempt, args=(work, *arguments), daemon=True)
    process.start()
    return process


def shared_directory(cluster, name):
    """Makes a directory that every user may change, and returns its path on each machine."""
    paths = [f"{mount}/{name}" for mount in cluster.mounts]
    os.mkdir(paths[0]), os.chmod(paths[0], 0o777)
    return paths


def import_files(cluster, top, count, per_directory=1000):
    """Makes small files that every user may change, and returns their paths below a mount."""
    source = Path(tempfile.mkdtemp(dir=cluster.home))
    source.chmod(0o755)
    names = [f"d{number // per_directory}/f{number}" for number in range(count)]
    for path in (source / name for name in names):
        path.parent.mkdir(exist_ok=True), path.write_bytes(bytes(64)), path.chmod(0o666)
    must_run("larkfs", "import", source, f"{cluster.mounts[0]}/{top}", limit=250)
    return [f"{top}/{name}" for name in names]


def job_of(user, *lines, limit=150):
    """A `Program` of that user, which has run those lines."""
    job = Program()
    for line in ["from kernel_cases import Map", f"os.setgroups([]); os.setgid({user}); os.setuid({user})", *lines]:
        answer = job(line, limit)
        require(not isinstance(answer, str), f"a job's `{line[:60]}` gave: {answer}")
    return job


def opener(mount, names, flags, reads=False, locks=False):
    """A job that has those files open."""
    lines = [f"os.chdir({mount!r})", f"files = [os.open(name, {flags}) for name in {names}]"]
    lines += ["for file in files: os.pread(file, 1, 0)"] * reads
    lines += ["for file in files: fcntl.flock(file, fcntl.LOCK_EX)"] * locks
    return job_of(1000, *lines)


def mapper(mount, names):
    """A job that has mapped and closed those files, and has an unsaved store in each of its `maps`."""
    mapping = f"""
os.chdir({mount!r})
maps = []
for name in {names}:
    with open(name, "r+b", 0) as file:
        maps.append(Map(file.fileno(), 4096)), maps[-1].load(0, 1)
"""
    return job_of(1000, mapping, "for it in maps: it.store(0, b'new')")


class Bystander:
    """A user who saves a small file of their own ten times a second."""

    def __init__(self, cluster, index, user=2000):
        self.began, self.longest = FORK.RawValue("d", 0), FORK.RawValue("d", 0)
        spawn(self.work, shared_directory(cluster, f"user{user}")[index], user)
        require(cluster.wait(lambda: self.longest.value, 20), "the bystander has not saved")

    def work(self, home, user):
        os.setgroups([]), os.setgid(user), os.setuid(user)
        while True:
            self.began.value = time.monotonic()
            attempt(Path(home, "new").write_bytes, bytes(8192)), attempt(os.rename, f"{home}/new", f"{home}/scene")
            self.longest.value, self.began.value = self.longest_wait(), 0
            time.sleep(0.1)

    def longest_wait(self):
        """In seconds, with the save that is under way."""
        began = self.began.value
        return round(max(self.longest.value, time.monotonic() - began if began else 0, 0.01), 2)

    def reset(self):
        self.longest.value = 0


class Contest:
    """A user holds a lock on one machine, and a program on another waits for it."""

    def __init__(self, cluster, index, rival):
        homes, lock = shared_directory(cluster, "contest"), "fcntl.flock(file, fcntl.LOCK_EX)"
        self.holder = job_of(3000, f"file = open('{homes[index]}/lock', 'w')", lock)
        self.waiter = job_of(3000, f"file = open('{homes[rival]}/lock')")
        self.waiter.begin(lock)

    def is_lost(self):
        return self.waiter.end(1) is None


def pause(cluster, index, seconds):
    cluster.processes[index].send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    cluster.processes[index].send_signal(signal.SIGCONT)


def limit_links(rate):
    """All of the case's nodes share that rate."""
    must_run("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", rate, "burst", "256kb", "latency", "50ms")


def leases_lost(cluster, index):
    return (cluster.home / f"{index}.log").read_text().count("has ended this node's lease")


def peak_mib(process):
    """The most memory that it has had, without the pages of its program."""
    fields = dict(line.split(":", 1) for line in Path(f"/proc/{process.pid}/status").read_text().splitlines())
    require("VmHWM" in fields, "a node has ended")
    return int(fields["VmHWM"].split()[0]) - int(fields["RssFile"].split()[0]) >> 10


def counted(cluster, *meters):
    """Returns a function that says how far the cluster's counts have grown since now."""
    names = [f"{it}_total" for it in meters]
    before = cluster.total(*names)
    return lambda: [now - then for now, then in zip(cluster.total(*names), before, strict=True)]


class Crowd:
    """Has a process for each path, which repeats `call(path)`. They begin together."""

    def __init__(self, call, paths):
        self.stop, self.go = FORK.RawValue("b", 0), FORK.Event()
        self.record = Path(tempfile.mkdtemp(), "calls")
        self.record.touch()
        self.processes = [spawn(self.work, call, path) for path in paths]
        self.go.set()

    def work(self, call, path):
        record = os.open(self.record, os.O_WRONLY | os.O_APPEND)
        self.go.wait()
        while not self.stop.value:
            began = time.monotonic()
            call(path)
            os.write(record, f"{began} {time.monotonic()}\n".encode())

    def end(self, grace):
        """Returns when each call began and ended, and how many still waited after `grace` seconds."""
        self.stop.value, deadline = 1, time.monotonic() + grace
        for process in self.processes:
            process.join(max(0, deadline - time.monotonic()))
        waiting = [process for process in self.processes if process.is_alive()]
        for process in waiting:
            process.kill()
        return [tuple(map(float, line.split())) for line in self.record.read_text().splitlines()], len(waiting)


def append_line(path):
    with open(path, "a") as log:
        log.write(f"{os.getpid()} {time.time()}\n")

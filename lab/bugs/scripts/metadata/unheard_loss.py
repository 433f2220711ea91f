"""Writes under a lost lock are dropped, and every call of their program succeeds, fsync included. Needs root.

The program locks a file and writes. Its node is stopped for longer than a lease. The program then runs a child process,
unlocks, and calls fsync and close. Either one of its calls must fail, or the write must be in the file.
"""
import errno, fcntl, os, shutil, signal, subprocess, sys, tempfile, time
from pathlib import Path
import common

RECORD = b"shot 12 is approved\n"


def outcome(call, *arguments):
    try:
        call(*arguments)
        return "ok"
    except OSError as error:
        return errno.errorcode[error.errno]


def one_round(cluster, name, lock):
    here, there = (f"{cluster.mounts[index]}/{name}" for index in (4, 0))
    file = os.open(here, os.O_CREAT | os.O_RDWR)
    calls = {"lock": outcome(lock, file, fcntl.LOCK_EX), "write": outcome(os.write, file, RECORD)}
    cluster.processes[4].send_signal(signal.SIGSTOP)
    time.sleep(8)
    # A lock that nobody else takes is given back.
    if "contested" in sys.argv:
        with open(there, "r+") as rival:
            lock(rival, fcntl.LOCK_EX)
    cluster.processes[4].send_signal(signal.SIGCONT)
    os.listdir(cluster.mounts[4])
    subprocess.run(["true"])
    calls |= {"unlock": outcome(lock, file, fcntl.LOCK_UN), "fsync": outcome(os.fsync, file), "close": outcome(os.close, file)}
    contents = Path(there).read_bytes()
    print(f"{name}: {calls}; the file holds {contents}")
    return set(calls.values()) == {"ok"} and contents != RECORD


def main():
    home = tempfile.mkdtemp()
    try:
        with common.Cluster(shutil.which("larkfs"), f"{home}/cluster", 5, "--capacity", "256MiB") as cluster:
            try:
                cluster.up()
            except AssertionError:
                print("the cluster did not start")
                return 2
            return int(any([one_round(cluster, "flock", fcntl.flock), one_round(cluster, "fcntl", fcntl.lockf)]))
    finally:
        shutil.rmtree(home, ignore_errors=True)


sys.exit(main())

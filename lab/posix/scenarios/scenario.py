"""What the scenario files share. A scenario gets one new directory, as seen through each mount."""

import contextlib
import ctypes
import errno
import functools
import glob
import multiprocessing
import os
import subprocess
import sys
import time
import traceback
from pathlib import Path

MOUNTS = [Path(mount) for mount in sys.argv[1:]]
NOBODY = 65534
# Only turns a hang into a failure.
WAIT_SECONDS_MAX = 120

_scenarios = []
_forks = multiprocessing.get_context("fork")
Event = _forks.Event


def scenario(function):
    _scenarios.append(function)
    return function


def root_scenario(function):
    if os.geteuid() == 0:
        return scenario(function)
    print(f"SKIPPED {function.__name__}: needs root", file=sys.stderr)


def open_scenario(bug):
    """It is expected to fail, and is listed at the end of `make test`."""
    def mark(function):
        @functools.wraps(function)
        def run(*mounts):
            try:
                function(*mounts)
            except AssertionError:
                return print(f"EXPECTED FAILURE {bug} {function.__name__}", file=sys.stderr)
            print(f"STALE MARK {bug} {function.__name__}", file=sys.stderr)
            assert "LARKFS_STRICT_MARKS" not in os.environ, "take its mark off"
        return root_scenario(run)
    return mark


def real_time_scenario(function):
    if subprocess.run(["chrt", "--fifo", "1", "true"], stderr=subprocess.DEVNULL).returncode == 0:
        return scenario(function)
    print(f"SKIPPED {function.__name__}: needs real-time priority", file=sys.stderr)


def is_chosen(name):
    return any(word in name for word in os.environ.get("SCENARIO", "").split(","))


def main():
    failed = False
    for function in _scenarios:
        if not is_chosen(function.__name__):
            continue
        # Short, because the path of a socket is.
        began, name = time.monotonic(), f"{os.getpid()}.{_scenarios.index(function)}"
        try:
            (MOUNTS[0] / name).mkdir()
            function(*(mount / name for mount in MOUNTS))
            print(f"ok {function.__name__} ({time.monotonic() - began:.1f} s)", flush=True)
        except Exception:
            print(f"FAILED {function.__name__}\n{traceback.format_exc()}", flush=True)
            failed = True
    for child in multiprocessing.active_children():
        child.kill()
    sys.exit(failed)


def fault(kind, node):
    """Has the test that runs us do something to a node. Returns the node's process id."""
    print(f"fault {kind} {node}", flush=True)
    return int(sys.stdin.readline())


@contextlib.contextmanager
def down(*nodes, by="kill-with-guard"):
    for node in nodes:
        fault(by, node)
    try:
        yield
    finally:
        for node in nodes:
            fault({"pause": "resume", "cut": "heal"}.get(by, "restart"), node)
        fault("await-health", 0)


def start(function, *arguments):
    process = _forks.Process(target=function, args=arguments)
    process.start()
    return process


def finish(*processes):
    for process in processes:
        process.join()
    assert all(process.exitcode == 0 for process in processes), "a child process failed"


def together(function, *argument_lists):
    finish(*[start(function, *arguments) for arguments in zip(*argument_lists)])


def as_user(uid, function, groups=()):
    def switched():
        os.setgroups(groups)
        os.setgid(uid)
        os.setuid(uid)
        function()

    finish(start(switched))


def eventually(holds):
    limit = time.monotonic() + WAIT_SECONDS_MAX
    while not holds():
        assert time.monotonic() < limit, "it never happened"
        time.sleep(0.01)


@contextlib.contextmanager
def fails(*expected):
    try:
        yield
    except OSError as error:
        assert errno.errorcode[error.errno] in expected, f"{error}, not {expected}"
    else:
        raise AssertionError(f"it succeeded, instead of {expected}")


def equal(found, expected):
    assert found == expected, f"{found!r:.300}, not {expected!r:.300}"


def children_of(process):
    """Linux lists them by thread. A node's idle threads end at any moment, so this reads until none has ended meanwhile."""
    lists = lambda: glob.glob(f"/proc/{process}/task/*/children")
    while True:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            paths = lists()
            found = [int(child) for path in paths for child in Path(path).read_text().split()]
            if paths == lists():
                return found


def rename2(old, new, flags):
    if ctypes.CDLL(None, use_errno=True).renameat2(-100, bytes(old), -100, bytes(new), flags):
        raise OSError(ctypes.get_errno(), "renameat2")


def opened(path, mode="r+b"):
    return open(path, mode, buffering=0)


def save(path, data, offset=0):
    with opened(path) as file:
        os.pwrite(file.fileno(), data, offset)
        os.fsync(file.fileno())


def sent(file, offset):
    """The rest of a file, by way of the kernel's page cache."""
    with open(os.memfd_create("sent"), "r+b") as copy:
        while count := os.sendfile(copy.fileno(), file.fileno(), offset, 1 << 30):
            offset += count
        copy.seek(0)
        return copy.read()


def sh(command, cwd=None):
    done = subprocess.run(
        ["bash", "-euo", "pipefail", "-c", command],
        cwd=cwd,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        errors="replace",
    )
    assert done.returncode == 0, f"{command}\nexited with {done.returncode}:\n{done.stdout[-6000:]}"
    return done.stdout

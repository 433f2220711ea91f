"""What the reproductions in `newmount` share."""

import errno
import os
import pickle
import select
import subprocess
import sys
import tempfile
import traceback

from common import Cluster, run

IS_CONTROL = "control" in sys.argv


def attempt(action, *arguments):
    """What a call returns, or the name of its error."""
    try:
        return action(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def as_user(uid, action):
    """Runs `action` in a process of an ordinary user, and returns what `attempt` does."""
    reading, writing = os.pipe()
    if (child := os.fork()) == 0:
        try:
            os.setgroups([]), os.setgid(uid), os.setuid(uid)
            os.write(writing, pickle.dumps(attempt(action)))
        finally:
            os._exit(0)
    os.close(writing)
    with open(reading, "rb") as pipe:
        answer = pipe.read()
    os.waitpid(child, 0)
    return pickle.loads(answer)


def open_to_users(cluster):
    for directory in [cluster.home, *cluster.home.parents][:3]:
        if not os.stat(directory).st_mode & 1:
            os.chmod(directory, 0o711)


class Mixed(Cluster):
    """`kinds` has a letter for each node: `n` for this program, `l` for `LAST_LARKFS`, and `d` for `RELEASED_LARKFS`
    on its default mount."""

    kinds = ""

    def up(self, founder=0):
        """An earlier release cannot join a cluster that a later one has founded."""
        super().up(max(founder, self.kinds.find("d"), self.kinds.find("l")))

    def start(self, index, is_first=False, **more):
        own = self.binary
        if self.kinds[index] == "d":
            self.binary = os.environ["RELEASED_LARKFS"]
            # That mount ends with its node.
            run("umount", "-l", "-c", self.mounts[index])
        elif self.kinds[index] == "l":
            self.binary = os.environ["LAST_LARKFS"]
        super().start(index, is_first, **more)
        self.binary = own


def judge(case, count, *options, kind=Cluster):
    """As `common.judge`, but a mistake in the setting up gives 2. A string in place of `count` makes a mixed cluster."""  # noqa: E501
    if isinstance(count, str):
        kind, count = type("Chosen", (Mixed, kind) if kind is not Cluster else (Mixed,), {"kinds": count}), len(count)
    with (
        tempfile.TemporaryDirectory() as home,
        kind("larkfs", f"{home}/c", count, *(options or ["--capacity", "256MiB"])) as cluster,
    ):
        try:
            cluster.up()
            status = int(case(cluster))
        except Exception:  # noqa: BLE001
            traceback.print_exc()
            status = 2
    print(["The promise held.", "The promise is BROKEN.", "The case could not be set up."][status])
    sys.exit(status)


def upgrade(cluster, index):
    """Stops a node of a mixed cluster, and starts this program in its place."""
    cluster.stop(index)
    cluster.kinds = cluster.kinds[:index] + "n" + cluster.kinds[index + 1 :]
    cluster.start(index)
    assert cluster.wait(lambda: cluster.is_mounted(index)), "the upgraded node did not mount"


def restart(cluster, index):
    said = run("larkfs", "restart", "--out-of-turn", cluster.mounts[index])
    assert said[0] == 0, said


class Program:
    """Another process, which runs lines of Python. Its descriptors are not closed whenever this one starts a command."""  # noqa: E501

    LOOP = """
import ctypes, errno, fcntl, mmap, os, pickle, signal, sys, time
from pathlib import Path
while True:
    try: line = pickle.load(sys.stdin.buffer)
    except EOFError: os._exit(0)
    try:
        try: code = compile(line, "line", "eval")
        except SyntaxError: code = compile(line, "line", "exec")
        answer = eval(code)
    except OSError as error: answer = errno.errorcode[error.errno]
    pickle.dump(answer, sys.stdout.buffer), sys.stdout.buffer.flush()
"""

    def __init__(self):
        self.process = subprocess.Popen(
            [sys.executable, "-c", self.LOOP], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )

    def begin(self, line):
        pickle.dump(line, self.process.stdin), self.process.stdin.flush()

    def end(self, limit=30):
        if not select.select([self.process.stdout], [], [], limit)[0]:
            return "waits"
        try:
            return pickle.load(self.process.stdout)
        except EOFError:
            return f"ended with {self.process.wait()}"

    def __call__(self, line, limit=30):
        self.begin(line)
        return self.end(limit)

"""Programs that keep files open while a scenario does things to their nodes."""

import errno
import multiprocessing
import os

from scenario import WAIT_SECONDS_MAX, equal, start

PRELUDE = """
import fcntl, os
from os import O_APPEND, O_CREAT, O_RDONLY, O_RDWR, O_WRONLY
from pathlib import Path
from mappings import Mapping, checked, libc
"""


class Actor:
    """A process that works in `dir`, and runs one line of Python at a time. A failed call gives its error's name."""

    def __init__(self, dir, *lines, user=0):
        self.pipe, far_end = multiprocessing.Pipe()
        self.process = start(self._serve, far_end, dir, user)
        self.does("pass", *lines)

    def _serve(self, pipe, dir, user):
        exec(PRELUDE, names := {})  # noqa: S102
        os.chdir(dir), os.umask(0)
        if user:
            os.setgid(user), os.setuid(user)
        while True:
            line, is_question = pipe.recv()
            try:
                pipe.send((eval if is_question else exec)(line, names))
            except OSError as error:
                pipe.send(errno.errorcode[error.errno])

    def begins(self, line, is_question=True):
        self.pipe.send((line, is_question))

    def has_answered(self, seconds):
        return self.pipe.poll(seconds)

    def answer(self):
        assert self.has_answered(WAIT_SECONDS_MAX), "a call has hung"
        return self.pipe.recv()

    def does(self, *lines):
        for line in lines:
            self.begins(line, is_question=False)
            equal((line, self.answer()), (line, None))

    def gets(self, expected, *lines):
        for line in lines:
            self.begins(line)
            equal((line, self.answer()), (line, expected))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.join(WAIT_SECONDS_MAX)
        assert not self.process.is_alive(), "a program cannot be killed"

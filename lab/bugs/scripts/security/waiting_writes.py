#!/usr/bin/env python3
"""A user's threads each write the same MiB of memory to a file, while the cluster is out of reach.

The node must not keep a copy for each without bound. A write may be refused with `ENOMEM`, but not another user's.
"""
import errno, os, resource, signal, threading, time
from pathlib import Path
from common import each, judge, say

USER, THREADS, DATA = 60002, 1300, os.urandom(1 << 20)


def start_write(file, errors):
    def write():
        try:
            os.write(file, DATA)
        except OSError as error:
            errors.append(error.errno)
    threading.Thread(target=write, daemon=True).start()


def write_at_once(files, report):
    os.setgroups([]), os.setgid(USER), os.setuid(USER)
    threading.stack_size(1 << 18)
    errors = []
    for file in files:
        start_write(file, errors)
    time.sleep(2)
    os.write(report, repr(sorted({errno.errorcode[it] for it in errors})).encode())
    time.sleep(600)


def case(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    own, *files = each(lambda name: os.open(f"{cluster.mounts[0]}/{name}", os.O_WRONLY | os.O_CREAT), range(THREADS + 1))
    for other in 1, 2:
        cluster.processes[other].send_signal(signal.SIGSTOP)
    reports, report = os.pipe()
    if os.fork() == 0:
        write_at_once(files, report)
    users_errors, own_errors = os.read(reports, 999).decode(), []
    start_write(own, own_errors)
    time.sleep(1)
    most = int(Path(f"/proc/{cluster.processes[0].pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    say(f"the node has had {most} MiB; the user's writes gave {users_errors}, and another user's {own_errors}")
    return most > 1000 or users_errors not in ("[]", "['ENOMEM']") or bool(own_errors)


judge(case, 3, "--capacity", "256MiB")

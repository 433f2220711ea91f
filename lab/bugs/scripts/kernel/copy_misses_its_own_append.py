"""No fault. Two machines append lines to one log. After each `write`, its program copies the log's tail until the call gives 0, and must find its line.

    [HOW] [MACHINES]    `sendfile`, `copy_file_range`, or the control `read`. One machine is a control too.

Exits 1 if a copy has lacked the line, 0 if not, and 2 if a call has failed.
"""
import os, random, sys, time
from common import judge, not_set_up, say

HOW, MACHINES = (sys.argv[1:] + ["sendfile"])[0], int((sys.argv[2:] + [2])[0])
PROGRAMS, SECONDS = 4, 15


def tail(log, start, copy):
    if HOW == "read":
        return os.pread(log, 1 << 24, start)
    os.ftruncate(copy, 0)
    os.lseek(copy, 0, os.SEEK_SET)
    while count := os.sendfile(copy, log, start, 1 << 20) if HOW == "sendfile" else os.copy_file_range(log, copy, 1 << 20, start):
        start += count
    return os.pread(copy, 1 << 24, 0)


def append_and_look(mount, name):
    end = time.time() + SECONDS
    appender, log = os.open(f"{mount}/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT), os.open(f"{mount}/log", os.O_RDONLY)
    copy = os.memfd_create("copy") if HOW == "sendfile" else os.open(f"{mount}/copy-{name}", os.O_RDWR | os.O_CREAT)
    lines = missed = 0
    while time.time() < end:
        start, line = max(0, os.fstat(log).st_size - 50_000), b"<%d %d>" % (name, lines) + b"x" * random.randrange(3000) + b"\n"
        os.write(appender, line)
        lines, missed = lines + 1, missed + (line not in tail(log, start, copy))
    say(f"program {name}: {missed} of {lines} copies lacked the line that it had just written")
    return missed > 0


def case(cluster):
    programs = []
    for name in range(PROGRAMS):
        if not (child := os.fork()):
            try:
                os._exit(append_and_look(cluster.mounts[name % MACHINES], name))
            except OSError as error:
                say(f"a call has failed: {error}")
            finally:
                os._exit(2)
        programs.append(child)
    statuses = {os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) for child in programs}
    return 1 if 1 in statuses else 0 if statuses == {0} else not_set_up()


judge(case, 3, "--capacity", "1GiB")

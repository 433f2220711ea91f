"""No fault, and one machine. A program takes a write lease on a file, as Samba does for an oplock, and then sends the file.
No other program opens it, so the lease must not be broken. With `control`, the file is on the local disk.

Exits 1 if the program is killed by `SIGIO`, 0 if not.
"""
import fcntl, os, sys, time
from pathlib import Path
from common import judge, say


def case(c):
    path = Path(c.home if "control" in sys.argv else c.mounts[0], "file")
    path.write_bytes(bytes(8192))
    time.sleep(1)
    if not (program := os.fork()):
        fd = os.open(path, os.O_RDWR)
        fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        os.sendfile(os.open(os.devnull, os.O_WRONLY), fd, 0, 100)
        time.sleep(2)
        os._exit(0)
    status = os.waitstatus_to_exitcode(os.waitpid(program, 0)[1])
    say("the program has ended with status", status)
    return status != 0


judge(case, 3, "--capacity", "256MiB")

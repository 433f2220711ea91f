#!/usr/bin/env python3
"""One thread is closing the output when another calls `exit`. Is the output saved when the parent sees status 0?"""
import os, signal, threading, time
from pathlib import Path
from common import judge, say

FRAME = b"f" * 100000


def render(path):
    file = os.open(path, os.O_WRONLY)
    os.write(file, FRAME)
    threading.Thread(target=os.close, args=[file]).start()
    time.sleep(0.1)
    os._exit(0)


def case(cluster):
    is_bug = False
    for name in "123":
        here, there, viewed = (Path(mount, name) for mount in cluster.mounts[:3])
        here.touch()
        # Node 2 has looked at the file and is then paused, so the next save of it takes about two seconds.
        viewed.stat()
        cluster.processes[2].send_signal(signal.SIGSTOP)
        if (program := os.fork()) == 0:
            render(here)
        status = os.waitpid(program, 0)[1]
        saved = there.read_bytes()
        cluster.processes[2].send_signal(signal.SIGCONT)
        say(f"exit status {status}; node 1 then reads {len(saved)} of {len(FRAME)} bytes")
        is_bug |= status == 0 and saved != FRAME
        time.sleep(3)
        cluster.wait(cluster.is_ok)
    return is_bug


judge(case, 5, "--capacity", "256MiB")

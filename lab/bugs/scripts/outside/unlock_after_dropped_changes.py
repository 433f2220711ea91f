"""A program changes a counter under a lock that is valid, but its change is dropped because another lock has been lost.

It then unlocks and ends, with no `close` that could fail. Unless the unlock fails or it gets a signal, the change must be there.
- `holder`: it has lost that other lock itself. `closed`: it has also closed and unmapped the counter before it unlocks.
- `neighbour`: the other lock's holder only has the counter open. `heir`: so it is, and its own parent has made the mapping.
- `writer`: it has used `write` before the lock was lost, and that lock is on the counter.
A program that has changed nothing must still be able to unlock. Exits 1 if any of that is not so, 0 if it is, 2 if the case could not be set up.
"""
import fcntl, signal, subprocess, sys
from pathlib import Path
from common import judge, say

PROGRAM = """
import ctypes, fcntl, mmap, os, sys
import users
base, role = sys.argv[1:]
users.become(users.HOLDER if "loser" in role or role in ("holder", "closed") else users.STRANGER + ["neighbour", "heir", "writer", "idle"].index(role))
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
def lock(name):
    fcntl.lockf(fd := os.open(base + name, os.O_RDWR), fcntl.LOCK_EX)
    return fd
def pause():
    print(flush=True), input()
if role != "idle":
    counter = os.open(base + "counter", os.O_RDWR)
if role in ("holder", "closed", "loser"):
    lock("lost")
if role == "counter's loser":
    lock("counter")
if "loser" in role:
    pause(), os._exit(0)
if role not in ("idle", "writer"):
    page = libc.mmap(None, 1, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, counter, 0)
if role == "closed":
    os.close(counter)
if role == "heir" and os.fork():
    os._exit(os.wait()[1] != 0)
valid = lock(role)
if role == "writer":
    pause(), os.write(counter, b"1")
pause()
if role not in ("idle", "writer"):
    ctypes.memmove(page, b"1", 1)
if role == "closed":
    libc.munmap(ctypes.c_void_p(page), 1)
fcntl.lockf(valid, fcntl.LOCK_UN)
os._exit(0)
"""
LOSERS = {"holder": None, "closed": None, "neighbour": "loser", "heir": "loser", "writer": "counter's loser", "idle": "loser"}


def start(c, name, role):
    program = subprocess.Popen([sys.executable, "-c", PROGRAM, f"{c.mounts[0]}/{name}.", role], stdin=subprocess.PIPE,
                               stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
    assert program.stdout.readline()
    return program


def case(c):
    for role in LOSERS:
        for name in "counter", "lost", role:
            Path(c.mounts[2], f"{role}.{name}").write_bytes(b"0")
    losers = [start(c, role, loser) for role, loser in LOSERS.items() if loser]
    programs = {role: start(c, role, role) for role in LOSERS}
    programs["writer"].stdin.write(b"\n"), programs["writer"].stdout.readline()
    c.processes[0].send_signal(signal.SIGSTOP)
    for role in LOSERS:
        with open(f"{c.mounts[1]}/{role}.{'counter' if role == 'writer' else 'lost'}", "r+b") as lock:
            fcntl.lockf(lock, fcntl.LOCK_EX)
    c.processes[0].send_signal(signal.SIGCONT)
    assert c.wait(lambda: c.is_ok() and c.meters(0).get("client_locks_lost_total", 0) >= len(LOSERS))
    shows = False
    for role, program in programs.items():
        program.communicate(b"\n")
        counter = Path(c.mounts[2], f"{role}.counter").read_bytes()
        say(f"{role}: it ended with {program.returncode}, and the counter has {counter}")
        shows |= program.returncode != 0 if role == "idle" else program.returncode == 0 and counter != b"1"
    for loser in losers:
        loser.communicate(b"\n")
    return shows


judge(case, 3, "--capacity", "128MiB")

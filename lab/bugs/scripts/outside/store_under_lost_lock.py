"""Two programs add one to a counter under a lock, through mappings. The first one's node is paused after it has read the counter.

It loses the lock, stores once its node is back, and unlocks. Unless the unlock fails or it gets a signal, both counts must be there.
The lock is on the counter's own file, or on another. The second program adds one, or ten.
Exits 1 if a count is lost in silence, 0 if not, 2 if the case could not be set up.
"""
import signal, subprocess, sys
from pathlib import Path
from common import judge, say

ADD = """
import fcntl, mmap, os, sys
fcntl.lockf(lock := os.open(sys.argv[1], os.O_RDWR), fcntl.LOCK_EX)
value = os.pread(fd := os.open(sys.argv[2], os.O_RDWR), 1, 0)[0]
pages = mmap.mmap(fd, 1)
print("read", flush=True)
sys.stdin.read()
pages[0] = value + int(sys.argv[3])
fcntl.lockf(lock, fcntl.LOCK_UN)
"""


def case(c):
    shows = False
    for number, (is_own, amount) in enumerate([(False, 1), (False, 10), (True, 1), (True, 10)]):
        counter, lock = f"counter{number}", f"counter{number}" if is_own else f"lock{number}"
        for name in counter, lock:
            Path(c.mounts[2], name).write_bytes(b"\0")
        words = lambda node, amount: [sys.executable, "-c", ADD, f"{c.mounts[node]}/{lock}", f"{c.mounts[node]}/{counter}", str(amount)]
        with subprocess.Popen(words(0, 1), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as first:
            assert first.stdout.readline() == b"read\n"
            c.processes[0].send_signal(signal.SIGSTOP)
            try:
                subprocess.run(words(1, amount), stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, timeout=60, check=True)
            finally:
                c.processes[0].send_signal(signal.SIGCONT)
            assert c.wait(c.is_ok)
        total = Path(c.mounts[2], counter).read_bytes()[0]
        say(f"the lock is on {'the counter' if is_own else 'another file'}: the first program ended with {first.returncode}, the second added {amount}, and the counter is {total}")
        shows |= total != amount + (first.returncode == 0)
    return shows


judge(case, 5, "--capacity", "128MiB")

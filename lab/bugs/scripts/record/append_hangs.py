"""No fault. On node 0 one program appends to a file and another sends its last bytes. Node 1 lengthens and truncates it.

Every call must end. Node 1 rests whenever an append is slow, so nothing keeps the file busy.
Exits 1 if an append has waited for 30 s, 0 if none has within 100 s, 2 if the case could not be set up.
"""
import ctypes, mmap, os, random, shutil, signal, sys, tempfile, time
from pathlib import Path
from common import Cluster, say

LIBC, FILES, LONG = ctypes.CDLL(None), 4, 100_000
appends = memoryview(mmap.mmap(-1, 8 * FILES)).cast("q")


def append(path, file):
    fd = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(fd, b"a" * 100)
        appends[file] += 1
        time.sleep(random.uniform(0, 0.01))


def send(path, file):
    fd, out = os.open(path, os.O_RDONLY), os.open("/dev/null", os.O_WRONLY)
    while True:
        LIBC.sendfile(out, fd, ctypes.byref(ctypes.c_long(LONG - 10)), ctypes.c_long(4096))
        time.sleep(0.0005)


def resize(path, file):
    fd = os.open(path, os.O_WRONLY)
    while True:
        os.ftruncate(fd, LONG)
        os.ftruncate(fd, 10)
        before = appends[file]
        while appends[file] < before + 2:
            time.sleep(0.001)


def start(role, *args):
    if not (pid := os.fork()):
        try:
            random.seed()
            role(*args)
        finally:
            os._exit(1)
    return pid


def stack(pid):
    lines = Path(f"/proc/{pid}/stack").read_text().splitlines()
    return " < ".join(line.split()[1].split("+")[0] for line in lines[:4])


def main():
    with tempfile.TemporaryDirectory() as home, Cluster(shutil.which("larkfs"), f"{home}/c", 5, "--capacity", "256MiB") as c:
        c.up()
        programs = []
        for file in range(FILES):
            here, there = f"{c.mounts[0]}/{file}", f"{c.mounts[1]}/{file}"
            Path(there).write_bytes(b"a" * 10)
            programs.append([start(append, here, file), start(send, here, file), start(resize, there, file)])
        began = time.time()
        last, stuck = [(0, began)] * FILES, None
        while stuck is None and min(at for _, at in last) < began + 100:
            time.sleep(0.2)
            last = [old if old[0] == count else (count, time.time()) for old, count in zip(last, appends)]
            stuck = next((file for file, (_, at) in enumerate(last) if time.time() - at > 30), None)
        lines = [f"{sum(appends)} appends, and none waited for 30 s"]
        if stuck is not None:
            appender, sender, _ = programs[stuck]
            lines = [f"append {appends[stuck] + 1}, {last[stuck][1] - began:.0f} s into the run, has waited for 30 s in {stack(appender)}",
                     f"the sender is in {stack(sender)}", f"status says {c.status()['health']}"]
        for pid in sum(programs, []):
            os.kill(pid, signal.SIGKILL)
        if stuck is not None:
            time.sleep(3)
            lines.append(f"3 s after SIGKILL the appender {'has ended' if os.waitpid(appender, os.WNOHANG)[0] else 'is still there'}")
    for line in lines:
        say(line)
    return int(stuck is not None)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (AssertionError, OSError) as error:
        say("could not set the case up:", repr(error))
        sys.exit(2)

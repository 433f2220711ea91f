"""killed_beside_a_painter.py: a job that has stored to a mapped image is killed while the cluster stalls for a second,
and all that it has left is then saved. Meanwhile a live program on its machine stores to the same image, and another machine keeps
rewriting the image's first bytes.

Exit 1 if the live program's `msync` fails, or its stores are missing. Needs root, and `larkfs` on PATH."""
import signal
from common import *

SIZE, TURNS = 8 << 20, 16
JOB = f"""
import mmap, os, sys
image = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), {SIZE})
image[-1] = int(sys.argv[2])
print(flush=True)
sys.stdin.read()
"""
PAINTER = f"""
import mmap, os, sys
file = os.open(sys.argv[1], os.O_RDWR)
image = mmap.mmap(file, {SIZE})
for line in sys.stdin:
    colour = int(line)
    if not colour:
        print(len(image[::4096]), flush=True)
        continue
    for at in range(0, {SIZE}, 4096):
        image[at] = colour
    try:
        image.flush()
        print(sum(it != colour for it in os.pread(file, {SIZE}, 0)[4096::4096]), flush=True)
    except OSError as error:
        print(error, flush=True)
"""
HEADER = """
import os, sys, time
file = os.open(sys.argv[1], os.O_WRONLY | os.O_DSYNC)
while True:
    try:
        os.pwrite(file, os.urandom(8), 0)
    except OSError:
        pass
    time.sleep(0.01)
"""


def case(cluster):
    here, there = (f"{mount}/image" for mount in cluster.mounts[:2])
    Path(here).write_bytes(bytes(SIZE))

    def start(program, *arguments):
        return subprocess.Popen([sys.executable, "-u", "-c", program, *arguments],
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def signal_majority(number):
        for process in (cluster.processes[index] for index in range(2, 5)):
            os.kill(process.pid, number)

    painter, header = start(PAINTER, here), start(HEADER, there)
    try:
        for turn in range(1, TURNS + 1):
            header.send_signal(signal.SIGSTOP)
            time.sleep(0.3)
            print(0, file=painter.stdin)
            painter.stdout.readline()
            job = start(JOB, here, str(turn))
            job.stdout.readline()
            signal_majority(signal.SIGSTOP)
            job.kill()
            time.sleep(0.3)
            print(turn, file=painter.stdin)
            time.sleep(0.4)
            signal_majority(signal.SIGCONT)
            # The other machine's change must come just as the job's stores have been saved.
            time.sleep(turn * 0.005)
            header.send_signal(signal.SIGCONT)
            job.wait()
            outcome = painter.stdout.readline().strip()
            say("pages that lack the painter's stores:", outcome)
            if outcome != "0":
                return 1
    finally:
        signal_majority(signal.SIGCONT)
        painter.kill()
        header.kill()
    return 0


judge(case, 5, "--capacity", "1GiB")

"""Losing one node may cost about 1/N of throughput. Here every node samples the same tiles of one pack, as renders of one shot do.

Needs root, and `larkfs` and `larkfs-lab` on PATH. Takes about a minute. Exits 1 if the cost is over 2/N, 0 if not, and 2 if the case could not be set up.
The rate is taken before the cut and after it is healed, and the lower one counts. With --cold each node samples tiles of its own,
and no 8+2 code can pass.
"""
import argparse, json, mmap, os, random, subprocess, sys, tempfile, time

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--nodes", type=int, default=24)
parser.add_argument("--link", default="50mbit")
# It shows the form of the bug that is still open, and has no gain to measure. It is off because that form must fail.
# `make test` turns it on, and expects that. See journal/bugs/B6-tiles-and-a-lost-node.md.
parser.add_argument("--cold", action="store_true")
options = parser.parse_args()
N, VICTIM, FILE, TILE, THREADS, LAG_MAX = options.nodes, 3, 32 << 20, 64 << 10, 4, 16
site, data, children = tempfile.mkdtemp(), os.urandom(FILE), []
shared = memoryview(mmap.mmap(-1, 8 * (N + 1) * THREADS)).cast("q")
done, lead = shared[: N * THREADS], shared[N * THREADS :]


def lab(command, *words):
    words = ["timeout", "-s", "KILL", "90", "larkfs-lab", command, "--dir", site, *map(str, words)]
    return subprocess.run(words, text=True, capture_output=True, check=True).stdout


def fork(work, *arguments):
    if not (pid := os.fork()):
        try:
            work(*arguments)
            os._exit(0)
        finally:
            os._exit(1)
    children.append(pid)


def save(node):
    with open(f"{site}/mnt/{node}/pack-{node}", "wb") as file:
        file.write(data)


def sample(node, thread):
    files, turn = [os.open(f"{site}/mnt/{node}/pack-{it}", os.O_RDONLY) for it in range(N)], 0
    while True:
        turn = max(turn + 1, lead[thread] - LAG_MAX)  # One that falls behind skips, so that the tiles stay hot.
        lead[thread] = max(lead[thread], turn)
        chance = random.Random(f"{thread} {turn} {options.cold and node}")
        at = chance.randrange(FILE // TILE) * TILE
        assert os.pread(chance.choice(files), TILE, at) == data[at : at + TILE]
        done[node * THREADS + thread] += TILE


def rate(name, pause):
    look = lambda: (time.monotonic(), sum(done), sum(it["received"] for it in json.loads(lab("traffic"))))
    time.sleep(pause)
    first = look()
    time.sleep(10)
    seconds, read, wire = (b - a for a, b in zip(first, look()))
    print(f"{name}: {read / seconds / 1e6:.1f} MB/s, and {wire / read:.2f} bytes on the wire for each byte read", flush=True)
    return read / seconds


def main():
    lab("up", "--nodes", N, "--link", options.link, "--capacity", "256MiB", "--cache", "32MiB")
    for node in range(N):
        fork(save, node)
    while children:
        assert os.waitpid(children.pop(), 0)[1] == 0, "a save failed"
    for node in range(N):
        for thread in range(THREADS):
            fork(sample, node, thread)
    before = rate("before", 7)
    lab("cut", VICTIM)
    down = rate("one node cut off", 5)
    lab("heal", VICTIM)
    healed = rate("healed", 6)
    assert os.waitpid(-1, os.WNOHANG)[0] == 0, "a read failed or was wrong"
    assert abs(healed / before - 1) < 0.1, "the host is too unsteady to tell"
    cost = 1 - down / min(before, healed)
    print(f"losing 1 node of {N} cost {cost:.1%}, which is {cost * N:.1f}/N")
    return int(cost > 2 / N)


try:
    status = main()
except Exception as error:
    print("could not set the case up:", error, getattr(error, "stderr", ""))
    status = 2
finally:
    for pid in children:
        subprocess.run(["kill", "-KILL", str(pid)], capture_output=True)
    subprocess.run(["timeout", "-s", "KILL", "60", "larkfs-lab", "down", "--dir", site], capture_output=True)
sys.exit(status)

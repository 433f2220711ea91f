"""No fault. A program writes a file and closes it a moment later. In between, another machine runs `make` or an incremental
`tar`, and rightly sees the old bytes. Once `close` has returned, the next run must find that the file has changed.

    make_beside_a_save.py tar|make [control] [strict]

With `control`, the first run is on the writer's machine. Exits 1 if the second run misses the save, 0 if not.
With `strict`, the first run must not say that the file has changed either.
"""
import os, sys, time
from pathlib import Path
from common import judge, run, say

TOOL = sys.argv[1]


def case(c):
    writer, other = (f"{c.mounts[index]}/shot" for index in (0, 0 if "control" in sys.argv else 1))
    os.mkdir(writer)
    Path(writer, "scene").write_text("old")
    Path(writer, "Makefile").write_text("frame: scene\n\tcp scene frame\n")
    time.sleep(1.5)

    def use(number):
        words = ["make", "-C", other] if TOOL == "make" else ["tar", "-g", c.home / "state", "-cf", c.home / f"{number}.tar", "-C", other, "."]
        outcome = run(*words)
        assert outcome[0] == 0 or (number, *outcome) == (0, 1, "tar: ./scene: file changed as we read it"), outcome
        return outcome[0] != 0

    # A child that this process starts would close the descriptor, and so save the file.
    (is_written, written), (may_close, close) = os.pipe(), os.pipe()
    if not (artist := os.fork()):
        with open(f"{writer}/scene", "r+b", 0) as scene:
            scene.write(b"new")
            os.write(written, b".")
            os.read(may_close, 1)
        os._exit(0)
    os.read(is_written, 1)
    time.sleep(0.05)
    has_complained = use(0)
    os.write(close, b".")
    assert os.waitpid(artist, 0)[1] == 0 and Path(other, "scene").read_text() == "new"
    time.sleep(2)
    use(1)
    result = Path(other, "frame")
    if TOOL == "tar":
        os.mkdir(c.home / "restored")
        for number in (0, 1):
            assert run("tar", "-g", "/dev/null", "-xf", c.home / f"{number}.tar", "-C", c.home / "restored")[0] == 0
        result = c.home / "restored/scene"
    say(f"the saved scene is 'new'; a {TOOL} that began 2 s after the save has left {result.read_text()!r}")
    return result.read_text() != "new" or has_complained and "strict" in sys.argv


judge(case, 3, "--capacity", "256MiB")

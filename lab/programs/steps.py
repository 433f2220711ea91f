"""What the steps of all jobs share. A step is a function of a directory and some numbers, which returns a digest."""
import contextlib
import hashlib
import sys
import time
from pathlib import Path

_seconds = 0.0


@contextlib.contextmanager
def clock():
    """Only what happens inside counts as the step's time."""
    global _seconds
    began = time.monotonic()
    yield
    _seconds += time.monotonic() - began


def digest(arrays):
    state = hashlib.sha256()
    for array in arrays:
        state.update(array.tobytes())
    return state.hexdigest()


def main(functions):
    words = sys.argv[sys.argv.index("--") + 1 :] if "--" in sys.argv else sys.argv[1:]
    contents = functions[words[0]](Path(words[1]), *map(int, words[2:]))
    print("RESULT", _seconds, contents, flush=True)

"""For nodes that have to find a file by its number through a hidden directory."""

import os

from scenario import *

TURNS = 100


@scenario
def a_files_size_and_mode_are_fresh_amid_writes_and_looks(a, b, *_):
    done, wrong = multiprocessing.RawValue("i", 0), []

    def disturb():
        while not done.value:
            os.pwrite(file.fileno(), b"x", 0)
            os.fstat(file.fileno())

    with opened(b / "f", "w+b") as file:
        programs = [start(disturb) for _ in range(2)]
        for turn in range(TURNS):
            size, is_program = 1 + turn * 997 % 20_000, turn % 2 == 0
            os.truncate(a / "f", size)
            if (len(sent(file, 0)) if turn % 4 < 2 else file.seek(0, os.SEEK_END)) != size:
                wrong.append(f"size {turn}")
            os.chmod(a / "f", 0o700 if is_program else 0o600)
            if os.access(b / "f", os.X_OK) != is_program:
                wrong.append(f"mode {turn}")
        done.value = 1
        finish(*programs)
    equal(wrong, [])


@scenario
def the_hidden_directory_shows_nothing_to_others(a, b, *_):
    (a / "f").write_bytes(b"x")
    with opened(b / "f", "rb") as file, fails("EACCES", "ENAMETOOLONG"):
        os.stat(b.parent / ("#" * 256) / str(os.fstat(file.fileno()).st_ino))


main()

"""Another machine moves a program's working directory to and fro, while both of its names are looked up beside that program.

There is no fault. Exits 1 if `getcwd` says that the directory has gone.
"""
from programs import *

SECONDS = 8


def looked_up(cluster, a, b, c):
    def look_up():
        while not is_over[0]:
            os.path.exists(f"{a}/wip"), os.path.exists(f"{a}/final")

    def watch(_):
        while not is_over[0]:
            try:
                os.getcwd()
            except FileNotFoundError:
                is_over[0] = 1
                return "ENOENT"
        return "no error"
    os.makedirs(f"{a}/wip")
    is_over, names, moves, end = mmap.mmap(-1, 1), [f"{b}/wip", f"{b}/final"], 0, time.monotonic() + SECONDS
    worker = Program(lambda: os.chdir(f"{a}/wip"), watch)
    worker.go(), in_child(look_up)
    while not is_over[0] and time.monotonic() < end:
        os.rename(*names), names.reverse()
        moves += 1
    is_over[0] = 1
    return (answer := worker.answer()) == "'ENOENT'", f"within {moves} moves, getcwd gave {answer}"


main([looked_up])

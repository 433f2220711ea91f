"""Of several machines that make the same rename at once, only one succeeds, also through io_uring.

Three nodes claim 2,000 jobs by renaming them. Exits 1 if a job has two winners.
"""
from kernel_cases import *
from ring import Ring

JOBS = 2000


def race(paths, make_renamer):
    def claim(path):
        rename = make_renamer()
        return [(start.wait(), rename(f"{path}/new/{job}", f"{path}/taken/{job}"))[1] for job in range(JOBS)]
    os.makedirs(paths[0] + "/new"), os.mkdir(paths[0] + "/taken")
    common.each(lambda job: save(f"{paths[0]}/new/{job}", b""), range(JOBS))
    start = threading.Barrier(len(paths), timeout=60)
    winners = [sum(it) for it in zip(*common.each(claim, paths))]
    return max(winners) > 1, f"{sum(it > 1 for it in winners)} of {JOBS} jobs had more than one winner, and {winners.count(0)} had none"


def plain(_, *paths):
    return race(paths, lambda: lambda old, new: libc.rename(old.encode(), new.encode()) == 0)


def through_io_uring(_, *paths):
    return race(paths, lambda: Ring().rename)


main([plain, through_io_uring])

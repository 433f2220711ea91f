"""A node crashes while it takes one job's write-backs (after `msync`, with `control`). Another job of that user has
saved all that it wrote, and has its own file locked. Exits 1 if that job's next write fails, in any of 12 rounds."""

from pathlib import Path

from databases import end, start_again
from mounts import IS_CONTROL, Program, judge, open_to_users

USER = "os.setgid(55), os.setuid(55), ctypes.CDLL(None).prctl(4, 1)"
WRITE_BACK = "ctypes.CDLL(None).sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), 2)"


def case(cluster):
    here = cluster.mounts[0]
    open_to_users(cluster), Path(here).chmod(0o777)
    for turn in range(12):
        job, storer = Program(), Program()
        for name, program in ("own", job), ("mapped", storer):
            program(f"{USER}; file = os.open('{here}/{name}{turn}', os.O_RDWR | os.O_CREAT)")
        began = job("fcntl.flock(file, fcntl.LOCK_EX), os.write(file, b'one'), os.fsync(file)")
        assert began == (None, 3, None), f"the job has failed: {began}"
        storer("os.ftruncate(file, 1 << 22); pages = mmap.mmap(file, 0)")
        storer("for at in range(0, 1 << 22, 8192): pages[at] = 1")
        storer("pages.flush()" if IS_CONTROL else WRITE_BACK)
        cluster.processes[0].kill()
        start_again(cluster, 0)
        written = job("os.write(file, b'two')")
        end(job, storer)
        print(f"round {turn}: the other job's write gave {written}")
        if written != 3:
            return True
    return False


judge(case, 3)

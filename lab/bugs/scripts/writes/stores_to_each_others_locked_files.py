"""No fault. Two machines map two files. Each locks a different one, stores to a byte of its own in both, and unlocks
at the same time as the other. Exits 1 if an unlock fails or hangs, or if a store is missing after it."""

from common import say
from kernel_cases import contents, save
from mounts import Program, judge

TURNS = 40


def case(cluster):
    for number in range(2):
        save(f"{cluster.mounts[2]}/table{number}", bytes(20000))
    jobs = [Program(), Program()]
    for mount, job in zip(cluster.mounts, jobs, strict=False):
        job(f"files = [os.open(f'{mount}/table{{it}}', os.O_RDWR) for it in range(2)]")
        assert job("pages = [mmap.mmap(it, 4096) for it in files]") is None, "a file cannot be mapped"

    def together(line):
        for me, job in enumerate(jobs):
            job.begin(line.format(me=me))
        return [job.end(20) for job in jobs]

    for turn in range(1, TURNS + 1):
        steps = ["fcntl.flock(files[{me}], fcntl.LOCK_EX)", f"for it in pages: it[{{me}}] = {turn}"]
        for step in [*steps, "fcntl.flock(files[{me}], fcntl.LOCK_UN)"]:
            if (answers := together(step)) != [None, None]:
                say(f"in turn {turn}, {step} gave {answers}")
                return True
        found = [contents(f"{cluster.mounts[2]}/table{number}", count=2) for number in range(2)]
        if found != [bytes([turn, turn])] * 2:
            say(f"after turn {turn} the files begin with {found}")
            return True
    return False


judge(case, 3)

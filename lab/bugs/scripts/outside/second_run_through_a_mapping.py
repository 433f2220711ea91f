"""Jobs that store to mappings are killed on a paused node. Each is run again in place elsewhere, and saved before that node returns.

Exits 1 if a second run, whose bytes are all saved, gets `EIO` from `rename`.
"""
from programs import *

import errno

JOBS, SIZE = 16, 64 * PAGE


def run_again(cluster, a, b, c):
    def stored(path, byte):
        (pages := Map(descriptor := os.open(path, os.O_RDWR), SIZE)).store(0, byte * SIZE)
        return descriptor, pages

    def second_run(number):
        descriptor, pages = stored(f"{b}{number}", b"2")
        pages.sync(), pages.unmap(), os.close(descriptor)

    def is_refused(number):
        assert contents(f"{c}{number}", count=SIZE) == b"2" * SIZE, "the second run's bytes are gone"
        try:
            os.rename(f"{b}{number}", f"{b}{number}.final")
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return True
        return False
    [save(f"{a}{number}", bytes(SIZE)) for number in range(JOBS)]
    jobs = [Program(lambda: stored(f"{a}{number}", b"1"), list) for number in range(JOBS)]
    cluster.signal(0, signal.SIGSTOP), [os.kill(job.pid, signal.SIGKILL) for job in jobs]
    common.each(second_run, range(JOBS))
    cluster.signal(0, signal.SIGCONT)
    cluster.wait(lambda: cluster.is_ok(0)), time.sleep(1)
    refused = [number for number in range(JOBS) if is_refused(number)]
    return bool(refused), f"the renames of these second runs gave EIO: {refused}"


main([run_again])

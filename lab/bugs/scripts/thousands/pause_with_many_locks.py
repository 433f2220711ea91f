"""N666: a job holds 5,000 locks that nobody contests, and its node is paused for 4 s.

It shows if a save to a log on that machine still waits over 10 s later. With `control` the job takes no locks.
"""

import os

from common import say
from load import import_files, job_of, judge, opener, pause, shared_directory
from mounts import IS_CONTROL

PAUSE, PATIENCE = 4, 10
LOGGER = """
end = time.time() + 8
while time.time() < end:
    log.write(b"frame done\\n"), os.fsync(log.fileno())
"""


def case(cluster):
    names, logs = import_files(cluster, "caches", 5000), shared_directory(cluster, "logs")[4]
    loggers = [job_of(user, f"log = open('{logs}/{user}', 'ab', 0)") for user in (1000, 2000)]
    _job = opener(cluster.mounts[4], names, os.O_RDONLY, locks=not IS_CONTROL)
    for logger in loggers:
        logger.begin(LOGGER)
    pause(cluster, 4, PAUSE)
    answers = [logger.end(8 - PAUSE + PATIENCE) or "has saved" for logger in loggers]
    say("after the pause, that user's logger {}, and another user's {}".format(*answers))
    return "waits" in answers


judge(case, 5)

"""A machine is paused with Berkeley DB open, and another machine takes that environment. Its program must be stopped.
An unrelated job of the same user, which holds no lock, must keep its write and go on.
"""

import os
import signal
import sys
from pathlib import Path

from databases import end
from mounts import Program, judge, open_to_users

USER = "from bsddb3 import db as B; os.setgid(55), os.setuid(55), ctypes.CDLL(None).prctl(4, 1)"
OPEN = "env = B.DBEnv(); env.open('{}', B.DB_CREATE | B.DB_INIT_MPOOL | B.DB_INIT_LOG | B.DB_INIT_TXN | B.DB_RECOVER)"


def case(cluster):
    # Debian's python3-bsddb3 is for this one.
    sys.executable = "/usr/bin/python3"
    here, there = cluster.mounts[:2]
    open_to_users(cluster)
    os.chmod(here, 0o777)
    programs = owner, job, rival = Program(), Program(), Program()
    assert all(it(USER) is None for it in programs), "no python3-bsddb3"
    # The node knows only the thread that has opened the region, and not its program.
    opened = owner(f"""import concurrent.futures
pool = concurrent.futures.ThreadPoolExecutor()
pool.submit(exec, {OPEN.format(here)!r}, globals()).result()""")
    assert opened is None, f"no environment: {opened}"
    job(f"frame = os.open('{here}/frame', os.O_WRONLY | os.O_CREAT); os.write(frame, b'one')")
    cluster.processes[0].send_signal(signal.SIGSTOP)
    is_taken = cluster.wait(lambda: rival(OPEN.format(there)) is None)
    cluster.processes[0].send_signal(signal.SIGCONT)
    assert is_taken, "the other machine was refused"
    calls = job("os.write(frame, b'two'), os.fsync(frame)"), job(f"os.mkdir('{here}/new')")
    owners = owner(f"os.mkdir('{here}/late')")
    saved = Path(there, "frame").read_bytes()
    end(*programs)
    print(f"the other job's calls gave {calls}, and its file has {saved}. The owner's call gave {owners}")
    return calls != ((3, None), None) or saved != b"onetwo" or Path(there, "late").exists()


judge(case, 3)

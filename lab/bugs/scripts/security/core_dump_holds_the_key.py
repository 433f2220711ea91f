"""A node that may dump its core aborts, as after a panic. No dump may be written, since it would hold the cluster's
key."""

import os
import resource
import signal

from common import judge, say

# Children inherit it. A part of a dump shows that one would be written.
resource.setrlimit(resource.RLIMIT_CORE, (1 << 20, 1 << 20))
os.chdir(os.environ.get("TMPDIR", "/tmp"))


def case(cluster):
    node = cluster.processes[0]
    node.send_signal(signal.SIGABRT)
    ending = os.waitid(os.P_PID, node.pid, os.WEXITED | os.WNOWAIT)
    say("it has dumped its core" if ending.si_code == os.CLD_DUMPED else "it has ended with no dump")
    return (ending.si_code, ending.si_status) != (os.CLD_KILLED, signal.SIGABRT)


judge(case, 3, "--capacity", "256MiB")

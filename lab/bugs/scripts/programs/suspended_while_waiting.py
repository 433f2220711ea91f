"""suspended_while_waiting.py: programs that have no handlers wait for a cluster whose majority is paused. After eleven
seconds they are suspended and resumed, as by Ctrl-Z and `bg`, and then the cluster comes back.

Exit 1 if one of their calls has failed with EINTR. Needs root, and `larkfs` on PATH."""
import errno, signal
from common import *

# A shell takes such a failure for a file that is absent. Python's own `open` would hide it by trying again.
PROGRAM = """
import ctypes, os, sys
libc = ctypes.CDLL(None, use_errno=True)
print(flush=True)
sys.stdin.readline()
sys.exit(ctypes.get_errno() if libc.open(os.fsencode(sys.argv[1]), os.O_RDONLY) < 0 else 0)
"""


def case(cluster):
    Path(cluster.mounts[1], "scene").write_text("saved")
    programs = {}
    for stop in (signal.SIGSTOP, signal.SIGTSTP):
        programs[stop] = subprocess.Popen([sys.executable, "-c", PROGRAM, f"{cluster.mounts[3]}/scene"],
                                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, process_group=0)
        programs[stop].stdout.readline()
    for index in range(3):
        os.kill(cluster.processes[index].pid, signal.SIGSTOP)
    try:
        time.sleep(4)
        for program in programs.values():
            program.stdin.close()
        time.sleep(11)
        for stop, program in programs.items():
            program.send_signal(stop)
        time.sleep(1)
        for program in programs.values():
            program.send_signal(signal.SIGCONT)
    finally:
        for index in range(3):
            os.kill(cluster.processes[index].pid, signal.SIGCONT)
    errors = {stop.name: program.wait() for stop, program in programs.items()}
    say("the error of each `open`:", errors)
    assert set(errors.values()) <= {0, errno.EINTR}
    return errno.EINTR in errors.values()


judge(case, 4)

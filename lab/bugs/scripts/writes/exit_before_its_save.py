"""A program with several threads writes its output and exits, while the other machines are paused. Nothing can be saved
then, so it must not end before they are back. Reading the file elsewhere would not tell, since that has it saved."""

import signal
from pathlib import Path

from common import Cluster, say
from mounts import Program, judge

BYTES, ROUNDS = 100_000, 3


def case(cluster: Cluster) -> bool:
    others, outcomes = [cluster.processes[index] for index in (1, 2)], []
    for name in map(str, range(ROUNDS)):
        program = Program()
        assert program(f"file = os.open('{cluster.mounts[0]}/{name}', os.O_WRONLY | os.O_CREAT)") is None
        assert program("import _thread\nfor _ in range(4): _thread.start_new_thread(signal.pause, ())") is None
        assert program("os.write(file, b'x')") == 1
        for node in others:
            node.send_signal(signal.SIGSTOP)
        program.begin(f"os.write(file, bytes({BYTES})), os._exit(0)")
        has_ended = cluster.wait(lambda it=program.process: it.poll() is not None, 0.5)
        for node in others:
            node.send_signal(signal.SIGCONT)
        assert program.process.wait() == 0
        outcomes.append((bool(has_ended), len(Path(cluster.mounts[1], name).read_bytes())))
    say("whether each ended too early, and its output's size:", outcomes)
    return outcomes != [(False, BYTES + 1)] * ROUNDS


judge(case, 3)

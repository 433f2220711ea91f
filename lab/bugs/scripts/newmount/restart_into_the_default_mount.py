"""`new-mount` is taken out of a node's configuration file, and `larkfs restart` is run. It must keep a program's open
file, or else leave the node as it was. The control leaves the file as it is."""

import time

from common import run, say
from mounts import IS_CONTROL, Cluster, Program, judge


class Configured(Cluster):
    def start(self, index, is_first=False):
        (file := self.home / f"{index}.conf").write_text("new-mount = true\n")
        super().start(index, is_first, options=["--config", str(file)])


def case(cluster):
    program = Program()
    assert (
        program(
            f"file = os.open('{cluster.mounts[1]}/scene', os.O_RDWR | os.O_CREAT); os.write(file, b'saved'); os.fsync(file)"  # noqa: E501
        )
        is None
    )
    if not IS_CONTROL:
        (cluster.home / "1.conf").write_text("")
    say("the command gives", run("larkfs", "restart", cluster.mounts[1]))
    time.sleep(3)
    say(
        "the node's exit status is",
        cluster.processes[1].poll(),
        "and its log ends:",
        (cluster.home / "1.log").read_text().splitlines()[-1][:200],
    )
    say("a read of the open file gives", seen := program("os.pread(file, 9, 0)", 15))
    program.process.kill()
    return seen != b"saved"


judge(case, 3, kind=Configured)

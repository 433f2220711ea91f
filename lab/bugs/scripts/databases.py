"""What the cases of databases whose node crashes share."""

import contextlib

from mounts import Program


class Mortal(Program):
    """The crash may cost its shared memory stores, and so end it with `SIGBUS`. It then answers that it has ended."""

    def begin(self, line):
        with contextlib.suppress(BrokenPipeError):
            super().begin(line)


def sqlite(path):
    """A program in which `sql(text)` gives the rows, or the error."""
    program = Mortal()
    program(f"""import sqlite3
db = sqlite3.connect({path!r}, isolation_level=None)
def sql(text):
    try: return db.execute(text).fetchall()
    except sqlite3.Error as error: return str(error)""")
    return program


def before_crash(program, node, work):
    """The program does `work`, and kills the node at once, so that its last writes are still unsaved."""
    answer = program(f"({work}), os.kill({node.pid}, signal.SIGKILL)")
    assert isinstance(answer, tuple), f"the program has failed: {answer}"
    return answer[0]


def start_again(cluster, index):
    cluster.processes[index].wait()
    cluster.start(index)
    assert cluster.wait(lambda: cluster.is_mounted(index)), "the node did not start again"


def end(*programs):
    for program in programs:
        program.process.kill()
        program.process.wait()

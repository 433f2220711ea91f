"""Some kernels close a program's descriptors in the part of `execve` that a look at it in /proc waits for."""

from actors import Actor
from scenario import down, equal, eventually, main, scenario

LOCK = "fcntl.flock(lock := os.open('{}', O_WRONLY | O_CREAT), fcntl.LOCK_EX)"
EXECUTE = "os.execv('/bin/true', ['true'])"


def ends(actor):
    eventually(lambda: actor.process.exitcode is not None)
    equal(actor.process.exitcode, 0)


@scenario
def a_holder_whose_lock_is_in_doubt_can_execute_a_program(a, b, *_):
    with Actor(b, LOCK.format("slot"), "os.set_inheritable(lock, True)") as launcher, Actor(a) as rival:
        with Actor(b, LOCK.format("witness")):
            launcher.does("log = os.open('log', O_WRONLY | O_CREAT)", "os.write(log, b'started')")
            with down(1, by="pause"):
                launcher.begins(EXECUTE)
                # It gets this lock once the lease has ended.
                rival.does(LOCK.format("witness"))
        ends(launcher)
        rival.does(LOCK.format("slot"))
    equal((a / "log").read_text(), "started")


@scenario
def so_can_a_stranger_to_a_lost_lock_and_its_stores_are_saved(a, b, *_):
    with Actor(b, LOCK.format("lost")), Actor(a) as rival:
        with down(1, by="pause"):
            rival.does(LOCK.format("lost"))
        # A second descriptor is still open while the first is being closed.
        for name, copy in ("one", "None"), ("two", "os.dup(f)"):
            (a / name).write_bytes(bytes(4096))
            with Actor(b, f"f = os.open('{name}', O_RDWR)", copy, "m = Mapping(f, 4096, writable=True)") as job:
                # The node goes by a look for half a second.
                job.does("m.store(0, b'x')", "import time; time.sleep(0.7)")
                job.begins(EXECUTE)
                ends(job)
            equal((a / name).read_bytes()[:1], b"x")


main()

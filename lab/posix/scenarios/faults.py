"""What programs see on a node that is stopped, dead or without a cluster."""

import ctypes
import mmap
import os
import signal

from scenario import *


def blocks_or_is_fresh(prepare, look, change, by):
    """`look` runs on node 1, which is down, once `change` has returned. It may wait or crash."""
    ready, changed, stale, fresh = Event(), Event(), Event(), Event()

    def looker():
        state = prepare()
        ready.set()
        changed.wait()
        (fresh if look(state) else stale).set()
        os._exit(0)

    process = start(looker)
    assert ready.wait(WAIT_SECONDS_MAX)
    with down(1, by=by):
        change()
        changed.set()
        assert not stale.wait(1)
    process.join()
    assert not stale.is_set()
    assert fresh.is_set(), f"the program ended with {process.exitcode}"


def mapped(path):
    with opened(path, "rb") as file:
        map = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    assert map[0] == ord("1")
    return map


@scenario
def the_guard_drops_the_pages_of_a_stopped_or_dead_node(a, b, *_):
    for by in ("pause", "kill"):
        (a / by).write_bytes(b"1" * 100_000)
        blocks_or_is_fresh(lambda: mapped(b / by), lambda map: map[0] == ord("2"), lambda: save(a / by, b"2"), by)


@scenario
def a_dead_node_does_not_say_that_a_file_has_ended(a, b, *_):
    # It waits for the next node.
    for end in 0, 5000:
        (a / "log").write_bytes(b"1" * end)
        look, change = lambda file: sent(file, end) == b"2", lambda: save(a / "log", b"2", end)
        blocks_or_is_fresh(lambda: opened(b / "log", "rb"), look, change, "kill")


@scenario
def a_fill_that_a_stopped_node_leaves_unanswered_shields_no_other_page(a, b, *_):
    size = 8 << 20
    (a / "f").write_bytes(b"1" * size)
    stopped = Event()

    def prepare():
        with opened(b / "f", "rb") as file:
            map = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        assert map[size - 1] == ord("1")
        if os.fork() == 0:
            stopped.wait()
            os._exit(map[0])
        return map

    def change():
        stopped.set()
        save(a / "f", b"2", size - 1)

    blocks_or_is_fresh(prepare, lambda map: map[size - 1] == ord("2"), change, "pause")


@scenario
def growth_is_followed_through_a_failover_and_into_a_new_lease(a, b, *_):
    # Enough directories that every node manages some.
    names = [f"{number}/f" for number in range(30)]
    for name in names:
        (a / name).parent.mkdir()
        (a / name).touch()

    def append():
        for name in names:
            save(a / name, b"x", (a / name).stat().st_size)

    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(opened(b / name, "rb")) for name in names]
        with down(2):
            append()
            equal({sent(file, 0) for file in files}, {b"x"})
        with down(1, by="pause"):
            append()
        eventually(lambda: {sent(file, 0) for file in files} == {b"xx"})
        append()
        equal({sent(file, 0) for file in files}, {b"xxx"})


@scenario
def a_node_that_is_stopped_in_mid_reply_shows_no_stale_size(a, b, *_):
    (a / "f").touch()
    saved, done = multiprocessing.RawValue("i", 0), Event()

    def watch():
        while not done.is_set():
            floor = saved.value
            assert (b / "f").stat().st_size >= floor

    watchers = [start(watch) for _ in range(3)]
    try:
        for turn in range(1, 3):
            with down(1, by="pause"):
                os.truncate(a / "f", turn)
                saved.value = turn
    finally:
        done.set()
    finish(*watchers)


@root_scenario
def a_reply_that_is_written_after_the_lease_has_ended_is_not_kept(a, b, *_):
    # The node is stopped in any reply.
    replying = {"x86_64": "20"}.get(os.uname().machine, "66")
    names = [str(number) for number in range(300)]
    (a / "f").touch()
    for name in names:
        os.link(a / "f", a / name)
    saved, done = multiprocessing.RawValue("i", 0), Event()

    def watch():
        file = os.open(b / "f", os.O_RDONLY)
        while not done.is_set():
            for name in sorted(names * 2):
                floor = saved.value
                assert os.lseek(file, 0, os.SEEK_END) >= floor
                floor = saved.value
                assert (b / name).stat().st_size >= floor
            time.sleep(0.05)

    def stop_in_mid_reply():
        os.kill(node, signal.SIGSTOP)
        time.sleep(0.002)
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if any(file.read_text().split()[0] == replying for file in Path(f"/proc/{node}/task").glob("*/syscall")):
                return True
        os.kill(node, signal.SIGCONT)

    node, watcher = fault("none", 1), start(watch)
    try:
        for turn in range(1, 5):
            eventually(lambda: not watcher.is_alive() or stop_in_mid_reply())
            with down(1, by="pause"):
                os.truncate(a / "f", turn)
                saved.value = turn
    finally:
        done.set()
    finish(watcher)


@scenario
def a_program_that_waits_for_an_unreachable_cluster_can_be_killed(a, *_):
    ready, cut = Event(), Event()

    def write():
        with opened(a / "f", "wb") as file:
            file.write(b"kept")
            ready.set()
            cut.wait()
            os.fsync(file.fileno())

    def look():
        signal.signal(signal.SIGINT, lambda *_: os._exit(0))
        (a / "absent").stat()

    def touch_page():
        with opened(a / "mapped", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as map:
            map.madvise(mmap.MADV_RANDOM)
            is_mapped.set()
            cut.wait()
            map[0]

    (a / "mapped").write_bytes(b"1")
    is_mapped = Event()
    writer, toucher = start(write), start(touch_page)
    assert is_mapped.wait(WAIT_SECONDS_MAX)
    assert ready.wait(WAIT_SECONDS_MAX)
    with down(1, 2, 3, 4, by="pause"):
        time.sleep(3)
        cut.set()
        maker, looker = start((a / "new").mkdir), start(look)
        time.sleep(1)
        writer.kill()
        toucher.kill()
        maker.terminate()
        os.kill(looker.pid, signal.SIGINT)
        eventually(lambda: not any(process.is_alive() for process in (writer, toucher, maker)))
        assert looker.is_alive(), "a signal with a handler has ended a wait"
    eventually(lambda: not looker.is_alive())
    equal(looker.exitcode, 0)
    equal((a / "f").read_bytes(), b"kept")


@scenario
def a_program_that_waits_behind_its_own_read_ahead_can_be_killed(a, b, *_):
    def read_ahead_and_map():
        with opened(b / "f", "rb") as file:
            has_opened.set()
            assert is_cut_off.wait(WAIT_SECONDS_MAX)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_WILLNEED)
            # This waits for those pages' locks, and no signal ends that. Python's own would `fstat` first.
            no_address, length, offset = None, ctypes.c_size_t(4096), ctypes.c_long(0)
            ctypes.CDLL(None).mmap(no_address, length, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), offset)

    (a / "f").write_bytes(b"1" * 500_000)
    has_opened, is_cut_off = Event(), Event()
    program = start(read_ahead_and_map)
    assert has_opened.wait(WAIT_SECONDS_MAX)
    with down(0, 2, 3, 4, by="pause"):
        time.sleep(3)
        is_cut_off.set()
        time.sleep(0.5)
        program.kill()
        program.join(30)
        assert program.exitcode is not None


@scenario
def a_harmless_signal_does_not_fail_a_call_that_waits_out_a_failover(a, *_):
    def make():
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
        for number in range(40):
            (a / str(number)).mkdir()
            (a / str(number) / "sub").mkdir()
        signal.setitimer(signal.ITIMER_REAL, 0)

    with down(3, by="pause"):
        finish(start(make))


main()

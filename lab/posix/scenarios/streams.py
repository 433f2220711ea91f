"""Small writes in sequence, which the mount answers before the rest of the node has seen them. Nobody may notice."""

import fcntl
import itertools
import mmap
import os
import random
import resource
import signal

from scenario import *
from users import HOLDER, STRANGER, become

RECORD_BYTES = 3000
CONTENTS = random.Random(1).randbytes(4 << 20).replace(b"\0", b"\1")


def stream(file, start, calls):
    """Writes the next bytes of `CONTENTS` in calls of uneven size, and returns where they end."""
    for _ in range(calls):
        start += os.pwrite(file.fileno(), CONTENTS[start : start + random.randint(1, 9000)], start)
    return start


def mapped(file):
    with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as map:
        return map[:]


@scenario
def the_very_next_call_sees_the_whole_stream(a, b, *_):
    def after(call, path):
        call()
        return path.read_bytes()

    def listed_size():
        return next(entry for entry in os.scandir(a) if entry.name == name).stat().st_size

    looks = {
        "pread": lambda: os.pread(file.fileno(), size + 1, 0),
        "another descriptor": lambda: (a / name).read_bytes(),
        "sendfile": lambda: sent(file, 0),
        "mapping": lambda: mapped(file),
        "fstat": lambda: CONTENTS[: os.fstat(file.fileno()).st_size],
        "listing": lambda: CONTENTS[: listed_size()],
        "seek": lambda: CONTENTS[: file.seek(0, os.SEEK_END)],
        "fsync": lambda: after(lambda: os.fsync(file.fileno()), b / name),
        "close": lambda: after(lambda: os.close(os.dup(file.fileno())), b / name),
        "rename": lambda: after(lambda: os.rename(a / name, a / f"{name}.done"), b / f"{name}.done"),
    }
    for (way, look), turn in itertools.product(looks.items(), range(5)):
        name, size = f"{way}{turn}", 0
        with opened(a / name, "w+b") as file:
            for _ in range(1 if way == "rename" else 3):
                size = stream(file, size, random.randint(3, 30))
                assert look() == CONTENTS[:size], way


@scenario
def other_changes_keep_their_place_in_a_stream(a, b, *_):
    model = bytearray()

    def write(through, offset, data):
        os.pwrite(through.fileno(), data, offset)
        model[offset : offset + len(data)] = data

    with opened(a / "f", "w+b") as file, opened(a / "f") as second, opened(a / "f", "ab") as appender:
        for turn in range(120):
            for _ in range(random.randint(1, 12)):
                write(file, len(model), os.urandom(random.randint(1, 9000)))
            near_end = max(0, len(model) - random.randint(1, 9000))
            if turn % 4 == 0:
                write(random.choice([file, second]), near_end, os.urandom(5000))
            elif turn % 4 == 1:
                os.truncate(a / "f", near_end)
                del model[near_end:]
            elif turn % 4 == 2:
                appender.write(b"appended")
                model += b"appended"
            else:
                write(file, 0, os.urandom(16))
    assert (b / "f").read_bytes() == model


@scenario
def a_stream_that_is_never_closed_reaches_others_in_whole_writes(a, b, *_):
    records = 1200

    def follow():
        with opened(b / "f", "rb") as file:
            seen = 0
            while seen < records * RECORD_BYTES:
                size = os.fstat(file.fileno()).st_size
                assert size % RECORD_BYTES == 0 and size >= seen, size
                assert os.pread(file.fileno(), size - seen, seen) == CONTENTS[seen:size]
                seen = size
                assert time.monotonic() < limit, f"only {seen} bytes have come"
                time.sleep(0.01)

    (a / "f").touch()
    limit = time.monotonic() + WAIT_SECONDS_MAX
    follower = start(follow)
    with opened(a / "f") as file:
        for offset in range(0, records * RECORD_BYTES, RECORD_BYTES):
            file.write(CONTENTS[offset : offset + RECORD_BYTES])
        finish(follower)


@scenario
def nodes_that_stream_into_one_block_keep_their_bytes(*dirs):
    def write(dir, node):
        with opened(dir / "f") as file:
            for offset in range(node * 800, (node + 1) * 800, 10):
                os.pwrite(file.fileno(), CONTENTS[offset : offset + 10], offset)

    (dirs[0] / "f").touch()
    together(write, dirs, range(len(dirs)))
    assert (dirs[0] / "f").read_bytes() == CONTENTS[: len(dirs) * 800]


@scenario
def a_file_gets_a_time_between_its_last_write_and_its_close(a, *_):
    for turn in range(20):
        with opened(a / str(turn), "wb") as file:
            size = stream(file, 0, 5)
            before = time.time_ns()
            stream(file, size, 1)
            shown = os.fstat(file.fileno()).st_mtime_ns if turn % 2 else None
            assert not shown or shown <= time.time_ns()
        after, saved = time.time_ns(), (a / str(turn)).stat().st_mtime_ns
        assert before <= saved <= after and shown in (None, saved), (before, shown, saved, after)


@scenario
def a_copy_that_begins_amid_a_stream_has_every_write_that_has_returned(a, *_):
    def write():
        while returned.value < 1 << 20:
            returned.value = stream(file, returned.value, 1)

    for turn in range(30):
        returned = multiprocessing.RawValue("q", 0)
        with opened(a / str(turn), "w+b") as file:
            writer = start(write)
            while returned.value < 20_000 and writer.is_alive():
                os.sched_yield()
            for _ in range(3):
                floor, found = returned.value, sent(file, 0)
                assert len(found) >= floor and found == CONTENTS[: len(found)], (floor, len(found), found.count(0))
            finish(writer)
        (a / str(turn)).unlink()


@scenario
def a_pause_loses_no_part_of_a_stream_but_stops_one_whose_lock_is_lost(a, b, *_):
    running, is_over = multiprocessing.Barrier(3, timeout=WAIT_SECONDS_MAX), Event()

    def keep_writing(file):
        size = stream(file, 0, 5)
        running.wait()
        while not is_over.is_set():
            size += os.pwrite(file.fileno(), CONTENTS[size : size + 7], size)
            time.sleep(0.001)
        return stream(file, size, 1)

    def write_freely():
        become(STRANGER)
        with opened(a / "free", "w+b") as file:
            size = keep_writing(file)
        assert (b / "free").read_bytes() == CONTENTS[:size]

    def write_under_lock():
        become(HOLDER)
        file = opened(a / "locked", "w+b")
        stream(file, 0, 5)
        fcntl.flock(file, fcntl.LOCK_EX)
        with fails("EIO"):
            keep_writing(file)
        with fails("EIO"):
            file.close()

    writers = [start(write_freely), start(write_under_lock)]
    running.wait()
    try:
        with down(0, by="pause"), opened(b / "locked") as successor:
            fcntl.flock(successor, fcntl.LOCK_EX)
            successor.truncate(0)
            successor.write(b"fresh")
    finally:
        is_over.set()
    finish(*writers)
    equal((b / "locked").read_bytes(), b"fresh")


def priority():
    """As Linux runs it: 20 and its niceness, or negative in real time."""
    return int(Path("/proc/thread-self/stat").read_text().rpartition(")")[2].split()[15])


def become_ordinary():
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0)), os.setpriority(os.PRIO_PROCESS, 0, 0)


def write_until_escorted(file):
    limit = time.monotonic() + WAIT_SECONDS_MAX
    while True:
        assert time.monotonic() < limit, "it never got an escort"
        for _ in range(20):
            os.pwrite(file.fileno(), b"1", 0)
            equal((os.sched_getscheduler(0), os.getpriority(os.PRIO_PROCESS, 0)), (os.SCHED_OTHER, 0))
        if priority() < 0:
            return


def compute_until_ordinary():
    limit = time.monotonic() + WAIT_SECONDS_MAX
    while priority() != 20:
        assert time.monotonic() < limit, "its loan never ended"


@real_time_scenario
def an_escort_changes_no_policy_or_niceness_and_ends_with_its_stream(a, b, *_):
    def write(last_act):
        become_ordinary()
        with opened(b / "f", "wb") as file:
            for _ in range(5):
                write_until_escorted(file)
                if not (child := os.fork()):
                    os._exit(priority() != 20)
                equal(os.waitpid(child, 0)[1], 0)
                write_until_escorted(file)
                compute_until_ordinary()
            write_until_escorted(file)
            last_act()

    for last_act in (lambda: os._exit(0), lambda: os.execv("/bin/true", ["true"]), lambda: None):
        finish(start(lambda: write(last_act)))
    equal((a / "f").read_bytes(), b"1")


@real_time_scenario
def a_writer_that_has_stepped_back_or_would_be_killed_gets_no_escort(_, b, *__):
    def write(choose):
        become_ordinary()
        choose()
        with opened(b / "f", "wb") as file:
            for _ in range(200):
                for _ in range(20):
                    os.pwrite(file.fileno(), b"1", 0)
                assert priority() >= 20

    for choose in (
        lambda: os.nice(5),
        lambda: os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0)),
        lambda: resource.setrlimit(resource.RLIMIT_RTTIME, (1000, 1000)),
    ):
        finish(start(lambda: write(choose)))


@real_time_scenario
def a_writer_that_computes_between_its_writes_gets_at_most_half_a_core_in_real_time(a, *_):
    def write():
        become_ordinary()
        with opened(a / "f", "wb") as file:
            write_until_escorted(file)
            began, lent = time.monotonic(), 0
            while time.monotonic() < began + 5:
                used = time.thread_time()
                os.pwrite(file.fileno(), b"1", 0)
                while time.thread_time() < used + 0.0001:
                    pass
                lent += (priority() < 0) * (time.thread_time() - used)
        # The allowance is a quarter of a second, and half of the time that passes.
        assert lent < 0.35 + (time.monotonic() - began) / 2, f"it has computed for {lent:.1f} s in real time"

    finish(start(write))


@real_time_scenario
def a_writer_keeps_no_priority_that_a_frozen_node_has_lent_it(_, b, *__):
    node = int(fault("none", 1))

    def write():
        become_ordinary()
        with opened(b / "f", "wb") as file:
            write_until_escorted(file)
            os.kill(node, signal.SIGSTOP)
            try:
                compute_until_ordinary()
            finally:
                os.kill(node, signal.SIGCONT)

    for _ in range(5):
        finish(start(write))


main()

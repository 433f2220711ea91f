"""The kernel places appends, and undoes failed asynchronous writes, by its own size of a file. That may be old."""

import os
from concurrent.futures import ThreadPoolExecutor

from asynchronous import *
from scenario import *

RWF_NOAPPEND = 0x20
MIB = 1 << 20


def plain_write(descriptor, data, offset, flags=0):
    return os.pwritev(descriptor, [data], offset, flags)


ALL_WRITES = [plain_write, *ASYNCHRONOUS_WRITES]
HAS_NOAPPEND = works(lambda it: plain_write(it, b"x", 0, RWF_NOAPPEND))


@contextlib.contextmanager
def descriptor(path, flags=0):
    number = os.open(path, os.O_WRONLY | os.O_CREAT | flags)
    try:
        yield number
    finally:
        os.close(number)


def append(path, data):
    with opened(path, "ab") as file:
        file.write(data)


def during_pause(node, change, call):
    """Makes `call` while the node is paused, so that its kernel has not heard of `change`. Returns its error, if any."""
    with ThreadPoolExecutor() as threads:
        with down(node, by="pause"):
            change()
            outcome = threads.submit(call)
            time.sleep(0.5)
        return outcome.exception()


@scenario
def a_long_asynchronous_append_keeps_its_order(a, b, *_):
    data = b"".join(bytes([part]) * MIB for part in range(8))
    for write in ASYNCHRONOUS_WRITES * 4:
        with descriptor(a / "f", os.O_TRUNC | os.O_APPEND | os.O_DIRECT) as file:
            equal(write(file, data, 0), len(data))
        equal(list((b / "f").read_bytes()[::MIB]), list(range(8)))


@root_scenario
def a_failed_asynchronous_write_truncates_nothing(a, b, *_):
    for write in ASYNCHRONOUS_WRITES:
        with descriptor(b / "f", os.O_TRUNC | os.O_APPEND | os.O_DIRECT) as file:
            append(a / "f", b"one ")
            with fails("EFAULT"):
                write(file, None, 0)
            equal((a / "f").read_bytes(), b"one ")
            error = during_pause(1, lambda: append(a / "f", b"two"), lambda: write(file, None, 0))
            equal(error.errno, errno.EFAULT)
            equal((a / "f").read_bytes(), b"one two")


@root_scenario
def nor_does_it_undo_a_truncation(a, b, *_):
    for write in ASYNCHRONOUS_WRITES:
        with descriptor(b / "f", os.O_TRUNC | os.O_APPEND | os.O_DIRECT) as file:
            os.write(file, b"one two")
            os.fsync(file)
            during_pause(1, lambda: os.truncate(a / "f", 3), lambda: write(file, None, 0))
            equal((a / "f").read_bytes(), b"one")


@root_scenario
def a_program_may_truncate_after_a_failed_write(a, b, *_):
    truncations = [it for it in (os.ftruncate, ring_truncate) if works(lambda file: it(file, 0))]
    for write, truncate in [(write, truncate) for write in ASYNCHRONOUS_WRITES for truncate in truncations]:
        with descriptor(a / "f", os.O_TRUNC | os.O_DIRECT) as file:
            os.write(file, b"one two")
            for size in 7, 3:
                with fails("EFAULT"):
                    write(file, None, 7)
                truncate(file, size)
                equal((b / "f").read_bytes(), b"one two"[:size])


@scenario
def appends_by_flag_follow_each_others_saves(a, b, c, *_):
    for write in ALL_WRITES:
        name = write.__name__
        with descriptor(a / name) as on_a, descriptor(b / name) as on_b:
            for turn in range(10):
                write((on_a, on_b)[turn % 2], b"%d" % turn, 0, os.RWF_APPEND)
                os.fsync((on_a, on_b)[turn % 2])
        equal((c / name).read_bytes(), b"0123456789")


@root_scenario
def an_append_by_flag_does_not_land_on_a_later_save(a, b, *_):
    for write in ALL_WRITES:
        (a / "f").write_bytes(bytes(20))
        with descriptor(a / "f") as file:
            # A stream of small writes is answered on a path of its own.
            for _ in range(20):
                os.write(file, b".")
            write(file, b"one ", 0, os.RWF_APPEND)
            append(b / "f", b"two ")
        found = (b / "f").read_bytes()
        assert b"one " in found and b"two " in found, f"{write.__name__} left {found}"


@root_scenario
def nor_on_a_save_that_its_paused_node_has_missed(a, b, *_):
    for write in ALL_WRITES:
        with descriptor(b / "f", os.O_TRUNC) as file:
            error = during_pause(1, lambda: append(a / "f", b"one "), lambda: write(file, b"two", 0, os.RWF_APPEND))
            assert not error or (write != plain_write and error.errno == errno.EAGAIN), error
        equal((a / "f").read_bytes(), b"one " if error else b"one two")


@root_scenario
def appends_by_flag_that_race_are_all_kept(a, b, c, *_):
    def append_lines(directory, letter):
        with descriptor(directory / "f") as file:
            for number in range(100):
                plain_write(file, b"%s%03d\n" % (letter, number), 0, os.RWF_APPEND | os.RWF_DSYNC)

    (a / "f").write_bytes(b"")
    together(append_lines, [a, b], [b"a", b"b"])
    equal(sorted((c / "f").read_bytes().split()), [b"%c%03d" % (letter, it) for letter in b"ab" for it in range(100)])


@root_scenario
def an_append_of_many_parts_stays_whole(a, b, c, *_):
    # A request holds 256 parts at most.
    shapes = [(300, 10), (1024, 1), (256, 3), (257, 3), (600, 800)]

    def append_lines(directory, letter):
        with descriptor(directory / "f", os.O_APPEND) as log, descriptor(directory / "f") as plain:
            for turn, (parts, size) in enumerate(shapes * 6):
                file, flag = (log, 0) if turn % 2 else (plain, os.RWF_APPEND)
                line = [letter * size] * (parts - 1) + [b"\n"]
                equal(os.pwritev(file, line, -1, flag | os.RWF_DSYNC), (parts - 1) * size + 1)

    (a / "f").write_bytes(b"")
    together(append_lines, [a, b], [b"a", b"b"])
    expected = [letter * size * (parts - 1) for letter in (b"a", b"b") for parts, size in shapes * 6]
    equal(sorted((c / "f").read_bytes().split(b"\n")[:-1]), sorted(expected))


@root_scenario
def a_write_that_is_not_to_append_does_not(a, b, *_):
    for write in ALL_WRITES * HAS_NOAPPEND:
        with descriptor(a / "f", os.O_TRUNC | os.O_APPEND) as file:
            os.write(file, b"count=0 record")
            with contextlib.nullcontext() if write == plain_write else fails("ENOTSUP", "EOPNOTSUPP"):
                write(file, b"count=1", 0, RWF_NOAPPEND)
            os.write(file, b".")
        equal((b / "f").read_bytes(), b"count=%d record." % (write == plain_write))


@scenario
def an_append_leaves_its_descriptor_behind_other_machines_saves(a, b, *_):
    with descriptor(a / "f", os.O_APPEND) as file:
        append(b / "f", b"x" * 1000)
        os.write(file, b"y" * 10)
        equal(os.lseek(file, 0, os.SEEK_CUR), 1010)


main()

"""The kernel places appends, and undoes failed asynchronous writes, by its own size of a file. That may be old."""

import ctypes
import fcntl
import itertools
import os
import termios
from concurrent.futures import ThreadPoolExecutor

from asynchronous import *
from scenario import *

RWF_NOAPPEND = 0x20
MIB = 1 << 20
# The node may not learn their flags, and so refuses one that is aimed at an end which another machine has just moved.
UNSEEN_WRITES = [ring_write]


def plain_write(descriptor, data, offset, flags=0):
    return os.pwritev(descriptor, [data], offset, flags)


HOLDABLE_WRITES = ASYNCHRONOUS_WRITES * works(lambda _: HeldBytes(b"x").release())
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
            assert not error or (write in UNSEEN_WRITES and error.errno == errno.EAGAIN), error
        equal((a / "f").read_bytes(), b"one " if error else b"one two")


@root_scenario
def nor_on_a_save_that_overtakes_it_by_any_time(a, b, *_):
    def and_time_passes(_):
        append(a / "f", b"one ")
        time.sleep(2.5)

    def and_the_file_is_opened(others):
        append(a / "f", b"one ")
        others.enter_context(opened(b / "f", "rb"))

    def after_the_file_was_seen_empty(_):
        os.truncate(a / "f", 0)
        (b / "f").stat()
        append(a / "f", b"> one ")

    for write, overtake in itertools.product(HOLDABLE_WRITES * can_be_overtaken(b), [and_time_passes, and_the_file_is_opened, after_the_file_was_seen_empty]):
        (a / "f").write_bytes(b"> ")
        with descriptor(b / "f") as file, ThreadPoolExecutor() as threads, contextlib.ExitStack() as others:
            held = HeldBytes(b"two")
            outcome = threads.submit(write, file, held, 0, os.RWF_APPEND)
            held.await_use()
            try:
                overtake(others)
            finally:
                held.release()
            error = outcome.exception()
            assert not error or (write in UNSEEN_WRITES and error.errno == errno.EAGAIN), error
        equal((a / "f").read_bytes(), b"> one " if error else b"> one two")


@root_scenario
def a_plain_asynchronous_write_is_not_taken_for_an_append(a, b, *_):
    def overwrite(data, offset):
        # The node keeps nobody waiting for long to spare io_uring this error, so a busy host may give it once.
        try:
            return write(file, data, offset) and 0
        except BlockingIOError:
            assert write == ring_write
            return write(file, data, offset) and 1

    for write in ASYNCHRONOUS_WRITES:
        with descriptor(a / "f", os.O_TRUNC) as file:
            refusals = 0
            for start in range(0, 200, 10):
                write(file, b"..", start), write(file, b"ab", start), os.fsync(file)
                append(b / "f", b"--------")
                refusals += overwrite(b"cd", start + 2 + start % 20 // 5)
                os.fsync(file)
            assert refusals < 10, refusals
        equal((b / "f").read_bytes(), b"abcd------ab--cd----" * 10)


@root_scenario
def the_flags_of_one_submission_need_not_agree(a, b, *_):
    if aio_write not in ASYNCHRONOUS_WRITES:
        return
    with descriptor(a / "f") as file:
        aio_writes(file, [(b"one ", 0, 0), (b"two ", 4, 0)]), os.fsync(file)
        append(b / "f", b"three four")
        os.truncate(b / "f", 14)
        aio_writes(file, [(b"five ", 0, os.RWF_APPEND), ([b"si", b"x "], 0, os.RWF_APPEND)]), os.fsync(file)
        os.lseek(file, 0, os.SEEK_END)
        aio_writes(file, [(b"seven", 0, os.RWF_APPEND), (b"ONE", 0, 0)])
    equal((b / "f").read_bytes(), b"ONE two three five six seven")


def mixed_aio_write(descriptor, data, offset, flags=0):
    """Beside a write to another file, and an empty one to this, which have the other flags."""
    other = {0: os.RWF_APPEND, os.RWF_APPEND: 0, RWF_NOAPPEND: 0}[flags]
    memory = ctypes.create_string_buffer(data)
    with open(os.memfd_create("other"), "wb") as elsewhere:
        blocks = [(other, elsewhere.fileno(), 1, offset), (flags, descriptor, len(data), offset), (other, descriptor, 0, 1)]
        return through_aio(*[(flag, 1, file, ctypes.addressof(memory), size, at) for flag, file, size, at in blocks])[1]


@root_scenario
def a_write_goes_where_its_flags_say_or_nowhere_after_a_resize(a, b, *_):
    shapes = [
        (0, os.RWF_APPEND, lambda: os.truncate(a / "f", 1), b"o", b"oTWO"),
        (0, os.RWF_APPEND, lambda: os.truncate(a / "f", 8), b"one \0\0\0\0", b"one \0\0\0\0TWO"),
        (0, 0, lambda: os.truncate(a / "f", 1), b"o", b"o\0\0\0TWO"),
        (os.O_APPEND, 0, lambda: append(a / "f", b"two."), b"one two.", b"one two.TWO"),
        *[(os.O_APPEND, RWF_NOAPPEND, lambda: append(a / "f", b"two."), b"one two.", b"one TWO.")] * HAS_NOAPPEND,
    ]
    writes = [mixed_aio_write if it == aio_write else it for it in ASYNCHRONOUS_WRITES]
    for write, (mode, flags, resize, if_refused, wanted), is_paused in itertools.product(writes, shapes, [False, True]):
        # Such a write, at the very end that a paused node has missed, cannot be told from an append (L8).
        if is_paused and (write != ring_write or flags == RWF_NOAPPEND):
            continue
        with descriptor(b / "f", os.O_TRUNC | mode) as file:
            os.write(file, b"one "), os.fsync(file)
            try:
                call = lambda: write(file, b"TWO", 4, flags)
                error = during_pause(1, resize, call) if is_paused else (resize(), call()) and None
            except OSError as refusal:
                error = refusal
            if error:
                may_be_refused = is_paused and not mode
                assert error.errno in (errno.EAGAIN, errno.EOPNOTSUPP) and may_be_refused, error
                equal((a / "f").read_bytes(), if_refused)
                if flags == RWF_NOAPPEND:
                    continue
                call()
        equal((a / "f").read_bytes(), wanted)


@root_scenario
def an_append_leaves_no_hole_though_its_entry_has_left_the_ring(a, b, *_):
    for _ in range(ring_write in ASYNCHRONOUS_WRITES):
        with descriptor(b / "f") as file:
            os.write(file, b"one "), os.fsync(file)
            ring = LastingRing()
            with down(1, by="pause"):
                os.truncate(a / "f", 0)
                ring.begin_write(file, b"two", 0, os.RWF_APPEND), ring.erase_entries()
            with contextlib.suppress(BlockingIOError):
                ring.result()
        assert (a / "f").read_bytes() in (b"", b"two")


@root_scenario
def nor_does_it_land_in_one_that_was_made_while_its_node_was_away(a, b, *_):
    for _ in range(ring_write in ASYNCHRONOUS_WRITES):
        with descriptor(b / "f") as file:
            os.write(file, b"one "), os.fsync(file)
            ring = LastingRing()
            with down(1, by="pause"):
                os.truncate(a / "f", 8)
                ring.begin_write(file, b"two", 0, os.RWF_APPEND), ring.erase_entries()
            try:
                ring.result()
            except BlockingIOError:
                ring_write(file, b"two", 0, os.RWF_APPEND)
        equal((a / "f").read_bytes(), b"one \0\0\0\0two")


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
def so_does_one_whose_first_piece_waits_long_for_a_third_machine(a, b, c, *_):
    for write in HOLDABLE_WRITES[:1]:
        (a / "f").write_bytes(b"..")
        with descriptor(a / "f", os.O_APPEND | os.O_DSYNC) as log, opened(b / "f") as file, ThreadPoolExecutor() as threads:
            held = HeldBytes(b">")
            calls = [threads.submit(write, file.fileno(), held, 0)]
            held.await_use()
            calls.append(threads.submit(os.writev, log, [b"a"] * 600))
            eventually(lambda: (c / "f").stat().st_size > 2)
            calls.append(threads.submit(append, c / "f", b"c"))
            time.sleep(6), held.release()
            [call.result() for call in calls]
        equal((c / "f").read_bytes(), b">." + b"a" * 600 + b"c")


@root_scenario
def no_other_machine_sees_half_of_a_synchronous_append(a, b, *_):
    """Linux splits each of these after its first page."""
    def append_records(write, path, mode, flag):
        with open(os.open(path, os.O_RDWR | mode), "r+b", 0) as file:
            for _ in range(30):
                equal(write(file.fileno(), record, 0, flag | os.RWF_DSYNC), len(record))

    shapes = [(0, os.RWF_APPEND), (os.O_APPEND, 0)]
    writes = [it for it in ALL_WRITES if it != aio_write]
    for number, (write, shape, record) in enumerate(itertools.product(writes, shapes, [b"r" * 5001, b"r" * 50001])):
        (a / str(number)).touch()
        writer, sizes = start(append_records, write, a / str(number), *shape), set()
        while writer.is_alive():
            sizes.add((b / str(number)).stat().st_size)
        finish(writer)
        equal((number, [size for size in sizes if size % len(record)]), (number, []))
        equal((b / str(number)).read_bytes(), record * 30)


@root_scenario
def a_write_that_is_not_to_append_does_not(a, b, *_):
    for write in ALL_WRITES * HAS_NOAPPEND:
        with descriptor(a / "f", os.O_TRUNC | os.O_APPEND) as file:
            os.write(file, b"count=0 record")
            write(file, b"count=1", 0, RWF_NOAPPEND)
            os.write(file, b".")
        equal((b / "f").read_bytes(), b"count=1 record.")


@scenario
def an_append_leaves_its_descriptor_behind_other_machines_saves(a, b, *_):
    with descriptor(a / "f", os.O_APPEND) as file:
        append(b / "f", b"x" * 1000)
        os.write(file, b"y" * 10)
        equal(os.lseek(file, 0, os.SEEK_CUR), 1010)


@root_scenario
def a_program_that_opens_a_busy_log_through_its_ring_reads_on_from_its_position(a, b, *_):
    with descriptor(a / "f", os.O_APPEND) as log:
        os.write(log, b"one two "), os.fsync(log), os.write(log, b"three ")
        for dir in [a, b] * (ring_write in ASYNCHRONOUS_WRITES):
            with open(ring_open(dir / "f", os.O_RDONLY)) as file:
                words = [ctypes.create_string_buffer(4) for _ in range(2)]
                for word in words:
                    ring_read(file.fileno(), ctypes.addressof(word), 4, 2**64 - 1)
            equal([word.raw for word in words], [b"one ", b"two "])


@root_scenario
def a_cached_reader_sees_whole_records_while_its_machine_and_another_append(a, b, *_):
    def keep_appending(dir):
        with descriptor(dir / "f", os.O_APPEND) as log:
            for number in range(400):
                os.write(log, b"x" * (number * os.getpid() % 9000) + b"\n")
                if number % 5 == 0:
                    os.fsync(log)
                time.sleep(number % 3 * 0.005)

    (a / "f").write_bytes(b"first\n")
    with opened(a / "f", "rb") as log:
        seen, appenders = log.read(), [start(keep_appending, dir) for dir in (a, b)]
        while any(it.is_alive() for it in appenders):
            seen += log.read(8 * MIB)
            assert seen.endswith(b"\n"), f"a read has ended within a record, at {len(seen)}"
            time.sleep(0.005)
        finish(*appenders)
        equal(seen + log.read(), (b / "f").read_bytes())


@root_scenario
def an_append_that_spans_a_pause_leaves_the_kernel_no_size_within_a_record(a, b, *_):
    def size_after_append(reader, writer):
        os.write(writer, b"x" * 999 + b"\n")
        # A read that is under way goes by this too, and asks nobody.
        return int.from_bytes(fcntl.ioctl(reader, termios.FIONREAD, bytes(4)), sys.byteorder)

    names = [str(number) for number in range(24)]
    for name in names:
        (b / name).write_bytes(b"first\n")
    with contextlib.ExitStack() as files, ThreadPoolExecutor(len(names)) as threads:
        readers = [files.enter_context(opened(a / name, "rb")) for name in names]
        writers = [files.enter_context(descriptor(a / name, os.O_APPEND)) for name in names]
        # Their padded pages keep the node from raising the sizes at once.
        equal({os.pread(it.fileno(), 9, 0) for it in readers}, {b"first\n"})
        with down(0, by="pause"):
            for name in names:
                append(b / name, b"y" * 99_999 + b"\n")
            sizes = threads.map(size_after_append, readers, writers)
        equal(list(sizes), [101_006] * len(names))


main()

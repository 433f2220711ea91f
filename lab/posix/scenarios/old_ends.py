"""An append that begins while its node is away aims at the kernel's old end. No reader may see its bytes there."""

import itertools
import os

from mappings import PAGE, Mapping
from scenario import *

SAVED, APPENDED = b"s" * 5 * PAGE, b"A" * 8 * PAGE


def by_open_flag(path):
    file = os.open(path, os.O_RDWR | os.O_APPEND)
    return file, lambda data: os.write(file, data)


def by_read(file):
    return lambda start: os.pread(file.fileno(), len(SAVED), start)


def by_sendfile(file):
    return lambda start: sent(file, start)[: len(SAVED)]


def by_mapping(file):
    mapping = Mapping(file.fileno(), 1 << 20)
    return lambda start: mapping.load(start, len(SAVED))


def append_while_away(a, b, ways, fault_kind):
    def watch(name, look, old_end, is_done):
        assert may_look.wait(WAIT_SECONDS_MAX)
        while not is_done.is_set():
            assert SAVED.startswith(seen := look(old_end)), f"{name}: {seen.count(b'A')} appended bytes at the old end"
            time.sleep(0.0002)

    def write(append, is_done):
        assert may_append.wait(WAIT_SECONDS_MAX)
        try:
            equal(append(APPENDED), len(APPENDED))
        finally:
            is_done.set()

    may_append, may_look, programs, old_ends = Event(), Event(), [], {}
    # After a `stat`, Linux asks for the file's capabilities between taking the size and copying the bytes.
    cases = itertools.product(ways, (by_read, by_sendfile, by_mapping), (PAGE, PAGE + 100), (False, True))
    for way, road, old_end, stats in cases:
        name, is_done = f"{way.__name__}-{road.__name__}-{old_end}-{stats}", Event()
        old_ends[name] = old_end
        (a / name).touch()
        with opened(b / name, "rb") as reader:
            programs.append(start(watch, name, road(reader), old_end, is_done))
        file, append = way(b / name)
        append(b"o" * old_end), os.fsync(file)
        if stats:
            os.fstat(file)
        programs.append(start(write, append, is_done))
        os.close(file)
    with down(1, by=fault_kind):
        for name, old_end in old_ends.items():
            save(a / name, SAVED, old_end)
        for event in (may_append, may_look):
            event.set(), time.sleep(0.3)
    finish(*programs)
    for name, old_end in old_ends.items():
        assert (a / name).read_bytes() == b"o" * old_end + SAVED + APPENDED, name


@root_scenario
def an_append_never_shows_at_the_end_from_before_a_pause(a, b, *_):
    append_while_away(a, b, [by_open_flag], "pause")


@root_scenario
def an_append_never_shows_at_the_end_from_before_a_crash(a, b, *_):
    append_while_away(a, b, [by_open_flag], "kill")


main()

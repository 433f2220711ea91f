"""A file's bytes, by every route that the kernel has to them."""

import mmap
import os
import shutil

from scenario import *

MIB = 1 << 20


@scenario
def a_mapping_shows_what_another_node_has_saved(a, b, *_):
    (a / "f").write_bytes(bytes(MIB))
    with opened(b / "f", "rb") as file:
        maps = [mmap.mmap(file.fileno(), 0, kind, mmap.PROT_READ) for kind in (mmap.MAP_SHARED, mmap.MAP_PRIVATE)]
    for turn in range(200):
        offset, data = turn % 7 * 100_000, os.urandom(10_000)
        save((a, a, b)[turn % 3] / "f", data, offset)
        equal([map[offset : offset + len(data)] for map in maps], [data, data])


@scenario
def a_mapping_is_fresh_at_any_offset(a, b, *_):
    (a / "f").touch()
    for offset in (1 << 32, (1 << 62) - mmap.PAGESIZE, 1 << 62, (1 << 63) - 2 * mmap.PAGESIZE):
        save(a / "f", b"old".ljust(mmap.PAGESIZE), offset)
        with opened(b / "f", "rb") as file:
            with mmap.mmap(file.fileno(), mmap.PAGESIZE, prot=mmap.PROT_READ, offset=offset) as map:
                equal(map[:3], b"old")
                save(a / "f", b"new", offset)
                equal(map[:3], b"new")


@scenario
def a_busy_mapping_never_goes_back_in_time(a, b, *_):
    (a / "f").write_bytes(bytes(MIB))
    saved = multiprocessing.RawValue("i", 0)

    def watch():
        with opened(b / "f", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as map:
            while (floor := saved.value) < 250:
                assert min(map[::50_000]) >= floor

    watchers = [start(watch), start(watch)]
    for turn in range(1, 251):
        save(a / "f", bytes([turn]) * MIB)
        saved.value = turn
    finish(*watchers)


@scenario
def stores_to_a_mapping_reach_other_nodes(a, b, *_):
    (a / "f").write_bytes(bytes(20_000))
    with opened(a / "f") as mine, opened(b / "f") as theirs:
        maps = [mmap.mmap(file.fileno(), 0) for file in (mine, theirs)]
        for turn in range(100):
            maps[turn % 2][19_000 + turn] = turn + 1
            maps[turn % 2].flush()
            equal(maps[1 - turn % 2][19_000 : 19_001 + turn], bytes(range(1, turn + 2)))
    maps[0][0] = 7
    maps[0].close()
    eventually(lambda: (b / "f").read_bytes()[0] == 7)
    equal((b / "f").stat().st_size, 20_000)


@scenario
def an_unwritten_store_does_not_undo_a_truncation(a, b, *_):
    for name, truncater in (("here", b), ("elsewhere", a)):
        (a / name).write_bytes(b"1" * 60_000)
        with opened(b / name) as file, mmap.mmap(file.fileno(), 0) as map:
            os.posix_fallocate(file.fileno(), 60_000, 10_000)
            map[10] = map[4000] = map[50_000] = ord("2")
            os.truncate(truncater / name, 3000)
            equal((name, os.pread(file.fileno(), 100_000, 3000)), (name, b""))
            map.flush()
        equal((name, (a / name).read_bytes()), (name, b"1" * 10 + b"2" + b"1" * 2989))


@scenario
def an_unwritten_store_does_not_undo_the_rest_of_another_nodes_save(a, b, c, *_):
    def overwrite(path):
        path.write_bytes(b"N" * 8192)

    def overwrite_while_paused(path):
        with down(1, by="pause"):
            overwrite(path)

    def empty_and_lengthen(path):
        os.truncate(path, 0), os.truncate(path, 8192)

    for change in overwrite, overwrite_while_paused, empty_and_lengthen, lambda path: save(path, b"N" * 8192):
        (a / "f").write_bytes(b"o" * 8192)
        outcome = fails("EIO") if change is overwrite_while_paused else contextlib.nullcontext()
        with outcome, opened(b / "f") as file, mmap.mmap(file.fileno(), 0) as map:
            map[1] = map[4000] = ord("s")
            change(a / "f")
            map.flush()
        found = (c / "f").read_bytes()
        equal((change.__name__, len(found), found.count(b"o")), (change.__name__, 8192, 0))

    (a / "f").write_bytes(b"o" * 8192)
    with opened(b / "f") as file, mmap.mmap(file.fileno(), 0) as map:
        map[1] = ord("s")
        save(a / "f", b"N", 2)
        map.flush()
    equal((c / "f").read_bytes()[:4], b"osNo")


@scenario
def sendfile_and_copy_file_range_are_fresh(a, b, *_):
    (a / "f").write_bytes(bytes(10_000))
    reader, writer = os.pipe()
    with opened(b / "f", "rb") as source, opened(b / "copy", "wb") as copy:

        def publish(size):
            data = os.urandom(size)
            (a / "f").write_bytes(data)
            return data

        for size in [10_000, 10_000, 30_000, 30_000, 100] * 10:
            data = publish(size)
            equal(os.read(reader, os.sendfile(writer, source.fileno(), 0, MIB)), data)
            data = publish(size)
            copy.truncate(0)
            equal(os.copy_file_range(source.fileno(), copy.fileno(), MIB, 0, 0), len(data))
            os.fsync(copy.fileno())
            equal((a / "copy").read_bytes(), data)


@scenario
def a_log_is_followed_to_its_end_without_asking_for_its_size(a, b, *_):
    (a / "log").touch()
    with opened(a / "log", "ab") as theirs, opened(b / "log", "a+b") as ours:
        for turn in range(60):
            record, end = os.urandom(1 + turn * 997), (a / "log").stat().st_size
            # Our own record lands behind theirs, which our kernel has not seen when it is written.
            mine = b"mine" * (turn % 3 == 0)
            ours.write(mine)
            theirs.write(record)
            os.fsync(theirs.fileno())
            os.fsync(ours.fileno())
            assert sent(ours, end) in (record + mine, mine + record)


@scenario
def a_mapping_reaches_bytes_that_were_added_after_it_was_made(a, b, *_):
    (a / "f").write_bytes(bytes(MIB))

    def look():
        with opened(b / "f", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as map:
            os.truncate(a / "f", 1)
            equal(os.fstat(file.fileno()).st_size, 1)
            save(a / "f", b"x", MIB - 1)
            equal(map[MIB - 1], ord("x"))

    finish(start(look))


@scenario
def a_growing_file_never_shows_its_padding_or_ends_early(a, b, *_):
    (a / "f").write_bytes(b"x")
    saved, done = multiprocessing.RawValue("i", 1), Event()

    def follow(reopens, asks_size):
        file = opened(b / "f", "rb")
        while not done.is_set():
            file = opened(b / "f", "rb") if reopens else file
            floor = saved.value
            if asks_size:
                os.fstat(file.fileno())
            data = sent(file, 0)
            equal((len(data) >= floor, set(data)), (True, {ord("x")}))

    followers = [start(follow, *habits) for habits in ((0, 0), (0, 1), (1, 0))]
    try:
        for size in range(101, 50_000, 100):
            save(a / "f", b"x" * 100, size - 100)
            saved.value = size
    finally:
        done.set()
    finish(*followers)


@scenario
def a_mapping_reaches_as_far_as_stat_has_said(a, b, *_):
    (a / "f").write_bytes(b"x" * mmap.PAGESIZE)
    done = Event()

    def touch_last_page():
        while not done.is_set():
            with opened(b / "f", "rb") as file:
                last = os.fstat(file.fileno()).st_size - mmap.PAGESIZE
                with mmap.mmap(file.fileno(), mmap.PAGESIZE, prot=mmap.PROT_READ, offset=last) as map:
                    equal(map[-1], ord("x"))

    readers = [start(touch_last_page) for _ in range(4)]
    try:
        for page in range(1, 500):
            save(a / "f", b"x" * mmap.PAGESIZE, page * mmap.PAGESIZE)
    finally:
        done.set()
    finish(*readers)


@scenario
def a_program_that_is_rebuilt_elsewhere_runs_as_rebuilt(a, b, *_):
    for turn in range(20):
        shutil.copy(shutil.which(("true", "false")[turn % 2]), a / "program")
        equal(subprocess.call([b / "program"]), turn % 2)


@scenario
def appends_from_all_nodes_stay_whole(*dirs):
    sizes = [8, 100, 5000, 70_000, MIB // 2] * 6

    def append(dir, me):
        with opened(dir / "log", "ab") as log:
            for turn, size in enumerate(sizes):
                equal(log.write(bytes([me]) * size), size)
                if turn % 4 == 0:
                    os.fsync(log.fileno())

    together(append, dirs * 2, range(2 * len(dirs)))
    log, at = (dirs[0] / "log").read_bytes(), 0
    due = [list(sizes) for _ in dirs * 2]
    while at < len(log):
        size = due[log[at]].pop(0)
        equal(log[at : at + size], bytes([log[at]]) * size)
        at += size
    assert not any(due)


@scenario
def nodes_that_write_neighbouring_bytes_keep_their_own(*dirs):
    (dirs[0] / "f").touch()
    together(lambda dir, me: [save(dir / "f", bytes([me]), at) for at in range(me, 250, 5)], dirs, range(5))
    equal((dirs[1] / "f").read_bytes(), bytes(range(5)) * 50)


@scenario
def an_open_file_outlives_its_name(a, b, *_):
    data = os.urandom(3 * MIB)
    for name in ("removed", "replaced", "draft"):
        (a / name).write_bytes(data if name != "draft" else b"")
    with opened(b / "removed") as removed, opened(b / "replaced") as replaced:
        (a / "removed").unlink()
        (a / "draft").rename(a / "replaced")
        # Longer than a manager waits before it deletes an orphan that nobody has open.
        time.sleep(8)
        for file in (removed, replaced):
            equal(os.fstat(file.fileno()).st_nlink, 0)
            os.pwrite(file.fileno(), b"more", len(data))
            os.fsync(file.fileno())
            equal(file.read(), data + b"more")
    equal(os.listdir(b), ["replaced"])


@scenario
def holes_take_no_space(a, b, *_):
    (a / "f").write_bytes(b"x" * 3 * MIB)
    save(a / "f", b"end", 1 << 40)
    sh(f"fallocate --punch-hole --offset {MIB} --length {MIB} {a}/f")
    with opened(b / "f") as file:
        assert os.fstat(file.fileno()).st_blocks * 512 < 3 * MIB
        equal([file.seek(0, os.SEEK_HOLE), file.seek(MIB, os.SEEK_DATA), file.seek(3 * MIB, os.SEEK_DATA)], [MIB, 2 * MIB, 1 << 40])
        equal(os.pread(file.fileno(), 4, 2 * MIB - 2), b"\0\0xx")
        os.posix_fallocate(file.fileno(), 1 << 41, 1)
    equal((a / "f").stat().st_size, (1 << 41) + 1)


main()

"""The five rules in which the new mount differs from the old. Each scenario also holds what its rule leaves true."""

import fcntl
import itertools
import mmap
import os
import random

from actors import Actor
from scenario import (
    NOBODY,
    Event,
    down,
    equal,
    eventually,
    fails,
    finish,
    main,
    opened,
    root_scenario,
    save,
    scenario,
    sh,
    start,
)
from versions import shared_numbers

REQUEST_BYTES = 1020 << 10
ARTIST, COLLEAGUE = 1001, 1002
ABSENCES = ("pause", "cut")


def reads_amid_saves(here, there, flags):
    """Yields the versions in each read. All of them were current at some time during it."""
    here.write_bytes(bytes(REQUEST_BYTES))
    numbers, is_ready = shared_numbers(2), Event()

    def write():
        is_ready.wait()
        with open(os.open(here, os.O_WRONLY), "wb", 0) as file, mmap.mmap(-1, REQUEST_BYTES) as buffer:
            for version in range(1, 120):
                buffer[:], numbers[1] = bytes([version]) * REQUEST_BYTES, version
                os.pwrite(file.fileno(), buffer, 0), os.fsync(file)
                numbers[0] = version

    writer = start(write)
    with open(os.open(there, flags), "rb", 0) as file:
        is_ready.set()
        while writer.is_alive():
            first, seen, last = numbers[0], os.pread(file.fileno(), REQUEST_BYTES, 0), numbers[1]
            counts = {version: seen.count(version) for version in range(first, last + 1)}
            equal(sum(counts.values()), REQUEST_BYTES)
            yield [version for version, count in counts.items() if count]
    finish(writer)


@scenario
def a_buffered_read_shows_only_versions_that_were_current_during_it(a, b, *_):
    reads = list(reads_amid_saves(a / "f", b / "f", os.O_RDONLY))
    assert reads and all(max(earlier) <= min(later) for earlier, later in itertools.pairwise(reads))


@scenario
def a_direct_read_of_up_to_1020_kib_sees_one_version(a, b, *_):
    for name, reader in ("far", b), ("near", a):
        reads = list(reads_amid_saves(a / name, reader / name, os.O_DIRECT))
        equal({len(versions) for versions in reads}, {1})
        equal(reads, sorted(reads))


def count_up(path, flags, places, length):
    """Writes a rising number to each place in turn, and saves them now and then."""
    with open(os.open(path, flags), "wb", 0) as file:
        for number in range(1, 250):
            for place in places:
                os.pwrite(file.fileno(), bytes([number]) * length, place)
            if number % 4 == 0:
                os.fsync(file)


@scenario
def a_direct_read_shows_no_write_without_an_earlier_one(a, b, *_):
    """The kernel passes on at most 256 pages of the caller's buffer at a time, and a buffer may start inside a page."""
    buffer = memoryview(mmap.mmap(-1, 1 << 20))[4095:][:REQUEST_BYTES]
    for flags, reader in itertools.product([os.O_WRONLY, os.O_RDWR], [a, b]):
        (a / "f").write_bytes(bytes(REQUEST_BYTES))
        writer = start(count_up, a / "f", flags, [0, REQUEST_BYTES - 8], 8)
        with open(os.open(reader / "f", os.O_DIRECT), "rb", 0) as file:
            while writer.is_alive():
                equal(os.preadv(file.fileno(), [buffer], 0), REQUEST_BYTES)
                assert buffer[-1] <= buffer[0], "a later write shows without an earlier one"
        finish(writer)


@scenario
def once_a_write_has_been_seen_no_later_read_lacks_it_or_an_earlier_one(a, b, c, *_):
    """Each machine's reader takes turns at `read`, a mapping and `O_DIRECT`."""
    length, is_over = 100_000, Event()
    places = [100, 2 << 20]

    def follow(path):
        cached, direct, least = os.open(path, os.O_RDONLY), os.open(path, os.O_DIRECT), [0] * 4
        spots = [place + within for place in places for within in (0, length - 1)]
        with mmap.mmap(cached, 0, prot=mmap.PROT_READ) as mapping:
            looks = [lambda at: os.pread(cached, 1, at)[0]] * 3
            looks += [mapping.__getitem__, lambda at: os.pread(direct, 1, at)[0]]
            while not is_over.is_set():
                way, spot = random.randrange(len(looks)), random.randrange(len(spots))
                number = looks[way](spots[spot])
                assert number >= least[spot], f"way {way} on {path} gave {number} at {spots[spot]} after {least}"
                least = [max(it, number - (other > spot)) for other, it in enumerate(least)]

    for name, flags in ("write-only", os.O_WRONLY), ("both", os.O_RDWR):
        (a / name).write_bytes(bytes(places[-1] + length)), is_over.clear()
        readers = [start(follow, it / name) for it in (a, a, b, c)]
        count_up(a / name, flags, places, length), is_over.set()
        finish(*readers)


def leave_unsaved(writer):
    """Leaves a write in each of three files. The first after a save may wait for the manager, so there are two."""
    writer.does("w, rw = os.open('w', O_WRONLY), os.open('rw', O_RDWR)")
    writer.does("m = Mapping(os.open('m', O_RDWR), 9, writable=True)")
    writer.does("os.pwrite(w, b'o', 0), os.pwrite(rw, b'o', 0)")
    writer.does("os.pwrite(w, b'late', 0), os.pwrite(rw, b'late', 0), m.store(0, b'late')")


@scenario
def unsaved_writes_of_an_absent_machine_fail_if_another_has_rewritten_the_file(a, b, c, *_):
    def were_all_unsaved(by):
        """A node saves by itself within half a second, and a busy host can take that long to strike it."""
        sh("for name in w rw m; do rm -f $name; printf 'old scene' > $name; done", a)
        with Actor(b) as writer:
            leave_unsaved(writer)
            with down(1, by=by):
                for name in calls:
                    save(a / name, b"-SCENE", 3)
                saved = {name: (a / name).read_bytes() for name in calls}
            for name, call in calls.items():
                writer.begins(call)
                outcome = saved[name], writer.answer() or None
                assert outcome in ((b"old-SCENE", "EIO"), (b"lat-SCENE", "EIO"), (b"lat-SCENE", None)), (call, outcome)
        equal([{name: (dir / name).read_bytes() for name in calls} for dir in (a, b, c)], [saved] * 3)
        return set(saved.values()) == {b"old-SCENE"}

    calls = {"w": "os.fsync(w)", "rw": "os.fsync(rw)", "m": "m.sync()"}
    for by in ABSENCES:
        assert any(were_all_unsaved(by) for _ in range(3)), "the writes were always saved before the fault"
        save(b / "w", b"yet")
        equal((c / "w").read_bytes(), b"yet-SCENE")


@scenario
def pages_with_such_writes_show_no_old_byte_meanwhile(a, b, *_):
    for by, count, is_being_written in itertools.product(ABSENCES, [50, 3000], [False, True]):
        name, size = f"{by}{count}{is_being_written}", count * mmap.PAGESIZE
        (a / name).write_bytes(b"o" * size)
        setting = f"f = os.open('{name}', O_RDWR)", f"m = Mapping(f, {size}, writable=True)", "out, into = os.pipe()"
        looks = f"m.load({size - 3}, 3)", f"os.pread(f, 3, {size - 3})"
        looks += (f"os.read(out, os.sendfile(into, f, {size - 3}, 3))",)
        storer, *lookers = (Actor(b, *setting) for _ in range(1 + len(looks)))
        storer.does(f"for at in range(0, {size}, {mmap.PAGESIZE}): m.store(at, b's')")
        with down(1, by=by):
            storer.begins(f"{is_being_written} and libc.sync_file_range(f, 0, 0, 2)")
            save(a / name, b"new", size - 3)
            for looker, look in zip(lookers, looks, strict=True):
                looker.begins(look), looker.has_answered(0.2)
        for looker, look in zip(lookers, looks, strict=True):
            with looker:
                assert (seen := looker.answer()) in (b"new", "EIO", *[b""] * (look == looks[0])), (name, look, seen)
        storer.__exit__()
        equal((b / name).read_bytes()[-3:], b"new")


@scenario
def unsaved_writes_of_an_absent_machine_are_saved_if_others_have_only_looked(a, b, c, *_):
    for by in ABSENCES:
        sh("for name in w rw m; do rm -f $name; printf 'old scene' > $name; done", a)
        with Actor(b) as writer:
            leave_unsaved(writer)
            with down(1, by=by):
                sh("ls -l; cat w rw m; sleep 3", a)
            writer.does("os.fsync(w)", "os.fsync(rw)", "m.sync()")
            equal({(dir / name).read_bytes() for dir in (a, b, c) for name in ("w", "rw", "m")}, {b"latescene"})


@scenario
def unsaved_appends_of_an_absent_machine_are_saved_beside_those_of_others(a, b, c, *_):
    for by in ABSENCES:
        (a / by).touch()
        with Actor(b, f"log = os.open('{by}', O_WRONLY | O_APPEND)") as writer:
            writer.does("os.write(log, b'1'), os.write(log, b'2')")
            with down(1, by=by):
                sh(f"sleep 3; printf 3 >> {by}", a)
            writer.does("os.close(log)")
        assert (c / by).read_text() in ("123", "132", "312")


@root_scenario
def an_unlock_saves_what_other_programs_of_its_user_have_written(a, b, *_):
    a.chmod(0o777)
    with Actor(b, user=ARTIST) as holder, Actor(b, user=ARTIST) as stranger:
        holder.does("lock = os.open('lock', O_RDWR | O_CREAT)", "fcntl.flock(lock, fcntl.LOCK_EX)")
        stranger.does("Path('stored').write_text('old')", "m = Mapping(os.open('stored', O_RDWR), 3, writable=True)")
        stranger.does("f = os.open('written', O_WRONLY | O_CREAT)", "os.write(f, b'new'), m.store(0, b'new')")
        holder.does("fcntl.flock(lock, fcntl.LOCK_UN)")
        with down(1):
            equal([(a / name).read_text() for name in ("written", "stored")], ["new", "new"])


@root_scenario
def a_lost_lock_stops_its_holder_and_no_other_job_of_its_user(a, b, *_):
    a.chmod(0o777)
    changes = ["Path('data').write_text('late')", "os.unlink('data')", "os.rename('data', 'moved')", "os.mkdir('new')"]
    changes += ["os.truncate('data', 0)", "os.pwrite(data, b'late', 0), os.fsync(data)"]
    for by in ABSENCES:
        with Actor(b, user=ARTIST) as holder, Actor(b, user=ARTIST) as sibling, Actor(b, user=COLLEAGUE) as colleague:
            holder.does("lock = os.open('lock', O_RDWR | O_CREAT)", "fcntl.flock(lock, fcntl.LOCK_EX)")
            holder.does("Path('data').write_text('old')")
            for program in holder, sibling:
                program.does("data = os.open('data', O_RDWR)", "os.read(data, 3)")
            sibling.does("frame = os.open('frame', O_WRONLY | O_CREAT)")
            sibling.does("os.write(frame, b'fr'), os.write(frame, b'ame')")
            with down(1, by=by), opened(a / "lock") as rival:
                fcntl.flock(rival, fcntl.LOCK_EX)
                save(a / "data", b"new")
            reads = "os.pread(data, 9, 0)", "Path('data').read_bytes()"
            sibling.gets(b"new", *reads)
            holder.gets("EIO", *reads, *changes)
            sibling.does("os.close(frame)")
            equal((a / "frame").read_text(), "frame")
            sibling.does("os.unlink('frame')")
            for program in sibling, colleague:
                program.does("Path('other').write_text('fine')", "os.unlink('other')")
            equal((sorted(os.listdir(a)), (a / "data").read_text()), (["data", "lock"], "new"))
            holder.begins("os.close(lock)"), holder.answer()
            holder.does("fcntl.flock(os.open('lock', O_RDWR), fcntl.LOCK_EX)")
            sibling.does("Path('data').write_text('again')")
            equal((a / "data").read_text(), "again")


@root_scenario
def an_absent_machine_gives_no_old_answer_but_those_that_linux_gives_unasked(a, b, *_):
    sh(f"mkdir -p old/shot new; printf 123 > old/shot/f; printf 123 > given; chown {NOBODY} given", a)
    new_home = (a / "new").stat().st_ino
    looks = {"os.stat('..').st_ino": new_home, "os.fstat(f).st_size": 6, "os.lseek(f, 0, os.SEEK_END)": 6}
    looks |= {"os.pread(f, 9, 0)": b"456789", "m.load(0, 6)": b"456789", "sorted(os.listdir())": ["f", "g"]}
    looks |= {"os.path.exists('g')": True, "os.read(out, os.sendfile(into, f, 0, 9))": b"456789"}
    setting = ["f = os.open('f', O_RDONLY)", "m = Mapping(f, 9)", "out, into = os.pipe()", *looks, *looks, *looks]
    lookers = {look: Actor(b / "old/shot", *setting) for look in looks}
    with Actor(b, "f = os.open('given', O_RDONLY)", "os.fchmod(f, 0o644)", user=NOBODY) as former_owner:
        with down(1, by="pause"):
            sh("mv old/shot new; printf 456789 1<> new/shot/f; touch new/shot/g; chown 0 given", a)
            former_owner.begins("os.fchmod(f, 0o666)")
            for look, looker in lookers.items():
                looker.begins(look)
            former_owner.has_answered(1)
        equal(former_owner.answer(), "EPERM")
    equal({look: looker.answer() for look, looker in lookers.items()}, looks)
    for looker in lookers.values():
        with looker:
            looker.gets(str(b / "new/shot"), "os.getcwd()")


@root_scenario
def what_linux_gives_unasked_is_old_at_worst_and_comes_right_by_itself(a, b, *_):
    """No program here makes a call that would have Linux ask about the moved directory or the changed files."""
    for by in *ABSENCES, "kill":
        sh(f"mkdir -p {by}/old/shot {by}/new; cd {by}/old/shot; printf 123 > f; printf 123 > given", a)
        old, new = (str(b / by / name / "shot") for name in ("old", "new"))
        setting = ["import array, termios", "count = array.array('i', [0])"]
        setting += ["f = os.open('f', O_RDONLY)", "os.read(f, 1)"]
        looks = {"os.getcwd()": (old, new), "os.readlink('/proc/self/cwd')": (old, new)}
        looks |= {"os.readlink(f'/proc/self/fd/{f}')": (f"{old}/f", f"{new}/f")}
        looks |= {"(fcntl.ioctl(f, termios.FIONREAD, count), count[0])[1]": (2, 5)}
        lookers = {look: Actor(old, *setting, look) for look in looks}
        with Actor(old, "f = os.open('given', O_RDONLY)", user=NOBODY) as new_owner:
            with down(1, by=by):
                sh(f"cd {by}; mv old/shot new; printf 456 >> new/shot/f; chown {NOBODY} new/shot/given", a)
                new_owner.begins("os.fchmod(f, 0o600)")
                for look, looker in lookers.items():
                    looker.begins(look)
                new_owner.has_answered(1)
            outcome = new_owner.answer(), (a / by / "new/shot/given").stat().st_mode & 0o777
            assert outcome in (("EPERM", 0o644), (None, 0o600)), (by, outcome)
            comes_right(new_owner, "os.fchmod(f, 0o600)", "EPERM", None)
        for look, looker in lookers.items():
            with looker:
                assert (seen := looker.answer()) in looks[look], (by, look, seen)
                comes_right(looker, look, *looks[look])


def comes_right(program, call, old, new):
    def is_right():
        program.begins(call)
        seen = program.answer()
        assert seen in (old, new), (call, seen)
        return seen == new
    eventually(is_right)


@scenario
def a_dead_writers_file_gets_no_new_name_but_its_directory_can_be_moved(a, b, c, *_):
    sh("mkdir -p shot/render; printf saved > shot/render/good", a)
    with Actor(b, "frame = os.open('shot/render/frame', O_WRONLY | O_CREAT)") as render:
        render.does("os.write(frame, bytes(9000)), os.write(frame, bytes(9000))")
        with down(1):
            os.rename(a / "shot", a / "final")
    render = c / "final/render"
    for dir, give_name in itertools.product([a, b, c], [os.rename, os.link]):
        with fails("EIO"):
            give_name(dir / "final/render/frame", dir / "final/render/half")
    with opened(render / "frame") as frame, fails("EIO"):
        os.fsync(frame)
    os.rename(render / "frame", render / "half")
    for dir in a, b, c:
        with fails("EIO"):
            os.rename(dir / "final/render/half", dir / "final/render/good")
    equal((render / "good").read_text(), "saved")
    os.rename(c / "final", c / "published")
    (b / "published/render/half").write_text("rendered again")
    os.rename(a / "published/render/half", a / "published/render/good")
    equal((c / "published/render/good").read_text(), "rendered again")


main()

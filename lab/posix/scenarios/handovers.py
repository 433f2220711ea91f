"""What one machine has finished is there for the next. These are light enough for an emulator."""

import fcntl
import importlib
import os
import shutil
import sqlite3
import sys
import time

from actors import Actor
from mappings import Mapping
from scenario import down, equal, fails, finish, main, open_scenario, opened, save, scenario, sent, sh, start


@scenario
def a_job_that_fills_a_mapping_has_saved_it_when_it_exits_renames_or_unlocks(a, b, *_):
    def job(output, size, ending):
        draft = output.with_suffix(".new") if ending.startswith("rename") else output
        if ending == "unlock":
            fcntl.flock(lock := os.open(a / "lock", os.O_WRONLY | os.O_CREAT), fcntl.LOCK_EX)
        with opened(draft, "w+b") as file:
            file.truncate(size)
            mapping = Mapping(file.fileno(), size, writable=True)
        mapping.store(0, b"\7" * size)
        if ending != "rename-mapped":
            mapping.__exit__()
        if draft != output:
            draft.rename(output)
        if ending == "unlock":
            fcntl.flock(lock, fcntl.LOCK_UN)

    for ending in "exit", "rename", "rename-mapped", "unlock":
        for size in 64 << 10, 2 << 20:
            name = f"{ending}-{size}"
            finish(start(job, a / name, size, ending))
            equal((name, (b / name).read_bytes().count(7)), (name, size))


@scenario
def a_mapped_scene_that_is_renamed_into_place_survives_its_machine(a, b, *_):
    size = 2 << 20
    (a / "scene").write_text("old")
    with Actor(b, "f = os.open('draft', O_RDWR | O_CREAT)", f"os.ftruncate(f, {size})") as job:
        job.does(f"m = Mapping(f, {size}, writable=True)", "os.close(f)")
        job.does(f"m.store(0, b'x' * {size}), m.__exit__(), os.rename('draft', 'scene')")
        with down(1, by="kill-with-keeper"):
            equal((a / "scene").read_bytes().count(b"x"), size)


@open_scenario("W49")
def syncfs_saves_what_has_been_written(a, b, *_):
    with Actor(b, "frame = os.open('frame', O_WRONLY | O_CREAT)") as render:
        render.does("os.write(frame, b'x' * 9000), os.write(frame, b'x' * 9000), checked(libc.syncfs(frame))")
        with down(1, by="kill-with-keeper"):
            equal((a / "frame").read_bytes().count(b"x"), 18000)


@scenario
def a_running_python_imports_a_module_that_another_machine_has_just_saved(a, b, *_):
    sys.path.insert(0, str(b))
    for number in range(20):
        # Far longer than a tick of a local disk's clock.
        time.sleep(0.05)
        (a / f"plugin{number}.py").write_text(f"number = {number}")
        equal(importlib.import_module(f"plugin{number}").number, number)
    sys.path.pop(0)


@scenario
def a_save_reaches_every_kind_of_reader_on_each_machine(a, b, *_):
    (a / "f").write_bytes(b"old" * 5000)
    for number, dir in enumerate([a, b, a, b], 1):
        with opened(dir / "f", "rb") as file, Mapping(file.fileno(), 99_000) as mapping:
            mapping.load(0, 99_000)
            new = b"%d" % number * (15_000 + 3000 * number)
            if number > 2:
                save(a / "f", new)
            else:
                with open(os.open(a / "f", os.O_WRONLY), "wb") as writer:
                    writer.write(new)
            equal([mapping.load(0, len(new)) == new, sent(file, 0) == new, file.read() == new], [True] * 3)


@scenario
def appends_locks_programs_and_databases_work_between_two_machines(a, b, *_):
    with opened(a / "log", "ab") as first, opened(b / "log", "ab") as second:
        for file, byte in [(first, b"a"), (second, b"b")] * 3:
            file.write(byte), os.fsync(file)
        fcntl.flock(first, fcntl.LOCK_EX)
        with fails("EAGAIN"):
            fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
    equal((a / "log").read_bytes(), b"ababab")
    shutil.copy(shutil.which("echo"), a / "echo")
    equal(sh("./echo runs", b), "runs\n")
    for dir, script in (a, "pragma journal_mode = wal; create table shots(name)"), (b, "insert into shots values (1)"):
        (database := sqlite3.connect(dir / "database")).executescript(script), database.close()
    equal((database := sqlite3.connect(a / "database")).execute("select * from shots").fetchall(), [(1,)])
    database.close()


@scenario
def a_file_with_no_name_is_kept_while_it_is_open_and_can_be_given_one(a, b, *_):
    def link(descriptor, name):
        os.link(f"/proc/self/fd/{descriptor}", name, dst_dir_fd=os.open(a, os.O_PATH), follow_symlinks=True)

    draft, scratch = (os.open(a, os.O_TMPFILE | os.O_RDWR | flag, 0o640) for flag in (0, os.O_EXCL))
    os.write(draft, b"x" * 100_000), os.write(scratch, b"scratch"), os.fsync(scratch)
    # Longer than a manager waits before it deletes an orphan that nobody has open.
    time.sleep(3)
    equal((os.listdir(b), os.fstat(draft).st_nlink, os.pread(scratch, 9, 0)), ([], 0, b"scratch"))
    with fails("ENOENT"):
        link(scratch, "scratch")
    link(draft, "scene")
    equal((b / "scene").read_bytes(), b"x" * 100_000)
    os.close(draft), os.close(scratch), time.sleep(3)
    equal([(it.st_nlink, it.st_mode & 0o777, it.st_size) for it in map(os.stat, b.iterdir())], [(1, 0o640, 100_000)])


main()

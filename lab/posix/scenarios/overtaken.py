"""The kernel throws fresh attributes away if anything else touches the inode while they are on their way."""

import contextlib
import os
import threading

from scenario import *

TURNS = 400


@contextlib.contextmanager
def meanwhile(*noises):
    """Each is called again and again, in a process of its own."""
    done = multiprocessing.RawValue("i", 0)

    def repeat(noise):
        while not done.value:
            noise()

    processes = [start(repeat, noise) for noise in noises]
    try:
        yield
    finally:
        done.value = 1
        finish(*processes)


def is_judged_by_the_latest_mode(changed, checked, *noises):
    def turns():
        # `access` goes by the real user, and `chmod` by the effective one.
        os.setresgid(NOBODY, 0, 0)
        os.setresuid(NOBODY, 0, 0)
        wrong = {"let in": 0, "kept out": 0}
        os.chdir(checked.parent)
        for _ in range(TURNS):
            changed.chmod(0o700)
            wrong["let in"] += os.access(checked.name, os.R_OK)
            changed.chmod(0o755)
            wrong["kept out"] += not os.access(checked.name, os.R_OK)
        equal(wrong, {"let in": 0, "kept out": 0})

    with meanwhile(*noises):
        finish(start(turns))


@root_scenario
def a_right_changes_while_this_machine_writes_to_the_file(a, b, *_):
    with opened(b / "f", "wb") as file:
        is_judged_by_the_latest_mode(a / "f", b / "f", lambda: os.pwrite(file.fileno(), b"x", 0))


@root_scenario
def a_right_changes_while_this_machine_looks_at_the_directory(a, b, *_):
    (a / "d").mkdir()
    is_judged_by_the_latest_mode(a / "d", b / "d", *[lambda: os.stat(b / "d")] * 3)


@root_scenario
def a_right_changes_while_this_machine_sets_the_times(a, b, *_):
    (a / "d").mkdir()
    is_judged_by_the_latest_mode(a / "d", b / "d", lambda: os.utime(b / "d"))


@root_scenario
def a_right_changes_while_this_machine_links_the_file(a, b, *_):
    def link():
        os.link(b / "f", b / "d" / "g")
        os.unlink(b / "d" / "g")

    (a / "f").touch()
    (a / "d").mkdir()
    is_judged_by_the_latest_mode(a / "f", b / "f", link)


@root_scenario
def a_right_changes_while_another_machine_sets_the_times(a, b, c, *_):
    (a / "d").mkdir()
    is_judged_by_the_latest_mode(a / "d", b / "d", lambda: os.utime(c / "d"))


@root_scenario
def the_end_of_a_file_moves_while_others_look_at_it_and_set_its_times(a, b, c, *_):
    noises = [lambda: os.stat(b / "f")] * 3 + [lambda: os.utime(c / "f")]
    with opened(b / "f", "wb") as file, meanwhile(*noises):
        wrong = 0
        for size in [size for turn in range(TURNS) for size in (1000 + turn, 1 + turn)]:
            os.truncate(a / "f", size)
            wrong += file.seek(0, os.SEEK_END) != size
        equal(wrong, 0)


@scenario
def a_file_grows_while_this_machine_sets_its_times(a, b, *_):
    with opened(a / "f", "wb") as log, opened(b / "f", "rb") as file, meanwhile(lambda: os.utime(b / "f")):
        short = 0
        for turn in range(2 * TURNS):
            log.write(b"x")
            os.fsync(log.fileno())
            short += sent(file, turn) != b"x"
        equal(short, 0)


@root_scenario
def a_file_grows_while_this_machine_opens_it_to_empty_it(a, b, *_):
    def empty():
        while not asked.wait(0.1):
            if done.is_set():
                return
        asked.clear()
        opened(b / "f", "wb").close()
        emptied.set()
        return True

    asked, emptied, done, wrong = Event(), Event(), Event(), 0
    with opened(a / "f", "wb") as written, opened(b / "f", "rb") as file:
        emptier = start(lambda: all(iter(empty, None)))
        for turn in range(2 * TURNS):
            asked.set()
            time.sleep(turn % 20 / 20_000)
            os.posix_fallocate(written.fileno(), 0, 1000)
            assert emptied.wait(WAIT_SECONDS_MAX)
            emptied.clear()
            wrong += sent(file, 0) != os.pread(file.fileno(), 1000, 0)
        done.set()
        finish(emptier)
    equal(wrong, 0)


@scenario
def a_name_is_replaced_while_this_machine_renames_it(a, b, *_):
    def look():
        with contextlib.suppress(FileNotFoundError):
            at = turn.value
            seen[at] |= os.stat(b / f"{at}/y").st_size

    def replace(at):
        os.rename(a / f"{at}/new", a / f"{at}/x")

    turns = TURNS // 2
    turn, seen = multiprocessing.RawValue("i", 0), multiprocessing.RawArray("i", turns)
    for at in range(turns):
        (a / f"{at}").mkdir()
        (a / f"{at}/x").write_bytes(b"1"), (a / f"{at}/new").write_bytes(b"22")
    with meanwhile(look, look, look):
        for at in range(turns):
            turn.value = at
            os.stat(b / f"{at}/x")
            other = threading.Thread(target=replace, args=[at])
            other.start()
            os.rename(b / f"{at}/x", b / f"{at}/y")
            other.join()
    # Each file's size is a bit of its own.
    equal([at for at in range(turns) if seen[at] & ~os.stat(a / f"{at}/y").st_size], [])


def never_shows_padding(changed, read):
    def shows_no_zeroes():
        # On any file system, a truncation clears the rest of a last page that `sendfile` is passing on.
        assert bytes(4096) not in sent(file, 0)

    with opened(changed, "wb") as written, opened(read, "rb") as file:
        with meanwhile(shows_no_zeroes, shows_no_zeroes, lambda: os.fstat(file.fileno())):
            for turn in range(TURNS // 2):
                size = 1 + turn * 997 % 100_000
                os.pwrite(written.fileno(), b"x" * 200_000, 0)
                os.fsync(written.fileno())
                written.truncate(size)
                equal(len(sent(file, 0)), size)


@root_scenario
def a_file_shrinks_while_its_pages_are_filled(a, b, *_):
    never_shows_padding(a / "f", b / "f")


@root_scenario
def a_file_that_is_given_away_is_out_of_its_old_owners_hands(a, b, *_):
    def as_old_owner(attempt):
        os.chown(a / "f", NOBODY, NOBODY)
        with opened(b / "f") as file:
            os.chown(a / "f", 0, 0)
            os.seteuid(NOBODY)
            try:
                with fails("EPERM"):
                    attempt(file.fileno())
            finally:
                os.seteuid(0)

    def attempts():
        os.chdir(b)
        as_old_owner(lambda file: os.chmod(file, 0o666))
        as_old_owner(lambda file: os.utime(file, (1, 1)))
        as_old_owner(lambda file: os.chown(file, -1, NOBODY))
        as_old_owner(lambda file: os.removexattr(file, "system.posix_acl_access"))
        as_old_owner(lambda _: os.unlink("f"))
        as_old_owner(lambda _: os.rename("f", "g"))

    (a / "f").touch()
    a.chmod(0o1777)
    finish(start(attempts))


main()

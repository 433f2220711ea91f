"""What only an owner may do, when the kernel's copy of the inode still names a former owner."""

import ctypes
import os
import struct

from scenario import *

OWNER, STRANGER, TEAM = 1000, 2000, 3000
CLONE_NEWUSER = 0x10000000
libc = ctypes.CDLL(None, use_errno=True)

ACL = struct.pack("<I" + "HHi" * 5, 2, 1, 7, -1, 2, 7, OWNER, 4, 0, -1, 0x10, 7, -1, 0x20, 0, -1)
CALLS = {
    "fchmod": lambda file: os.fchmod(file, 0o666),
    "fchown": lambda file: os.fchown(file, -1, os.getgid()),
    "futimens": lambda file: os.utime(file, (1, 1)),
    "touch": os.utime,
    "set an ACL": lambda file: os.setxattr(file, "system.posix_acl_access", ACL),
}


def become(uid):
    os.setgroups([])
    os.setgid(uid)
    os.setuid(uid)


def enter_namespace(id_map):
    """Leaves the caller as OWNER, with every capability in a new user namespace."""
    entered, me = Event(), os.getpid()

    def write_maps():
        entered.wait()
        for kind in "ug":
            Path(f"/proc/{me}/{kind}id_map").write_text(id_map)

    writer = start(write_maps) if id_map else None
    become(OWNER)
    assert libc.unshare(CLONE_NEWUSER) == 0
    entered.set()
    writer and finish(writer)


def drop_capabilities():
    assert libc.capset(struct.pack("Ii", 0x20080522, 0), bytes(24)) == 0


@root_scenario
def a_sticky_bit_from_another_machine_decides_who_may_label_a_directory(a, b, *_):
    def label():
        os.setxattr(held, "user.label", b"")

    def be_refused():
        with fails("EPERM"):
            label()

    (a / "d").mkdir()
    held = os.open(b / "d", os.O_RDONLY)
    for mode, attempt in [(0o777, label), (0o1777, be_refused), (0o777, label)]:
        (a / "d").chmod(mode)
        as_user(OWNER, attempt)
    os.close(held)


@root_scenario
def a_file_can_be_linked_by_descriptor_once_it_is_no_longer_setuid(a, b, *_):
    def write(path):
        as_user(OWNER, lambda: save(path, b"changed"))

    def truncate(path):
        as_user(OWNER, lambda: os.truncate(path, 1))

    def link():
        os.link(f"/proc/self/fd/{held}", b / f"{name}.link", src_dir_fd=held, follow_symlinks=True)

    a.chmod(0o777)
    for dir in a, b:
        for number, clear in enumerate([write, truncate, lambda path: path.chmod(0o777)]):
            name = f"{number}-{dir == a}"
            (a / name).write_text("program")
            (a / name).chmod(0o4777)
            held = os.open(b / name, os.O_RDONLY)
            clear(dir / name)
            as_user(OWNER, link)
            os.close(held)


@root_scenario
def linking_by_descriptor_follows_an_acl_that_makes_a_setgid_program(a, b, *_):
    def link():
        with fails("EPERM") if rights == "rwx" and is_protected else contextlib.nullcontext():
            os.link(f"/proc/self/fd/{held}", b / f"{name}.{rights}", src_dir_fd=held, follow_symlinks=True)

    is_protected = Path("/proc/sys/fs/protected_hardlinks").read_text().strip() == "1"
    a.chmod(0o777)
    for name, dir in ("elsewhere", a), ("here", b):
        (a / name).write_text("program")
        (a / name).chmod(0o2666)
        held = os.open(b / name, os.O_RDONLY)
        for rights in "rwx", "rw":
            sh(f"setfacl -m u:{NOBODY}:r,m::{rights} {dir / name}")
            as_user(OWNER, link)
        os.close(held)


@root_scenario
def trusted_attributes_are_not_listed_to_root_without_capabilities(a, *_):
    os.setxattr(a, "trusted.secret", b"")
    equal(os.listxattr(a), ["trusted.secret"])
    finish(start(lambda: (drop_capabilities(), equal(os.listxattr(a), []))))


@root_scenario
def a_former_owner_on_a_stopped_node_has_no_rights_left(a, b, *_):
    """The calls are made while the node is stopped, so nothing can have told its kernel of the new owner."""
    identities = {
        "plain": (OWNER, lambda: become(OWNER)),
        "empty namespace": (OWNER, lambda: enter_namespace("")),
        "own namespace": (OWNER, lambda: enter_namespace(f"{OWNER} {OWNER} 1")),
        "root in a namespace": (OWNER, lambda: enter_namespace(f"0 {OWNER} 1\n{STRANGER} 5000 1\n{OWNER} 5001 1")),
        "root without capabilities": (0, drop_capabilities),
    }
    cases = [(who, what) for who in identities for what in CALLS]
    ready, taken = multiprocessing.Barrier(len(cases) + 1), Event()

    def attempt(who, what):
        file = os.open(b / f"{who}: {what}", os.O_RDONLY)
        identities[who][1]()
        os.fstat(file)
        ready.wait(WAIT_SECONDS_MAX)
        taken.wait()
        with fails("EPERM", "EACCES", "EINVAL"):
            CALLS[what](file)

    for who, what in cases:
        (a / f"{who}: {what}").touch()
        os.chown(a / f"{who}: {what}", identities[who][0], identities[who][0])
    attempts = [start(attempt, *case) for case in cases]
    ready.wait(WAIT_SECONDS_MAX)
    with down(1, by="pause"):
        for path in a.iterdir():
            os.chown(path, STRANGER, STRANGER)
        changed_at = {path.name: path.stat().st_ctime_ns for path in a.iterdir()}
        taken.set()
        time.sleep(0.3)
    for process in attempts:
        process.join()
    equal([path.name for path in a.iterdir() if path.stat().st_ctime_ns != changed_at[path.name]], [])
    finish(*attempts)


@root_scenario
def a_new_owner_has_the_rights_soon_after_a_stopped_node_is_back(a, b, *_):
    """No call here asks for the file's attributes."""

    def may_chmod():
        with contextlib.suppress(PermissionError):
            return not os.fchmod(file, 0o600)

    (a / "f").touch()
    file = os.open(b / "f", os.O_WRONLY)
    with down(1, by="pause"):
        os.chown(a / "f", OWNER, OWNER)
    as_user(OWNER, lambda: eventually(may_chmod))


@root_scenario
def a_new_owner_of_what_is_held_but_not_open_has_the_rights_after_a_pause(a, b, *_):
    AT_FDCWD, AT_EMPTY_PATH = -100, 0x1000

    def may_change_group(held):
        return libc.fchownat(held, b"", -1, OWNER, AT_EMPTY_PATH) == 0

    (a / "file").touch()
    (a / "dir").mkdir()
    (a / "work").mkdir()
    descriptors = [os.open(b / name, os.O_PATH) for name in ("file", "dir")]
    os.chdir(b / "work")
    with down(1, by="pause"):
        for path in a.iterdir():
            os.chown(path, OWNER, STRANGER)
    as_user(OWNER, lambda: eventually(lambda: all(map(may_change_group, [*descriptors, AT_FDCWD]))))
    os.chdir("/")


@root_scenario
def an_owner_may_name_the_group_that_another_node_has_given_the_file(a, b, *_):
    (a / "f").touch()
    file = os.open(b / "f", os.O_RDONLY)
    os.chown(a / "f", OWNER, OWNER)
    os.chown(a / "f", -1, TEAM)
    as_user(OWNER, lambda: os.fchown(file, -1, TEAM))


@root_scenario
def capabilities_count_over_the_users_that_a_namespace_maps(a, b, *_):
    def attempt():
        file = os.open(b / "f", os.O_RDONLY)
        enter_namespace(f"{OWNER} {OWNER} 1\n7 {STRANGER} 1")
        for call in CALLS.values():
            call(file)

    (a / "f").touch()
    os.chown(a / "f", STRANGER, STRANGER)
    finish(start(attempt))


@root_scenario
def whoever_may_write_a_file_may_touch_it(a, b, *_):
    for turn, right in enumerate(("o::w", "g::w", f"u:{OWNER}:w", f"g:{TEAM + 1}:w")):
        path = a / str(turn)
        path.touch(0o600)
        os.chown(path, STRANGER, TEAM)
        sh(f"setfacl -m {right} {path}")
        as_user(OWNER, lambda: os.utime(b / path.name), groups=[TEAM, TEAM + 1] if turn else [])


@root_scenario
def users_who_race_to_create_a_file_open_it_only_if_they_may(*dirs):
    """Each file is its maker's and TEAM's, and an ACL lets OWNER in too. The kernel checks nothing if it lost the race."""
    rules = (1, 6, -1), (2, 6, OWNER), (4, 6, -1), (0x10, 6, -1), (0x20, 0, -1)
    os.chown(dirs[0], 0, TEAM)
    os.chmod(dirs[0], 0o2777)
    os.setxattr(dirs[0], "system.posix_acl_default", b"\2\0\0\0" + b"".join(struct.pack("<HHi", *it) for it in rules))

    def race(dir, uid, groups):
        def open_and_remove():
            for _ in range(300):
                try:
                    file = os.open(dir / "lock", os.O_RDWR | os.O_CREAT, 0o666)
                except PermissionError:
                    equal(uid, STRANGER)
                else:
                    assert uid != STRANGER or os.fstat(file).st_uid == STRANGER, "a stranger has opened another's file"
                    os.close(file)
                with contextlib.suppress(FileNotFoundError):
                    os.unlink(dir / "lock")

        as_user(uid, open_and_remove, groups)

    together(race, dirs, [OWNER, STRANGER, 4001, 4002, 4003], [[], [], [TEAM], [TEAM], [TEAM]])


main()

"""What few programs do, and those that do rely on."""

import ctypes
import fcntl
import mmap
import os
import signal
import stat
import time

from scenario import *

LIBC = ctypes.CDLL(None, use_errno=True)
# Longer than a manager waits before it deletes an orphan that nobody has open.
ORPHAN_SECONDS = 4


@scenario
def a_synchronous_write_is_saved_when_it_returns(a, b, *_):
    (a / "f").touch()
    for turn, (open_flag, write_flag) in enumerate([(os.O_SYNC, 0), (os.O_DSYNC, 0), (0, os.RWF_DSYNC), (os.O_SYNC | os.O_APPEND, 0)]):
        file = os.open(a / "f", os.O_WRONLY | open_flag)
        os.pwritev(file, [b"x"], turn, write_flag)
        equal((b / "f").read_bytes(), b"x" * (turn + 1))
        os.close(file)


@scenario
def a_pipe_that_is_open_outlives_its_name(a, b, *_):
    os.mkfifo(a / "pipe")
    with opened(b / "pipe") as pipe:
        (a / "pipe").unlink()
        time.sleep(ORPHAN_SECONDS)
        found = os.fstat(pipe.fileno())
        equal((stat.S_ISFIFO(found.st_mode), found.st_nlink), (True, 0))


@scenario
def a_program_goes_on_running_when_it_is_removed_elsewhere(a, b, *_):
    sh(f"cp /bin/bash {a}/shell")
    program = subprocess.Popen([b / "shell", "-c", "echo; read; printf %q $((6 * 7))"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    program.stdout.readline()
    (a / "shell").unlink()
    time.sleep(ORPHAN_SECONDS)
    equal(program.communicate(b"\n")[0], b"42")


@scenario
def a_working_directory_that_is_removed_elsewhere_is_empty(a, b, *_):
    def stay():
        os.chdir(b / "gone")
        (a / "gone").rmdir()
        for pause in (0, ORPHAN_SECONDS):
            time.sleep(pause)
            with fails("ENOENT"):
                Path("f").touch()
            equal((os.listdir(), os.stat(".").st_nlink), ([], 0))

    (a / "gone").mkdir()
    finish(start(stay))


@scenario
def a_removed_tree_can_be_climbed_from_within(a, b, *_):
    def stay(remover):
        os.chdir(b / "top/middle/bottom")
        for path in "top/middle/bottom", "top/middle", "top":
            (remover / path).rmdir()
        time.sleep(ORPHAN_SECONDS)
        equal([os.listdir(path) for path in (".", "..", "../..", "../../..")], [[], [], [], ["label"]])

    (a / "label").touch()
    for remover in a, b:
        (a / "top/middle/bottom").mkdir(parents=True)
        finish(start(lambda: stay(remover)))


@scenario
def a_long_read_that_ends_at_a_bad_address_leaves_the_next_nothing_stale(a, b, *_):
    import ctypes, mmap
    libc, half = ctypes.CDLL(None), 1 << 20
    (a / "f").write_bytes(b"o" * 4 * half)
    buffer, fd = mmap.mmap(-1, 2 * half), os.open(b / "f", os.O_RDONLY)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    equal(libc.mprotect(ctypes.c_void_p(address + half), half, 0), 0)
    for byte in b"o", b"n":
        equal(libc.read(fd, ctypes.c_void_p(address), 2 * half), half)
        equal(set(buffer[:half]), set(byte))
        with open(a / "f", "r+b") as file:
            file.write(b"n" * 4 * half)
    os.close(fd)


@root_scenario
def an_acl_that_was_changed_elsewhere_holds_under_a_name_that_is_new_to_the_kernel(a, b, *_):
    def is_refused():
        with fails("EACCES"):
            (b / f"new{turn}").read_text()

    for turn in range(3):
        sh(f"umask 077; touch old{turn}; ln old{turn} new{turn}; setfacl -m u:{NOBODY}:r,u:1234:r old{turn}", cwd=a)
        as_user(NOBODY, (b / f"old{turn}").read_text)
        time.sleep(1.5)
        os.stat(b)
        sh(f"setfacl -x u:{NOBODY} old{turn}", cwd=a)
        as_user(NOBODY, is_refused)


@root_scenario
def a_team_shares_a_directory_through_a_supplementary_group(a, b, *_):
    def first():
        os.umask(0o002)
        (a / "shot").mkdir()
        (a / "shot" / "scene").write_text("1")

    def second():
        with open(b / "shot" / "scene", "a") as scene:
            scene.write("2")
        os.utime(b / "shot" / "scene")
        for refused in (lambda: (b / "shot" / "scene").chmod(0o777), lambda: os.utime(b / "shot" / "scene", (1, 1))):
            with fails("EPERM"):
                refused()
        (b / "shot" / "draft").write_text("3")
        (b / "shot" / "draft").rename(b / "shot" / "scene")

    def outsider():
        with fails("EACCES"):
            os.listdir(b)

    os.chown(a, 0, 500)
    a.chmod(0o2770)
    as_user(1000, first, groups=[500])
    as_user(1001, second, groups=[500])
    as_user(1002, outsider)
    found = (a / "shot" / "scene").stat()
    equal((found.st_uid, found.st_gid), (1001, 500))


@root_scenario
def a_descriptor_keeps_its_rights_when_the_mode_changes(a, b, *_):
    def write():
        with open(os.open(b / "f", os.O_CREAT | os.O_RDWR, 0o000), "r+b", buffering=0) as file:
            file.write(b"abc")
            file.truncate(2)
            equal(os.pread(file.fileno(), 9, 0), b"ab")

    a.chmod(0o777)
    as_user(NOBODY, write)


@scenario
def times_move_as_make_expects(a, b, *_):
    (a / "f").write_text("1")
    with opened(a / "f") as file:
        file.write(b"2")
        os.utime(file.fileno(), ns=(5, 7))
    equal((b / "f").stat().st_mtime_ns, 7)
    for change in (lambda: save(a / "f", b"3"), lambda: os.truncate(a / "f", 5), lambda: opened(a / "f", "wb").close()):
        os.utime(b / "f", (1, 1))
        change()
        assert (b / "f").stat().st_mtime > 1
    with opened(a / "f") as file:
        file.write(b"4")
        before = os.fstat(file.fileno()).st_mtime_ns
    equal((b / "f").stat().st_mtime_ns, before)


@scenario
def a_listing_can_be_rewound_and_resumed(a, b, *_):
    LIBC.opendir.restype = LIBC.readdir.restype = ctypes.c_void_p
    LIBC.telldir.restype = ctypes.c_long

    def names(limit=9999):
        found = []
        while len(found) < limit and (entry := LIBC.readdir(listing)):
            found.append(ctypes.string_at(entry + 19))
        return found

    for number in range(1200):
        os.mknod(a / f"{number:04}-\N{SNOWMAN}\n")
    listing = ctypes.c_void_p(LIBC.opendir(bytes(b)))
    first, place, rest = names(700), ctypes.c_long(LIBC.telldir(listing)), names()
    os.unlink(bytes(a) + b"/" + first[-1])
    LIBC.seekdir(listing, place)
    equal(names(), rest)
    (a / "new").touch()
    LIBC.rewinddir(listing)
    equal(names(), first[:-1] + rest + [b"new"])
    LIBC.closedir(listing)


@scenario
def a_lock_that_is_given_up_by_exit_publishes_what_was_written_under_it(a, b, *_):
    def write_and_die(family):
        file = opened(a / "f")
        family(file, fcntl.LOCK_EX)
        held.set()
        file.write(family.__name__.encode())
        os.kill(os.getpid(), signal.SIGKILL)

    (a / "f").touch()
    for family in (fcntl.flock, fcntl.lockf) * 5:
        held = Event()
        writer = start(write_and_die, family)
        assert held.wait(WAIT_SECONDS_MAX)
        with opened(b / "f") as file:
            family(file, fcntl.LOCK_EX)
            equal(file.read(), family.__name__.encode())
        writer.join()


@scenario
def a_private_mapping_keeps_its_own_stores_and_shares_none(a, b, *_):
    (a / "f").write_bytes(bytes(8192))
    with opened(b / "f") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as map:
        map[0] = 1
        save(a / "f", b"\2" * 9000)
        equal((map[0], map[5000], (a / "f").read_bytes()[0]), (1, 2, 2))


@scenario
def a_file_can_be_written_from_a_mapping_of_itself_or_read_into_one(a, b, *_):
    data = os.urandom(1 << 20)
    (a / "f").write_bytes(data)
    with opened(b / "f") as file, mmap.mmap(file.fileno(), 0) as map:
        os.pwrite(file.fileno(), map, len(data))
        os.preadv(file.fileno(), [map], len(data))
        map.flush()
    equal((a / "f").read_bytes(), data * 2)


@scenario
def nothing_can_be_moved_into_a_directory_that_is_open_but_removed(a, b, *_):
    (a / "outer/inner").mkdir(parents=True)
    (a / "other").mkdir()
    inner = os.open(a / "outer/inner", os.O_RDONLY)
    (b / "outer/inner").rmdir()
    (b / "outer").rmdir()
    time.sleep(3)  # The outer directory, which nobody has open, is deleted for good meanwhile.
    with fails("ENOENT"):
        os.rename(a / "other", "other", dst_dir_fd=inner)
    os.close(inner)


@scenario
def a_store_into_a_hole_is_data_at_once(a, *_):
    with opened(a / "f", "w+b") as file:
        file.truncate(1 << 20)
        with mmap.mmap(file.fileno(), 0) as map:
            map[8192] = 1
            assert os.lseek(file.fileno(), 0, os.SEEK_DATA) <= 8192


@scenario
def a_copy_into_a_synchronous_descriptor_is_saved_when_it_returns(a, b, *_):
    (a / "source").write_bytes(b"frame")
    with opened(a / "source") as source, open(os.open(a / "f", os.O_WRONLY | os.O_CREAT | os.O_DSYNC), "wb") as target:
        os.copy_file_range(source.fileno(), target.fileno(), 5)
        equal((b / "f").read_bytes(), b"frame")


@scenario
def a_sparse_file_is_copied_with_its_holes(a, b, c, *_):
    (a / "f").touch()
    save(a / "f", b"x" * 5000, 1 << 30)
    sh(f"cp {b}/f {b}/copy; tar -C {b} -cSf {b}/f.tar f; tar -C {c} -xOf {c}/f.tar | tail -c 1")
    with opened(c / "copy") as copy:
        equal((os.pread(copy.fileno(), 9999, (1 << 30) - 1), os.fstat(copy.fileno()).st_blocks < 100), (b"\0" + b"x" * 5000, True))


@scenario
def bad_arguments_get_their_errno(a, *_):
    def fallocate(mode, offset, length):
        if LIBC.fallocate(file.fileno(), mode, ctypes.c_long(offset), ctypes.c_long(length)):
            raise OSError(ctypes.get_errno(), "fallocate")

    (a / "dir" / "sub").mkdir(parents=True)
    with opened(a / "f", "w+b") as file:
        for errors, call in [
            (["ENOTSUP"], lambda: fallocate(0x08, 0, 4096)),
            (["ENOSPC"], lambda: fallocate(0, 0, 1 << 60)),
            (["EINVAL"], lambda: os.pread(file.fileno(), 1, -1)),
            (["ENXIO"], lambda: file.seek(-1, os.SEEK_HOLE)),
            (["ENOTTY"], lambda: fcntl.ioctl(file, 0x80086601, bytes(8))),  # FS_IOC_GETFLAGS
            (["ENOTSUP"], lambda: fcntl.ioctl(file, 0x40049409, file.fileno())),  # FICLONE
            (["ERANGE"], lambda: os.setxattr(a / "f", "user." + "n" * 251, b"")),
            (["EINVAL"], lambda: os.setxattr(a / "f", "user.", b"")),
            (["ENOSPC"], lambda: [os.setxattr(a / "f", f"user.{number}", bytes(65536)) for number in range(3)]),
            (["EINVAL"], lambda: (a / "dir").rename(a / "dir" / "sub" / "dir")),
            (["ENOTEMPTY"], (a / "dir").rmdir),
            (["EPERM"], lambda: os.link(a / "dir", a / "link")),
        ]:
            with fails(*errors):
                call()


main()

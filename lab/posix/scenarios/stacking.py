"""What other file systems need of one beneath them: handles for NFS, and two kinds of rename for an overlay."""

import contextlib
import ctypes
import errno
import os
import stat
import struct
import subprocess
import tempfile
from pathlib import Path

from scenario import Event, down, equal, fails, finish, main, rename2, root_scenario, scenario, sh, start, together

NOREPLACE, EXCHANGE, WHITEOUT = 1, 2, 4
libc = ctypes.CDLL(None, use_errno=True)


def handle_of(path):
    handle, mount = ctypes.create_string_buffer(struct.pack("I", 128), 136), ctypes.c_int()
    equal(libc.name_to_handle_at(-100, bytes(path), handle, ctypes.byref(mount), 0), 0)
    return handle.raw


@contextlib.contextmanager
def by_handle(mount, handle, flags=os.O_RDONLY):
    top = os.open(mount, os.O_RDONLY)
    file = libc.open_by_handle_at(top, handle, flags)
    os.close(top)
    if file < 0:
        raise OSError(ctypes.get_errno(), "open_by_handle_at")
    try:
        yield file
    finally:
        os.close(file)


@root_scenario
def a_handle_works_on_every_machine_until_its_file_is_deleted(a, b, c):
    sh("mkdir -p show/shot; printf old > show/shot/frame", a)
    shot, frame = handle_of(a / "show/shot"), handle_of(a / "show/shot/frame")
    with by_handle(b, frame, os.O_WRONLY) as file:
        os.write(file, b"new")
    with by_handle(c, shot) as dir:
        equal((os.readlink(f"/proc/self/fd/{dir}"), os.listdir(dir)), (str(c / "show/shot"), ["frame"]))
    sh("mv show/shot/frame final; mv show/shot done", b)
    assert not (a / "show/shot").exists()
    with down(0):
        pass
    for mount in a, b, c:
        with by_handle(mount, frame) as file, by_handle(mount, shot) as dir:
            equal((os.read(file, 9), os.readlink(f"/proc/self/fd/{dir}")), (b"new", str(mount / "done")))
    (b / "final").unlink()
    for mount in a, b, c:
        # As on a local disk, it opens for as long as the deleted file is kept.
        try:
            with by_handle(mount, frame) as file:
                equal(os.fstat(file).st_nlink, 0)
        except OSError as error:
            equal(error.errno, errno.ESTALE)


@root_scenario
def a_handle_that_is_made_up_is_stale(a, *_):
    for vnode in 99_999_999, 1 << 41 | 1, 1 << 47 | 12345, 1 << 62 | 7, 2**64 - 1:
        with fails("ESTALE"), by_handle(a, struct.pack("5I", 12, 0x81, vnode >> 32, vnode % 2**32, 0)):
            pass


@scenario
def two_names_are_exchanged_in_one_step(a, b, c):
    sh("mkdir 0 1; printf x > 0/f; printf y > 1/f", a)
    done = Event()

    def watch():
        while not done.is_set():
            assert {(c / side / "f").read_text() for side in "01"} <= {"x", "y"}

    def exchange(dir, times):
        for _ in range(times):
            rename2(dir / "0/f", dir / "1/f", EXCHANGE)

    watcher = start(watch)
    together(exchange, (a, b), (100, 101))
    done.set(), finish(watcher)
    for mount in a, b, c:
        equal([(mount / side / "f").read_text() for side in "01"], ["y", "x"])
    with fails("ENOENT"):
        rename2(a / "0/f", a / "absent", EXCHANGE)


@scenario
def programs_follow_a_directory_that_is_exchanged(a, b, _):
    sh("mkdir -p 0/live/below 1/next; touch 1/file", a)
    with contextlib.chdir(b / "0/live"):
        for old, new in ("0/live", "1/next"), ("0/live", "1/next"), ("1/file", "0/live"), ("1/file", "0/live"):
            here = Path.cwd()
            rename2(a / old, a / new, EXCHANGE)
            equal(Path.cwd(), b / (new if here == b / old else old))
            equal(os.stat("..").st_ino, Path.cwd().parent.stat().st_ino)
            for side in "01":
                equal((b / side).stat().st_nlink, 2 + sum(it.is_dir() for it in (b / side).iterdir()))
    for names in ("0", "0/live/below"), ("0/live/below", "0"):
        with fails("EINVAL"):
            rename2(*(a / name for name in names), EXCHANGE)


@scenario
def a_rename_can_leave_a_whiteout(a, b, _):
    sh("mkdir d; printf x > old; printf y > d/new", a)
    with fails("EEXIST"):
        rename2(a / "old", a / "d/new", WHITEOUT | NOREPLACE)
    rename2(a / "old", a / "d/new", WHITEOUT)
    for mount in a, b:
        left = (mount / "old").stat()
        equal((left.st_mode, left.st_rdev, (mount / "d/new").read_text()), (stat.S_IFCHR, 0, "x"))


@root_scenario
def an_overlay_has_its_upper_layer_here_and_goes_on_from_another_machine(a, b, _):
    @contextlib.contextmanager
    def overlay(mount):
        options = f"lowerdir={local}/image,upperdir={mount}/upper,workdir={mount}/work"
        subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", local / "root"], check=True)
        try:
            yield local / "root"
        finally:
            subprocess.run(["umount", local / "root"], check=True)

    with tempfile.TemporaryDirectory() as name:
        local = Path(name)
        sh("mkdir -p root image/etc image/tmp", local)
        sh("for name in etc/a etc/b etc/c tmp/d; do printf old > image/$name; done", local)
        sh("mkdir upper work", a)
        with overlay(a) as root:
            sh("printf new >> etc/a; rm etc/b; mv etc/c etc/moved; rm -r tmp; mkdir tmp; printf made > tmp/e", root)
        with overlay(b) as root:
            found = {str(it.relative_to(root)): it.read_text() for it in root.rglob("*") if it.is_file()}
        equal(found, {"etc/a": "oldnew", "etc/moved": "old", "tmp/e": "made"})


main()

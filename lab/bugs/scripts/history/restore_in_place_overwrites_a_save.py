"""A file with two names is restored in place, and is written as soon as that begins. The write must be kept, and after
status 0 the rest must be the old version, also through another machine's mapping. After status 2, the write must be
named as the cause, and if it overtook the restore, the old version must be beside the file.
With `pieces`, the file has thousands of extents, so that the write can fall between two steps of the restore.
With `told`, it is written while the old version is being read, and the restore must end with status 2
and change nothing."""

import contextlib
import ctypes
import mmap
import os
import signal
import subprocess
import sys
from pathlib import Path

from common import judge, say
from history_tools import LINGERING, MIB, give_up, save, shell, take, verdict

MEBIBYTES, PIECES, WORK = 150, 8000, b"new work"
CAPTURED = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}


def map_start(file):
    """Python's own `mmap` cannot reach beyond the file's present end."""
    call = ctypes.CDLL(None).mmap
    call.restype = ctypes.c_void_p
    return call(None, ctypes.c_size_t(MIB), mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0))


def case(cluster):
    here, there = (Path(it, "shot") for it in cluster.mounts[:2])
    here.mkdir()
    if "pieces" in sys.argv:
        with open(here / "scene", "wb", 0) as file:
            for piece in range(PIECES):
                os.pwrite(file.fileno(), os.urandom(1024), piece * 2048)
    else:
        save(here / "scene", MEBIBYTES)
    old = (here / "scene").read_bytes()
    expected = bytearray(old)
    shell("ln scene published", here)
    take(here.parent, "earlier")
    shell("echo > scene", here)
    is_early = "told" in sys.argv
    words = [*(LINGERING if is_early else []), "larkfs", "restore", here / "scene", "--from", "earlier"]
    offset = 0 if is_early else len(expected) - MIB
    expected[offset : offset + len(WORK)] = WORK
    with (
        open(here / "scene", "rb", 0) as file,
        open(os.open(here / "scene", os.O_WRONLY), "wb", 0) as writer,
        open(there / "published", "rb") as other,
        contextlib.nullcontext(map_start(other)) as mapped,
        subprocess.Popen(words, **CAPTURED) as restore,
    ):
        ctypes.string_at(mapped, 1)
        while restore.poll() is None:
            if len(os.listdir(here)) > 2 if is_early else os.pread(file.fileno(), 1, 1):
                break
        restore.send_signal(signal.SIGSTOP)
        os.pwrite(writer.fileno(), WORK, offset)
        os.fsync(writer.fileno())
        is_late = os.fstat(file.fileno()).st_size > len(WORK)
        restore.send_signal(signal.SIGCONT)
        if is_early and is_late:
            give_up("the restore was too quick")
        output, status = restore.communicate()[0], restore.wait()
        is_kept = os.pread(file.fileno(), len(WORK), offset) == WORK
        has_begun = os.pread(file.fileno(), 1024, 0) == old[:1024]
        found = other.read()
        is_mapping_right = ctypes.string_at(mapped, len(found[:MIB])) == found[:MIB]
    say(output)
    spares = [it.read_bytes() == old for it in there.glob(".larkfs-restore-*")]
    is_overtaken = (is_early or has_begun) and "another program wrote to it" in output and spares == [True]
    is_left = is_early and "has been changed since the restore began" in output and not spares
    is_true = status == 2 and (is_overtaken or is_left) or status == 0 and found == expected and not is_early
    is_true = is_true and is_mapping_right and (found == WORK or not is_early)
    return verdict(not is_kept or not is_true, f"kept: {is_kept}, status {status}", f"it is kept, with status {status}")


judge(case, 3, "--capacity", "1GiB")

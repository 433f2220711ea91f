#!/usr/bin/env python3
"""Snapshots, backups, restores and quotas, while nodes are killed or paused and the commands are interrupted.

    archive.py SEED ROUNDS        with larkfs and larkfs-lab on PATH, as root

The tree is described whenever it is at rest. Exits with 1 if a snapshot, any generation of the backup or a restored
tree differs from the description of its time, or if a quota is not kept.
"""

import contextlib
import errno
import hashlib
import os
import random
import shutil
import stat
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

NODES = 5
SIZES = [0, 100, 5000, 70_000, 1_500_000]
# They are few, so that a name often passes from one kind of thing to another.
NAMES = [*"abcdef", "two\nlines", "-rf", os.fsdecode(b"\xff\xfe"), "n" * 255]
REFUSALS = {errno.EEXIST, errno.ENOTEMPTY, errno.EISDIR, errno.ENOTDIR, errno.EINVAL, errno.ENODATA}
Tree = dict[str, dict[str, object]]
chance = random.Random(int(sys.argv[1]))
home = Path(tempfile.mkdtemp(prefix="archive"))
cluster, backup = home / "cluster", home / "backup"


def run(*words: object) -> None:
    done = subprocess.run([*map(str, words)], capture_output=True, timeout=300, check=False)
    assert done.returncode == 0, f"{words} gave {done.returncode}: {done.stdout[-900:]!r} {done.stderr[-900:]!r}"


def lab(verb: str, *words: object) -> None:
    run("larkfs-lab", verb, "--dir", cluster, *words)


def mount(node: int) -> Path:
    return cluster / f"mnt/{node}"


def describe(root: Path) -> Tree:
    found: Tree = {}
    for path in root.rglob("*"):
        it = path.lstat()
        facts = {"mode": oct(it.st_mode), "owner": (it.st_uid, it.st_gid), "device": it.st_rdev, "time": it.st_mtime_ns}
        body = os.readlink(path) if stat.S_ISLNK(it.st_mode) else ""
        body = hashlib.md5(path.read_bytes()).hexdigest() if stat.S_ISREG(it.st_mode) else body
        labels = {label: os.getxattr(path, label) for label in os.listxattr(path, follow_symlinks=False)}
        found[str(path.relative_to(root))] = facts | {"body": body, "labels": labels, "inode": it.st_ino}
    return found


def is_directory(facts: dict[str, object]) -> bool:
    return stat.S_ISDIR(int(str(facts["mode"]), 8))


def differences(wanted: Tree, found: Tree) -> list[tuple]:
    def with_links(tree: Tree) -> Tree:
        first_names: dict[object, str] = {}
        return {name: it | {"inode": first_names.setdefault(it["inode"], name)} for name, it in sorted(tree.items())}

    wanted, found = with_links(wanted), with_links(found)
    wrong: list[tuple] = [(name, "missing" if name in wanted else "extra") for name in wanted.keys() ^ found.keys()]
    for name in wanted.keys() & found.keys():
        wrong += [(name, fact, it, found[name][fact]) for fact, it in wanted[name].items() if it != found[name][fact]]
    return wrong


def compare(what: str, wanted: Tree, found: Tree) -> None:
    wrong = differences(wanted, found)
    assert not wrong, f"{what}: {len(wrong)} differences among {len(wanted)} names: {str(wrong[:5])[:3000]}"
    print(f"{what}: {len(wanted)} names are right", flush=True)


def remove(path: Path) -> None:
    shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink(missing_ok=True)


def change(root: Path) -> None:
    paths = sorted(root.rglob("*"))
    dirs = [root, *(it for it in paths if stat.S_ISDIR(it.lstat().st_mode))]
    files = [it for it in paths if stat.S_ISREG(it.lstat().st_mode)]
    new = chance.choice([it for it in dirs if len(str(it)) < 1500]) / chance.choice(NAMES)
    data, number = chance.randbytes(chance.choice(SIZES)), chance.randrange(1 << 30)
    kind = chance.randrange(20 if files else 5)
    file, anything = (chance.choice(it or [new]) for it in (files, paths))
    plain = chance.choice([file, chance.choice(dirs)])
    match kind:
        case 0 | 1:
            new.mkdir()
        case 2 | 3 | 4:
            (root / "draft").write_bytes(data)
            (root / "draft").rename(new)
        case 5:
            with open(file, "r+b") as opened:
                os.pwrite(opened.fileno(), data, number % 3_000_000)
        case 6:
            before = file.stat()
            file.write_bytes(chance.randbytes(before.st_size))
            os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
        case 7:
            os.truncate(file, number % 2_000_000)
        case 8 if not stat.S_ISDIR(anything.lstat().st_mode):
            os.link(anything, new, follow_symlinks=False)
        case 9:
            remove(new)
            new.symlink_to(home / "bait")
        case 10 | 11:
            anything.rename(new)
        case 12:
            other = chance.choice(paths)
            if not other.is_relative_to(anything) and not anything.is_relative_to(other):
                for source, target in (anything, root / "spare"), (other, anything), (root / "spare", other):
                    source.rename(target)
        case 13:
            remove(anything)
        case 14:
            os.setxattr(plain, f"user.{number % 2}", data[:200])
        case 15:
            os.removexattr(plain, f"user.{number % 2}")
        case 16:
            os.chown(anything, number % 5000, number % 77, follow_symlinks=False)
            os.chmod(plain, number % 0o10000)
        case 17:
            run("setfacl", *chance.choice([["-b"], ["-m", f"u:{number % 4}:rw"]]), plain)
            run("setfacl", *chance.choice([["-k"], ["-d", "-m", f"g:{number % 4}:r"]]), chance.choice(dirs))
        case 18:
            os.utime(anything, ns=(number, number * 10**9 + 7), follow_symlinks=False)
        case 19:
            os.mknod(new, chance.choice([stat.S_IFIFO, stat.S_IFSOCK]) | 0o640)


def work(count: int) -> Tree:
    for _ in range(count):
        try:
            change(mount(chance.randrange(NODES)) / "top")
        except OSError as error:
            if error.errno not in REFUSALS:
                raise
    return describe(mount(0) / "top")


@contextlib.contextmanager
def fault(victim: int) -> Iterator[None]:
    """It begins at about the same time as the body."""
    (harm, cure), delay = chance.choice([("kill", "restart"), ("pause", "resume")]), chance.random() * 0.1
    striker = threading.Timer(delay, lab, [harm, victim])
    striker.start()
    yield
    striker.join()
    lab(cure, victim)
    run("timeout", 200, "sh", "-c", f"until larkfs status {mount(victim)}; do sleep 0.3; done")


def interrupt(node: int, *words: object) -> None:
    """Either the command is killed, or its node."""
    with subprocess.Popen(["larkfs", *map(str, words)], stdout=subprocess.DEVNULL) as command:
        time.sleep(chance.random() * 0.2)
        command.kill() if chance.random() < 0.7 else lab("restart", node)
        command.wait(200)


def check_backups(ages: list[Tree], node: int, victim: int) -> None:
    ages.append(work(20))
    interrupt(node, "backup", "--keep=4", backup, mount(node))
    if (backup / "latest").exists():
        latest = describe(backup / "latest/top")
        compare("the last good backup", min(ages, key=lambda it: len(differences(it, latest))), latest)
    ages.append(work(20))
    with fault(victim):
        run("larkfs", "backup", "--keep=4", backup, mount(node))
    compare("the backup", ages[-1], describe(backup / "latest/top"))
    for generation in sorted(backup.glob("2*/top")):
        found = describe(generation)
        compare(f"generation {generation.parent.name}", min(ages, key=lambda it: len(differences(it, found))), found)


def check_restore(snapshot: str, wanted: Tree, node: int, victim: int) -> None:
    """Names that are newer than the snapshot are left alone, so they date their directories."""
    top = mount(node) / "top"
    for path in top.iterdir():
        if path.name in wanted and chance.random() < 0.6:
            remove(path)
    # The command refuses to swap a directory for a file, or a file for a directory.
    for name, it in sorted(describe(top).items(), reverse=True):
        if name in wanted and is_directory(it) != is_directory(wanted[name]):
            remove(top / name)
    interrupt(node, "restore", top, "--from", snapshot)
    with fault(victim):
        run("larkfs", "restore", top, "--from", snapshot)
    found = {name: it for name, it in describe(mount(victim) / "top").items() if name in wanted}
    for name, it in found.items():
        if is_directory(it):
            it["time"] = wanted[name]["time"]
    compare("the restored tree", wanted, found)


def check_quota(node: int, victim: int) -> None:
    (mount(victim) / "limited").mkdir()
    dir, accepted, piece = mount(node) / "limited", 0, bytes(100_000)
    run("larkfs", "quota", "set", dir, "1MiB")
    with fault(victim):
        try:
            for number in range(300):
                accepted += (dir / str(number)).write_bytes(piece)
                time.sleep(0.1)
        except OSError as error:
            assert error.errno == errno.EDQUOT, error
    assert 1 << 20 <= accepted < 300 * len(piece), f"{accepted} bytes were accepted"
    assert sum(it.stat().st_size for it in (mount(victim) / "limited").iterdir()) == accepted
    print(f"the quota of 1 MiB accepted {accepted} bytes", flush=True)
    shutil.rmtree(dir)


def live(rounds: int) -> None:
    lab("up", f"--nodes={NODES}", "--capacity=1GiB", "--cache=16MiB")
    (mount(0) / "top").mkdir()
    (home / "bait").mkdir()
    ages, snapshots = [work(500)], {}
    for turn in range(rounds):
        node, victim = chance.sample(range(NODES), 2)
        snapshots[f"round{turn}"] = work(40)
        with fault(victim):
            run("larkfs", "snapshot", "take", f"round{turn}", mount(node))
        check_backups(ages, node, victim)
        check_restore(*chance.choice([*snapshots.items()]), *chance.sample(range(NODES), 2))
        if turn % 3 == 0:
            check_quota(node, victim)
        for name, wanted in snapshots.items():
            compare(f"snapshot {name}", wanted, describe(mount(victim) / "top/.snapshot" / name))
        assert not os.listdir(home / "bait"), "a command has followed a symbolic link"
    run("larkfs", "backup", "--verify", backup, mount(0))
    run("larkfs", "fsck", mount(0))


@contextlib.contextmanager
def tidily() -> Iterator[None]:
    """The nodes' logs stay if the body fails."""
    try:
        yield
    finally:
        run("sh", "-c", f"tail -n 200 {cluster}/node/*/log > {home}.log")
        # `lab/bugs/run` removes the temporary directory, and names this one instead.
        if keep := os.environ.get("KEEP_LOGS"):
            os.makedirs(keep, exist_ok=True)
            shutil.copy(f"{home}.log", keep)
        lab("down")
        shutil.rmtree(home)
    os.unlink(f"{home}.log")


if __name__ == "__main__":
    with tidily():
        live(int(sys.argv[2]))

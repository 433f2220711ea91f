#!/usr/bin/env python3
"""A cluster of an older release is upgraded, and then lives on through snapshots, restores, backups and faults.

    seasons.py OLDER_LARKFS SEED ROUNDS        with larkfs and larkfs-lab on PATH, as root

Every change is made to a local tree too. Exits with 1 if a mount, a backup or a restored tree differs from that.
"""

import hashlib
import json
import os
import random
import shutil
import stat
import subprocess
import sys
import tempfile
import time
from pathlib import Path

NODES = 5
SIZES = [0, 100, 5000, 70_000, 3_000_000]
chance = random.Random(int(sys.argv[2]))
home = Path(tempfile.mkdtemp(prefix="seasons"))
model, cluster = home / "model", home / "cluster"


def run(*words: object) -> None:
    done = subprocess.run([*map(str, words)], capture_output=True, text=True, timeout=300, check=False)
    assert done.returncode == 0, f"{words} gave {done.returncode}: {done.stdout[-900:]}{done.stderr[-900:]}"


def lab(verb: str, *words: object) -> None:
    run("larkfs-lab", verb, "--dir", cluster, *words)


def top(node: int) -> Path:
    return cluster / f"mnt/{node}/top"


def describe(root: Path) -> dict[str, tuple]:
    found = {}
    first_names: dict[int, str] = {}
    for path in sorted(root.rglob("*")):
        name, status = str(path.relative_to(root)), path.lstat()
        body = os.readlink(path) if stat.S_ISLNK(status.st_mode) else ""
        body = hashlib.md5(path.read_bytes()).hexdigest() if stat.S_ISREG(status.st_mode) else body
        labels = {it: os.getxattr(path, it) for it in os.listxattr(path, follow_symlinks=False)}
        first_name = first_names.setdefault(status.st_ino, name)
        found[name] = oct(status.st_mode), status.st_uid, body, str(sorted(labels.items())), f"a link to {first_name}"
    return found


def compare(what: str, root: Path) -> None:
    wanted, found = describe(model), describe(root)
    wrong = [(it, {*wanted.get(it, ())} ^ {*found.get(it, ())}) for it in wanted | found]
    wrong = [it for it in wrong if it[1]]
    assert not wrong, f"{what}: {len(wrong)} of {len(wanted)} names differ: {wrong[:3]}"
    print(f"{what}: {len(wanted)} names are right", flush=True)


def change(root: Path, kind: int, dir: str, other: str, file: str, number: int) -> None:
    new, data = root / dir / f"n{number}", random.Random(number).randbytes(SIZES[number % len(SIZES)])
    match kind if file else number % 2:
        case 0:
            new.mkdir()
        case 1 | 2:
            new.write_bytes(data)
        case 3:
            with open(root / file, "r+b") as opened:
                os.pwrite(opened.fileno(), data, number % 200_000)
        case 4:
            os.truncate(root / file, number % 100_000)
        case 5:
            os.link(root / file, new)
        case 6:
            new.symlink_to(f"nowhere{number}")
        case 7:
            os.rename(root / file, new)
        case 8 if other != "." and not Path(dir).is_relative_to(other):
            os.rename(root / other, new)
        case 9:
            new.write_bytes(data)
            new.rename(root / file)
        case 10:
            os.unlink(root / file)
        case 11:
            os.setxattr(root / [file, dir][number % 2], f"user.{number % 3}", data[:200])
        case 12:
            os.chown(root / [file, dir][number % 2], number % 5000, -1)
            os.chmod(root / file, number % 0o1000)
        case 13:
            run("setfacl", "-m", f"u:{number % 4}:rw", root / file)


def work(count: int, nodes: list[int]) -> None:
    for _ in range(count):
        paths = sorted(model.rglob("*"))
        dirs = [".", *(str(it.relative_to(model)) for it in paths if it.is_dir())]
        files = [str(it.relative_to(model)) for it in paths if it.is_file()] or [""]
        places = chance.choice(dirs), chance.choice(dirs), chance.choice(files)
        kind, number = chance.randrange(14), chance.randrange(1 << 30)
        for root in model, top(chance.choice(nodes)):
            change(root, kind, *places, number)


def upgrade() -> None:
    """One node misses the last changes, and another the upgrade itself."""
    os.environ["LARKFS"] = sys.argv[1]
    lab("up", f"--nodes={NODES}", "--capacity=1GiB", "--cache=16MiB")
    model.mkdir()
    top(0).mkdir()
    work(150, [*range(NODES)])
    lab("kill", 3)
    work(50, [0, 1, 2, 4])
    lab("kill", "--with-guard", *range(NODES))
    plan = json.loads((cluster / "cluster.json").read_text())
    (cluster / "cluster.json").write_text(json.dumps(plan | {"binary": shutil.which("larkfs")}))
    lab("restart", 0, 1, 2, 3)
    compare("after the upgrade", top(3))
    work(30, [0, 1, 2, 3])
    lab("restart", 4)
    compare("on the node that missed it", top(4))


def live(turn: int) -> None:
    victim, *others = chance.sample(range(NODES), NODES)
    mount, fault = top(others[0]).parent, ["restore-disk", "wipe", "kill"][turn % 3]
    lab("kill", victim)
    lab("copy-disk", victim)
    lab("restart", victim)
    work(40, [victim, *others])
    lab("kill", victim)
    run("larkfs", "snapshot", "take", f"round{turn}", mount)
    run("cp", "-a", model, home / f"round{turn}")
    work(30, others)
    lab(fault, victim)
    lab("restart", victim)
    compare(f"after {fault}", top(victim))
    with subprocess.Popen(["larkfs", "backup", home / "backup", mount], stdout=subprocess.DEVNULL) as interrupted:
        time.sleep(chance.random() * 0.4)
        interrupted.kill()
    work(10, others)
    run("larkfs", "backup", "--keep=2", home / "backup", mount)
    compare("the backup", home / "backup/latest/top")
    if turn % 2:
        name = f"round{chance.randint(0, turn)}"
        run("rm", "-rf", top(victim), model)
        run("cp", "-a", home / name, model)
        run("larkfs", "restore", top(others[1]), "--from", name)
        compare(f"restored from {name}", top(others[2]))
    run("timeout", 200, "sh", "-c", f"until larkfs status {mount}; do sleep 1; done")


try:
    upgrade()
    for turn in range(int(sys.argv[3])):
        live(turn)
    run("larkfs", "fsck", top(0).parent)
    lab("kill", 3, 4)
    compare("with two nodes down", top(0))
finally:
    run("sh", "-c", f"tail -n 200 {cluster}/node/*/log > {home}.log")
    lab("down")
    shutil.rmtree(home)
os.unlink(f"{home}.log")

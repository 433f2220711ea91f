"""What the cases of the history's commands share."""

import hashlib
import json
import os
import random
import sys

from common import judge, run, say

IS_CONTROL = "control" in sys.argv
MIB = 1 << 20
# Holds a restore for two seconds before it removes its first spare name. One in place has then read the old version,
# and changed nothing.
LINGERING = ["strace", "-D", "-o/dev/null", "-etrace=/unlink", "-einject=/unlink:delay_enter=2s:when=1"]


def as_user(user, groups=()):
    return {} if user is None else {"user": user, "group": user, "extra_groups": list(groups)}


def lark(*words, user=None, groups=(), limit=120, quiet=False):
    """Runs a command of larkfs, and returns its status and output."""
    status, output = run("larkfs", *words, limit=limit, **as_user(user, groups))
    if not quiet:
        shown = " ".join(str(it).split("/mnt/")[-1] for it in words)
        say(f"{'root' if user is None else f'user {user}'}: larkfs {shown} -> {status}: {output[:500]}")
    return status, output


def shell(script, cwd, user=None, groups=()):
    status, output = run("sh", "-ec", script, cwd=cwd, **as_user(user, groups))
    if status != 0:
        give_up(f"{script}: {output}")
    return output


def give_up(why):
    say("could not be set up:", why)
    sys.exit(2)


def snapshots(mount):
    return json.loads(lark("snapshot", "list", "--json", mount, quiet=True)[1])


def take(mount, name):
    if lark("snapshot", "take", name, mount, quiet=True)[0] != 0:
        give_up("no snapshot")


def scheduled_snapshots(cluster, count):
    """Has the schedule take them a second apart, and not a minute. Returns the last one's name."""
    mount = cluster.mounts[0]

    def names():
        return [it["name"] for it in snapshots(mount) if it["kept"] == "scheduled"]

    before = names()
    lark("snapshot", "schedule", "120x1s", mount, quiet=True)
    cluster.wait(lambda: len(names()) >= len(before) + count, 20 + 2 * count) or give_up("no scheduled snapshot")
    return names()[-1]


def save(path, mebibytes):
    """Saves random bytes in place, and returns their checksum."""
    summed = hashlib.md5()
    with open(path, "wb") as file:
        for _ in range(mebibytes):
            data = random.randbytes(MIB)
            file.write(data), summed.update(data)
        file.flush(), os.fsync(file.fileno())
    return summed.hexdigest()


def is_copying(directory, name, size):
    """Whether a restore has begun to copy the file that had `size` bytes, in place or under a spare name."""
    return os.path.getsize(f"{directory}/{name}") != size or any(it.startswith(".") for it in os.listdir(directory))


def checksum(path):
    return run("md5sum", path)[1].split()[0]


def verdict(is_bug, bad, good):
    say(f"BUG: {bad}" if is_bug else f"held: {good}")
    return bool(is_bug)


def judge_openly(case, count, *options):
    """As `judge`, with a cluster whose mounts other users can reach."""

    def opened(cluster):
        os.chmod(cluster.home.parent, 0o755)
        return case(cluster)

    os.umask(0o022)
    judge(opened, count, *options)

"""In a sticky directory, a user's `rename` must never replace another user's file.

The top directory has mode 1777. The victim, on one machine, creates a file there with O_EXCL, writes it, and calls fsync.
Another user, on another machine, renames a file of his own to that name at the same moment. Either the creation must fail
with EEXIST, or the rename with EPERM. Needs root. Exits 1 if both succeed.
"""
import os, shutil, sys, tempfile, time
from common import Cluster, not_set_up, say

VICTIM, INTRUDER, ROUNDS = 60001, 60002, 10


def as_user(uid, work):
    """Runs `work` in a child. Returns a function that waits for its result."""
    ours, theirs = os.pipe()
    if not (child := os.fork()):
        try:
            os.setgroups([]), os.setgid(uid), os.setuid(uid)
            result = work()
        except OSError as error:
            result = error.strerror
        os.write(theirs, str(result).encode()), os._exit(0)
    os.close(theirs)
    return lambda: (os.read(ours, 4096).decode(), os.waitpid(child, 0), os.close(ours))[0]


def one_round(a, b, number):
    name, (wait, go) = f"scene-{number}", os.pipe()

    def intrude():
        descriptor = os.open(f"{b}/mine-{number}", os.O_CREAT | os.O_WRONLY, 0o666)
        # Unsaved writes make the rename slower. They are not needed, but they widen the gap.
        os.write(descriptor, b"intruder" * (6 << 20))
        os.write(go, b".")
        os.rename(f"{b}/mine-{number}", f"{b}/{name}")
        return "done"

    def save():
        os.read(wait, 1), time.sleep(0.003)
        descriptor = os.open(f"{a}/{name}", os.O_CREAT | os.O_EXCL | os.O_WRONLY, 0o600)
        os.write(descriptor, b"victim"), os.fsync(descriptor), os.close(descriptor)
        return "done"

    saved, renamed = [it() for it in [as_user(VICTIM, save), as_user(INTRUDER, intrude)]]
    with open(f"{a}/{name}", "rb") as file:
        say(f"save: {saved}; rename: {renamed}; the name now has uid {os.fstat(file.fileno()).st_uid} and {file.read(6)}")
    for left in (name, f"mine-{number}"):
        if os.path.exists(f"{a}/{left}"):
            os.unlink(f"{a}/{left}")
    return saved == renamed == "done"


home = tempfile.mkdtemp()
os.chmod(home, 0o755)
try:
    with Cluster("larkfs", f"{home}/c", 3, "--capacity", "1GiB") as cluster:
        try:
            cluster.up()
        except AssertionError:
            sys.exit(not_set_up())
        lost = sum(one_round(*cluster.mounts[:2], number) for number in range(ROUNDS))
finally:
    shutil.rmtree(home, ignore_errors=True)
say(f"another user replaced the victim's saved file in {lost} of {ROUNDS} rounds")
sys.exit(1 if lost else 0)

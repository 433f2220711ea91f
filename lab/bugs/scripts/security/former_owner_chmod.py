"""A former owner's `chmod` must not take effect on a file that has been taken from him.

Root, on one machine, takes a file with `chown`, and then sets mode 600. The owner, on another machine, calls `fchmod(0666)` at
the same moment. In any order of the three calls the file ends with mode 600: the `fchmod` comes first, or it gets EPERM.
Needs root. Exits 1 if the file ends as root's with mode 666.
"""
import os, shutil, sys, tempfile, time
from common import Cluster, not_set_up, say

OWNER, ROUNDS = 60002, 10


def one_round(a, b, number):
    name, (wait, go) = f"file-{number}", os.pipe()
    if not (child := os.fork()):
        os.setgroups([]), os.setgid(OWNER), os.setuid(OWNER)
        descriptor = os.open(f"{b}/{name}", os.O_CREAT | os.O_WRONLY, 0o644)
        # The fchmod waits for unsaved writes after its check, and before it is sent.
        os.write(descriptor, bytes(100 << 20))
        os.write(go, b".")
        try:
            os.fchmod(descriptor, 0o666)
        except PermissionError:
            pass
        os._exit(0)
    os.read(wait, 1), time.sleep(0.002)
    os.chown(f"{a}/{name}", 0, 0)
    os.chmod(f"{a}/{name}", 0o600)
    os.waitpid(child, 0)
    last = os.stat(f"{a}/{name}")
    say(f"after root's chown and chmod 600: uid {last.st_uid}, mode {last.st_mode & 0o7777:o}")
    os.unlink(f"{a}/{name}")
    return last.st_mode & 0o7777 != 0o600


home = tempfile.mkdtemp()
os.chmod(home, 0o755)
try:
    with Cluster("larkfs", f"{home}/c", 3, "--capacity", "2GiB") as cluster:
        try:
            cluster.up()
        except AssertionError:
            sys.exit(not_set_up())
        opened = sum(one_round(*cluster.mounts[:2], number) for number in range(ROUNDS))
finally:
    shutil.rmtree(home, ignore_errors=True)
say(f"the former owner set the mode of root's file in {opened} of {ROUNDS} rounds")
sys.exit(1 if opened else 0)

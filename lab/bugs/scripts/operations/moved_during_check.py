"""A user moves one directory while `fsck` or `accept-loss --yes` walks the tree. Needs root.

    moved_during_check.py fsck|accept-loss [control]

docs/promises.md: once data is lost, "`fsck` and `accept-loss` name the files". The files of one shot are lost with three stores.
The shot is moved once, in the middle of the command's last walk. With `control` it is moved before the command.
Exits 1 if the command leaves out files that cannot be read, 0 if it names them all, 2 if the case could not be set up.
"""
import sys
from common import *

EVERYONE, FILES = range(3), 5


def case(cluster):
    mount = cluster.mounts[0]
    os.makedirs(f"{mount}/assets/shot")
    os.mkdir(f"{mount}/work")
    for number in range(FILES):
        Path(mount, f"assets/shot/f{number}").write_bytes(random.randbytes(300 << 10))
    # The rest of the studio's tree, which is walked between those two.
    each(os.makedirs, [f"{mount}/library{outer}" + "/d" * 20 for outer in range(100)])
    cluster.stop(*EVERYONE)
    for index in EVERYONE:
        (cluster.disk(index) / "data/fragments").unlink()
        cluster.start(index)
    if not cluster.wait(lambda: all(map(cluster.is_mounted, EVERYONE)) and cluster.status()["health"] == "lost"):
        return not_set_up()
    began = time.time()
    say("fsck, undisturbed:", run("larkfs", "fsck", mount)[1].splitlines()[-1])
    walk = time.time() - began
    move = lambda: os.rename(f"{mount}/assets/shot", f"{mount}/work/shot")
    if "control" in sys.argv:
        move()
    is_fsck = sys.argv[1] == "fsck"
    command = subprocess.Popen(["larkfs", *(["fsck"] if is_fsck else ["accept-loss", "--yes"]), mount], stdout=subprocess.PIPE, text=True)
    if "control" not in sys.argv:
        # A walk has a thread for each page, and `accept-loss` walks twice with a pause in between.
        threads = lambda: len(os.listdir(f"/proc/{command.pid}/task"))
        if not is_fsck:
            time.sleep(walk / 4)
            quiet_since = time.time()
            while command.poll() is None and time.time() - quiet_since < 0.4:
                quiet_since = time.time() if threads() > 2 else quiet_since
                time.sleep(0.002)
            while command.poll() is None and threads() <= 3:
                time.sleep(0.002)
        time.sleep(0.1)
        move()
    output = command.communicate()[0]
    say(f"{sys.argv[1]} exits with {command.returncode}:", output)
    unreadable = sum(run("cat", f"{mount}/work/shot/f{number}")[0] != 0 for number in range(FILES))
    say("unreadable:", unreadable, "; named:", output.count("/shot/f"))
    return output.count("/shot/f") < unreadable


judge(case, len(EVERYONE), "--capacity", "128MiB")

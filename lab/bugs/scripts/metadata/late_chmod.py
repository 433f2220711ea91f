"""A former owner's chmod lands after root has taken the file away and locked it down. No fault is needed. Needs root.

A user on one node keeps writing her file and setting its mode to 666. Root, on another node, gives the file to root and
sets mode 600. Once both of root's calls have returned, nothing that she does may change the mode.
"""
import os, shutil, sys, tempfile, time
import common

USER, ROUNDS = 1000, 10


def keep_opening_up(path, size):
    """Runs as the user, until a call is refused."""
    os.setgroups([]), os.setgid(USER), os.setuid(USER)
    file, data = os.open(path, os.O_WRONLY), bytes(size)
    try:
        while True:
            os.pwrite(file, data, 0)
            os.fchmod(file, 0o666)
    finally:
        os._exit(0)


def one_round(cluster, name, size):
    by_root, by_user = (f"{cluster.mounts[index]}/{name}" for index in (0, 1))
    os.close(os.open(by_root, os.O_CREAT | os.O_WRONLY))
    os.chown(by_root, USER, USER)
    if (child := os.fork()) == 0:
        keep_opening_up(by_user, size)
    time.sleep(0.5)
    os.chown(by_root, 0, 0)
    os.chmod(by_root, 0o600)
    os.waitpid(child, 0)
    last = os.stat(by_root)
    os.unlink(by_root)
    return last.st_uid, last.st_mode & 0o7777


def main():
    home = tempfile.mkdtemp()
    os.chmod(home, 0o755)
    try:
        with common.Cluster(shutil.which("larkfs"), f"{home}/cluster", 3, "--capacity", "1GiB") as cluster:
            try:
                cluster.up()
            except AssertionError:
                print("the cluster did not start")
                return 2
            wrong = 0
            for size in (0, 16 << 20):
                ends = [one_round(cluster, f"f{size}-{number}", size) for number in range(ROUNDS)]
                count = sum(end != (0, 0o600) for end in ends)
                print(f"with {size} bytes written before each fchmod: {count} of {ROUNDS} files end as",
                      "root's with mode 666")
                wrong += count
            return 1 if wrong else 0
    finally:
        shutil.rmtree(home, ignore_errors=True)


sys.exit(main())

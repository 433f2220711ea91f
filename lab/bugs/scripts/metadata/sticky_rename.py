"""In a sticky directory, one user's rename replaces a file that another user has made and saved. No fault. Needs root.

One user keeps renaming files of her own to a name that is free. Another, on another node, makes that name with O_EXCL
and mode 600, and saves it. If that succeeded, the name must be his from then on.
"""
import os, shutil, sys, tempfile, time
import common

INTRUDER, VICTIM, ROUNDS = 1000, 1001, 10


def as_user(uid, action):
    if (child := os.fork()) == 0:
        status = 1
        try:
            os.setgroups([]), os.setgid(uid), os.setuid(uid)
            action()
            status = 0
        finally:
            os._exit(status)
    return child


def intrude(directory, stop):
    """The rename first saves what is buffered, and that comes after the check of the sticky bit."""
    data = bytes(32 << 20)
    while not os.path.exists(stop):
        file = os.open(f"{directory}/mine", os.O_CREAT | os.O_WRONLY | os.O_TRUNC, 0o666)
        os.write(file, data)
        try:
            os.rename(f"{directory}/mine", f"{directory}/scene")
            time.sleep(0.05)
            if not os.path.exists(stop):
                os.unlink(f"{directory}/scene")
        except PermissionError:
            pass
        os.close(file)


def save(directory, stop):
    while True:
        time.sleep(0.2)
        try:
            file = os.open(f"{directory}/scene", os.O_CREAT | os.O_EXCL | os.O_WRONLY, 0o600)
            break
        except FileExistsError:
            pass
    open(stop, "w").close()
    os.write(file, b"a day's work")
    os.fsync(file)
    os.close(file)


def one_round(cluster, home, name):
    here, first, second = (f"{mount}/{name}" for mount in cluster.mounts)
    stop = f"{home}/flags/{name}"
    os.mkdir(here)
    os.chmod(here, 0o1777)
    intruder = as_user(INTRUDER, lambda: intrude(first, stop))
    time.sleep(0.3)
    has_saved = os.waitpid(as_user(VICTIM, lambda: save(second, stop)), 0)[1] == 0
    open(stop, "a").close()
    os.waitpid(intruder, 0)
    owner = os.stat(f"{here}/scene").st_uid if os.path.exists(f"{here}/scene") else None
    shutil.rmtree(here)
    return owner if has_saved else "not saved"


def main():
    home = tempfile.mkdtemp()
    os.chmod(home, 0o755), os.mkdir(f"{home}/flags"), os.chmod(f"{home}/flags", 0o777)
    try:
        with common.Cluster(shutil.which("larkfs"), f"{home}/cluster", 3, "--capacity", "1GiB") as cluster:
            try:
                cluster.up()
            except AssertionError:
                print("the cluster did not start")
                return 2
            owners = [one_round(cluster, home, f"d{number}") for number in range(ROUNDS)]
            print(f"user {VICTIM} made and saved the file {ROUNDS} times. Its owners afterwards: {owners}")
            return 2 if "not saved" in owners else 0 if set(owners) == {VICTIM} else 1
    finally:
        shutil.rmtree(home, ignore_errors=True)


sys.exit(main())

"""A new version is written under a lock, and renamed into place before it is closed. Its node was paused in between."""
import fcntl, os, shutil, signal, sys, tempfile, time, traceback
from common import Cluster, say


def outcome(call, *arguments):
    try:
        call(*arguments)
        return "ok"
    except OSError as error:
        return error.strerror


def case(cluster):
    a, b = cluster.mounts[:2]
    old, new = b"o" * 100000, b"n" * 100000
    with open(f"{a}/scene", "wb") as file:
        file.write(old)
    draft = os.open(f"{a}/scene.new", os.O_WRONLY | os.O_CREAT)
    fcntl.flock(draft, fcntl.LOCK_EX)
    assert os.write(draft, new) == len(new)
    os.kill(cluster.processes[0].pid, signal.SIGSTOP)
    time.sleep(5)
    # A lock that nobody else takes is given back.
    if "contested" in sys.argv:
        with open(f"{b}/scene.new") as rival:
            fcntl.flock(rival, fcntl.LOCK_EX)
    os.kill(cluster.processes[0].pid, signal.SIGCONT)
    time.sleep(3)
    synced = outcome(os.fsync, os.open(f"{a}/scene.new", os.O_RDONLY))
    drafted = open(f"{b}/scene.new", "rb").read()
    say(f"fsync through a new descriptor: {synced}; scene.new has {len(drafted)} of {len(new)} bytes")
    renamed = outcome(os.rename, f"{a}/scene.new", f"{a}/scene")
    closed = outcome(os.close, draft)
    left = open(f"{b}/scene", "rb").read()
    name = {old: "the old version", new: "the new version"}.get(left, "neither version")
    say(f"rename: {renamed}; close: {closed}; scene has {len(left)} bytes, {name}")
    return left not in (old, new) or synced == "ok" and drafted != new


def main():
    """The case runs in a child, so that the cluster is taken down whatever becomes of it."""
    home = tempfile.mkdtemp()
    try:
        with Cluster(shutil.which("larkfs"), f"{home}/cluster", 5, "--capacity", "256MiB") as cluster:
            cluster.up()
            if (child := os.fork()) == 0:
                try:
                    os.setpgid(0, 0)
                    os._exit(int(case(cluster)))
                except BaseException:
                    traceback.print_exc()
                    os._exit(2)
            ended = cluster.wait(lambda: os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG | os.WNOWAIT), 150)
            os.killpg(child, signal.SIGKILL)
            return ended.si_status if ended and ended.si_code == os.CLD_EXITED else 2
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        shutil.rmtree(home, ignore_errors=True)


sys.exit(main())

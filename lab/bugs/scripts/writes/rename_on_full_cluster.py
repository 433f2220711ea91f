"""A shell script saves with `... > scene.new && mv scene.new scene` on a full cluster. Is either version left?"""
import os, shutil, signal, sys, tempfile, time, traceback
from common import Cluster, run, say


def fill(mount):
    """Until three tries in a row, some seconds apart, have found no room for 400 KB."""
    size, misses = 4 << 20, 0
    while misses < 3:
        try:
            with open(f"{mount}/filler{time.time_ns()}", "wb") as file:
                file.write(os.urandom(size))
            misses = 0
        except OSError:
            size, misses = 400000, misses + 1
            time.sleep(2)


def case(cluster):
    a, b, c = cluster.mounts[:3]
    old, new = b"o" * 500000, b"n" * 500000
    with open(f"{a}/scene", "wb") as file:
        file.write(old)
    fill(b)
    fill(a)
    say(f"the cluster is full: node 0 shows {os.statvfs(a).f_bavail * 4096} bytes free")
    export = f"import sys; sys.stdout.write('n' * {len(new)}); sys.stdout.flush()"
    status, output = run("sh", "-c", f'{sys.executable} -c "{export}" > {a}/scene.new && mv {a}/scene.new {a}/scene')
    left = open(f"{c}/scene", "rb").read()
    name = {old: "the old version", new: "the new version"}.get(left, "neither version")
    say(f"the script gave status {status} and output {output[-60:]!r}; scene has {len(left)} bytes, {name}")
    assert left != new, "the cluster was not full"
    return left != old


def main():
    """The case runs in a child, so that the cluster is taken down whatever becomes of it."""
    home = tempfile.mkdtemp()
    try:
        with Cluster(shutil.which("larkfs"), f"{home}/cluster", 5, "--capacity", "128MiB") as cluster:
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

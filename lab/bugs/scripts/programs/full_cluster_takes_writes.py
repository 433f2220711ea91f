"""The cluster has been full for seconds, and `df` says so. Do programs that are safe on a full local disk destroy saved files?"""
import os, shutil, signal, sys, tempfile, time, traceback
from pathlib import Path
from common import Cluster, run, say


def fill(mount):
    """Until three tries in a row, some seconds apart, have found no room for 200 KB."""
    size, misses = 4 << 20, 0
    while misses < 3:
        try:
            Path(f"{mount}/filler{time.time_ns()}").write_bytes(os.urandom(size))
            misses = 0
        except OSError:
            size, misses = 200000, misses + 1
            time.sleep(2)


def case(cluster):
    a, b, c = cluster.mounts[:3]
    os.chdir(a)
    lines = [b"%06d\n" % (number * 7919 % 100000) for number in range(100000)]
    for name in "frames", "list":
        Path(name).write_bytes(b"".join(lines))
    has_oiio = shutil.which("oiiotool") and run(*"oiiotool --pattern noise 400x400 3 -d half -o a.exr".split())[0] == 0
    fill(b)
    fill(a)
    say(f"the cluster is full: node 0 shows {os.statvfs(a).f_bavail * 4096} bytes free")
    size = lambda name: os.path.getsize(f"{c}/{name}") if os.path.exists(f"{c}/{name}") else 0
    is_bad = False
    # Each command, and the files of which one must still hold the data.
    cases = [("tar --remove-files -cf frames.tar frames", ["frames", "frames.tar"])]
    cases += [("oiiotool a.exr --mulc 0.5 -o a.exr", ["a.exr"])] if has_oiio else []
    # This one has a cause of its own, so it is judged only if asked for.
    cases += [("sort -o list list", ["list"])] if "--in-place" in sys.argv else []
    for command, names in cases:
        time.sleep(2)
        before, status = size(names[0]), run(*command.split())[0]
        say(f"`{command}`: status {status}; {before} bytes were saved; now", {name: size(name) for name in names})
        is_bad |= max(map(size, names)) < before // 2
    return is_bad


def main(*options):
    """The case runs in a child, so that the cluster is taken down whatever becomes of it."""
    home = tempfile.mkdtemp()
    try:
        with Cluster(shutil.which("larkfs"), f"{home}/cluster", 5, *options) as cluster:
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


sys.exit(main("--capacity", "128MiB"))

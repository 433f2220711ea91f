"""Programs on ONE machine share an LMDB database, and that machine's node is stopped for four seconds. No other machine touches the files.

A call may fail, and a program may be ended. But no commit that succeeded may be lost, and no program may wait for ever.
Needs Debian's python3-lmdb.
"""
import os, select, shutil, signal, subprocess, sys, tempfile, time, traceback
from common import Cluster, run, say

PYTHON = next((it for it in (sys.executable, "/usr/bin/python3") if run(it, "-c", "import lmdb")[0] == 0), None) or sys.exit(2)
WORKER = """
import lmdb, sys
for line in sys.stdin:
    try:
        exec(line)
        print("ok", flush=True)
    except Exception as error:
        print(repr(error)[-60:], flush=True)
"""


class Worker:
    def __init__(self, path):
        self.process = subprocess.Popen([PYTHON, "-c", WORKER], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self.open = f"db = lmdb.open({path!r}, map_size=1 << 24)"

    def do(self, line, limit=10):
        try:
            self.process.stdin.write(line.encode() + b"\n")
        except BrokenPipeError:
            return "ended"
        return self.answer(limit)

    def answer(self, limit):
        if not select.select([self.process.stdout], [], [], limit)[0]:
            return "waits"
        return self.process.stdout.readline().decode().strip() or "ended"

    def end(self):
        self.process.kill()
        self.process.wait()


def begin(key):
    return f"txn = db.begin(write=True); txn.put({key.encode()!r}, b'x')"


def pause(cluster):
    os.kill(cluster.processes[1].pid, signal.SIGSTOP)
    time.sleep(4)
    os.kill(cluster.processes[1].pid, signal.SIGCONT)
    time.sleep(2)


def case(cluster):
    path = f"{cluster.mounts[1]}/newcomer"
    first, second = Worker(path), Worker(path)
    assert first.do(first.open) == first.do(begin("first")) == "ok"
    pause(cluster)
    # On a local disk this waits for the first program's commit.
    answers = {"second": second.do(f"{second.open}; {begin('second')}; txn.commit()", 3), "first": first.do("txn.commit()")}
    if answers["second"] == "waits":
        answers["second"] = second.answer(20)
    first.end(), second.end()
    kept = run(PYTHON, "-c", f"import lmdb; [print(key.decode()) for key, _ in lmdb.open({path!r}).begin().cursor()]")[1].split()
    lost = [key for key, answer in answers.items() if answer == "ok" and key not in kept]
    say(f"a program starts after the pause: the commits gave {answers}; the database has {kept}; lost: {lost}")
    is_bad = bool(lost) or "waits" in answers.values()

    path = f"{cluster.mounts[1]}/waiter"
    first, second = Worker(path), Worker(path)
    assert first.do(first.open) == second.do(second.open) == first.do(begin("first")) == "ok"
    assert second.do(f"{begin('second')}; txn.commit()", 0.5) == "waits"
    pause(cluster)
    answers = {"first": first.do("txn.commit()")}
    first.end()
    answers["second"] = second.answer(20)
    second.end()
    say(f"a program awaits its turn during the pause: the commits gave {answers}, 20 s after the first program had gone")
    return is_bad or "waits" in answers.values()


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

"""Somebody without the key must not keep members from starting.

Five members run with `--join` naming the first machine only, as in the guide. The first is stopped. An ordinary user of that
machine binds its port, and sends 65 fixed bytes to whoever connects. Another member is then restarted. It remembers its
peers, and three of them are up. Needs root. Exits 1 if it does not mount.
"""
import os, shutil, signal, socket, subprocess, sys, tempfile, time
from common import Cluster, not_set_up, say


def squat(address):
    os.setgroups([]), os.setgid(60002), os.setuid(60002)
    server = socket.create_server(address)
    while True:
        with server.accept()[0] as caller:
            try:
                caller.settimeout(0.2), caller.recv(100), caller.sendall(b"larkfs" + bytes(59))
            except OSError:
                pass


def restart(index):
    """Starts a member that is stopped, with one seed. Returns whether it has mounted."""
    process = cluster.processes[index] = subprocess.Popen(
        ["larkfs", "node", "--data", cluster.disk(index) / "data", "--listen", f"{cluster.net}.{index + 1}:7400", "--key-file",
         cluster.home / "key", "--mount", cluster.mounts[index], "--name", f"node-{index}", "--join", f"{cluster.net}.1:7400",
         *cluster.options], stderr=open(cluster.home / "last.log", "w"), start_new_session=True)
    cluster.wait(lambda: cluster.is_mounted(index) or process.poll() is not None, 30)
    return cluster.is_mounted(index)


home = tempfile.mkdtemp()
try:
    with Cluster("larkfs", f"{home}/c", 5, "--capacity", "256MiB") as cluster:
        try:
            cluster.up()
        except AssertionError:
            sys.exit(not_set_up())
        cluster.stop(0), cluster.stop(4)
        if not restart(4):
            sys.exit(not_set_up())
        say("with its seed merely down, the member restarts")
        if not (squatter := os.fork()):
            try:
                squat((f"{cluster.net}.1", 7400))
            finally:
                os._exit(0)
        cluster.stop(4), time.sleep(0.5)
        has_mounted = restart(4)
        os.kill(squatter, signal.SIGKILL)
        last_line = (cluster.home / "last.log").read_text().splitlines()[-1:]
        say(f"with a stranger at the seed's port: mounted {has_mounted}, exit {cluster.processes[4].poll()}, log {last_line}")
finally:
    shutil.rmtree(home, ignore_errors=True)
sys.exit(0 if has_mounted else 1)

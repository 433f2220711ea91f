"""On a machine that is cut off, one program waits in `fsync` and another behind it. The second is killed, and then the first.

Its write had returned, and was not saved yet. Exits 1 if that is missing, and the file's next `fsync` does not say so.
"""
import os, signal, time
from common import judge, say
from kernel_cases import contents, in_child, libc, save


def case(cluster):
    def start(data, delay):
        def run():
            os.close(go)
            file = os.open(path, os.O_RDWR)
            os.write(file, data), os.write(opened, b"."), os.read(gate, 1), time.sleep(delay), libc.fsync(file)
        child = in_child(run)
        os.read(has_opened, 1)
        return child

    def others(number):
        [os.kill(cluster.processes[index].pid, number) for index in (1, 2)]

    def kill(child):
        os.kill(child, signal.SIGKILL)
        cluster.wait(lambda: os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG | os.WNOWAIT), 20)

    path, (gate, go), (has_opened, opened) = f"{cluster.mounts[0]}/f", os.pipe(), os.pipe()
    save(path, b"old")
    second, first = start(b"old", 1), start(b"new", 0)
    others(signal.SIGSTOP), time.sleep(4), os.close(go), time.sleep(4)
    kill(second), time.sleep(1), kill(first), time.sleep(1)
    # The others must find that it is away.
    cluster.processes[0].send_signal(signal.SIGSTOP), others(signal.SIGCONT), time.sleep(8)
    cluster.processes[0].send_signal(signal.SIGCONT)
    os.waitpid(second, 0), os.waitpid(first, 0)
    os.listdir(cluster.mounts[0]), time.sleep(5)
    file = os.open(path, os.O_RDONLY)
    is_told = libc.fsync(file) != 0
    os.close(file)
    found = contents(f"{cluster.mounts[1]}/f")
    say(f"the file holds {found}, and fsync has reported a loss: {is_told}")
    return found != b"new" and not is_told


judge(case, 3, "--capacity", "256MiB")

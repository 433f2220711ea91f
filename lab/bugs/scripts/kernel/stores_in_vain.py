"""A store that changes no byte gives its file new times. Exits 1 if the wait for those keeps a killed program from ending."""
from kernel_cases import *


def killed_during_a_lapse(cluster, a, b, c):
    """The program has closed its descriptor, and no other node answers."""
    def store():
        map = Map(file := os.open(a, os.O_RDWR), 1)
        os.close(file), map.store(0, b"a"), os.write(tell, b"."), time.sleep(100)
    save(b, b"a")
    hear, tell = os.pipe()
    child = in_child(store)
    os.read(hear, 1), [cluster.signal(node, signal.SIGSTOP) for node in (1, 2)], os.kill(child, signal.SIGKILL)
    has_ended = cluster.wait(lambda: os.waitpid(child, os.WNOHANG)[0], 15)
    [cluster.signal(node, signal.SIGCONT) for node in (1, 2)]
    return not has_ended, f"the killed program has {'ended' if has_ended else 'not ended'}"


main([killed_during_a_lapse])

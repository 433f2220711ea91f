"""A program that the guard has stopped for its many dirty pages must come to no harm. Exits 1 if it hangs, dies or loses a signal."""
from kernel_cases import *

COUNT = 3000


def is_held(process):
    return "tracing stop" in open(f"/proc/{process}/status").read()


def held_through(cluster, a, b, meanwhile):
    """The program keeps starting threads and processes. It counts the signals that it gets, and ends at a SIGTERM."""
    def program():
        signals, is_over = [], []
        signal.signal(signal.SIGUSR1, lambda *_: signals.append(1)), signal.signal(signal.SIGTERM, lambda *_: is_over.append(1))
        map = Map(os.open(a, os.O_RDWR), COUNT * PAGE)
        map.load(0, 1), time.sleep(0.5), map.store(0, b"s" * COUNT * PAGE), os.write(tell, b".")
        while not is_over:
            in_background(lambda: os.waitpid(os.posix_spawn("/bin/true", ["true"], {}), 0)).join()
        map.sync(), os._exit(10 + len(signals))
    save(b, b"o" * COUNT * PAGE)
    hear, tell = os.pipe()
    child = in_child(program)
    os.read(hear, 1), cluster.signal(0, signal.SIGSTOP)
    if not cluster.wait(lambda: is_held(child), 10):
        raise TimeoutError("the program was not stopped")
    os.kill(child, signal.SIGUSR1), meanwhile(child), time.sleep(1), cluster.signal(0, signal.SIGCONT), os.kill(child, signal.SIGTERM)
    waiter = in_background(lambda: os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
    waiter.join(60)
    return waiter.result and waiter.result[0], contents(b, 0, COUNT * PAGE).count(b"s")


def forks_and_signals(cluster, a, b, c):
    status, stored = held_through(cluster, a, b, lambda _: None)
    return (status, stored) != (11, COUNT * PAGE), f"its status was {status}, and {stored} bytes were saved"


def guard_is_killed(cluster, a, b, c):
    def kill_guard(child):
        os.kill(int(open(f"/proc/{child}/status").read().split("TracerPid:")[1].split()[0]), signal.SIGKILL)
    status, stored = held_through(cluster, a, b, kill_guard)
    return (status, stored) != (11, COUNT * PAGE), f"its status was {status}, and {stored} bytes were saved"


main([forks_and_signals, guard_is_killed])

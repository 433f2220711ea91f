"""Two machines store to one file at once, and save that by `munmap`. A third has the file mapped, and looks as soon as each has returned.

The third's node is slow: it gets no core for 0.4 s, which is far less than its lease. Exits 1 if old bytes are seen there.
"""
from programs import *

ROUNDS, SLOW_SECONDS = 10, 0.4


def two_at_once(cluster, a, b, c):
    def is_seen(paths, value):
        def store(number):
            pages = Map(descriptor := os.open(paths[number], os.O_RDWR), 2 * PAGE)
            os.close(descriptor), pages.store(number * PAGE, value), ready.wait(30), pages.unmap()
            return watched.load(number * PAGE, len(value)) == value

        def slow_down():
            cluster.signal(2, signal.SIGSTOP), waking.start()
        waking, ready = threading.Timer(SLOW_SECONDS, cluster.signal, (2, signal.SIGCONT)), threading.Barrier(len(paths), slow_down)
        watched.load(0, 2 * PAGE)
        seen = common.each(store, range(len(paths)))
        waking.join(), time.sleep(0.5)
        assert watched.load(0, len(value)) == value, "the store never came"
        return all(seen)
    save(a, bytes(2 * PAGE))
    watched = Map(os.open(c, os.O_RDONLY), 2 * PAGE, mmap.PROT_READ)
    assert is_seen([a], b"alone"), "even one machine's store was seen late"
    for number in range(ROUNDS):
        if not is_seen([a, b], b"%8d" % number):
            return True, f"the mapping had old bytes after a munmap, in round {number}"
    return False, f"the mapping was right in {ROUNDS} rounds"


main([two_at_once])

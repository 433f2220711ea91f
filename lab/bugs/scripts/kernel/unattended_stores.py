"""Stores of programs that have closed their descriptor, or been killed, or that share a mapping with no relative.

Exits 1 if stores are missing after an exit, an unlock or a parent's death, if a killed program's stores undo a later save,
or if exits hang.
"""
from kernel_cases import *

import json, random, socket


def only_mapped(path, size, offset=0):
    fd = os.open(path, os.O_RDWR)
    map = Map(fd, size, offset=offset)
    os.close(fd)
    return map


def together(*works):
    """Each is a generator, run in a process of its own. They begin their second steps at once. Returns the processes."""
    (ready, tell), (go, let_go) = os.pipe(), os.pipe()
    children = [in_child(lambda: [(os.write(tell, b"."), os.read(go, 1)) for _ in work]) for work in works]
    [os.read(ready, 1) for _ in works]
    os.write(let_go, b"." * len(works))
    return children


def exits_side_by_side(_, a, b, c):
    """Two machines fill the halves of one array, and exit at once. A third reads each half as soon as its program has ended."""
    def fill(path, half):
        only_mapped(path, size, half * size).store(0, data)
        yield

    def missing(child, half):
        os.waitpid(child, 0)
        return sum(contents(c, half * size + at, 8) != data[at:at + 8] for at in range(size - PAGE, 0, -size // 8))
    size, counts = 32 * MIB, []
    data = struct.pack("Q", 7) * (size // 8)
    for _ in range(3):
        save(c, b"\0", 2 * size, os.O_TRUNC)
        children = together(fill(a, 0), fill(b, 1))
        lookers = [in_background(lambda it=it, half=half: missing(it, half)) for half, it in enumerate(children)]
        counts += [it.join() or it.result[0] for it in lookers]
        time.sleep(2)
    return any(counts), f"after each exit, so many of 8 places were still zero: {counts}"


def saves_side_by_side(_, a, b, c, pages=2048, end=Map.sync):
    """Two machines store to the same pages, and save them at once. Each save must be in the other's mapping as it returns."""
    def work(here, number):
        map = only_mapped(paths[here], pages * PAGE)
        [map.store(at + here, bytes([number])) for at in range(0, pages * PAGE, PAGE)], ready.wait(30), end(map)
        return watched[1 - here].load(last + here, 1)[0] != number
    paths, ready, last = (a, b), threading.Barrier(2), (pages - 1) * PAGE
    save(c, bytes(pages * PAGE))
    watched, old = [Map(os.open(path, os.O_RDONLY), pages * PAGE, mmap.PROT_READ) for path in paths], 0
    for number in range(1, 11):
        old += sum(common.each(lambda here: work(here, number), range(2)))
    return old, f"{old} of 20 saves were missing from the other machine's mapping"


def unmappings_side_by_side(cluster, a, b, c):
    return saves_side_by_side(cluster, a, b, c, 4, Map.unmap)


def exits_just_after_a_drop(cluster, a, b, c):
    """Another machine's save takes a program's dirty pages. The program then exits, and its node is killed at once."""
    def fill():
        only_mapped(a, size).store(0, b"s" * size)
        yield
        os.read(hear, 1)
    size, (hear, tell) = 16 * MIB, os.pipe()
    save(b, b"\0", size)
    child, = together(fill())
    save(b, b"x", size + PAGE), os.write(tell, b"."), os.waitpid(child, 0), cluster.signal(0, signal.SIGKILL)
    missing = size - contents(c, 0, size).count(b"s")
    return missing, f"{missing} bytes of the stores of a program that had exited were lost"


def exits_as_its_lease_lapses(cluster, a, b, c, others=(1, 2)):
    """A program exits while its node is dropping the file's pages, and other nodes answer nothing for a while."""
    def fill():
        only_mapped(a, size).store(0, b"s" * size)
        yield
        os.read(hear, 1)
    size, (hear, tell) = 4 * MIB, os.pipe()
    save(b, b"\0", size)
    child, = together(fill())
    saver = in_background(lambda: save(b, b"x", size + PAGE))
    time.sleep(0.03), [cluster.signal(node, signal.SIGSTOP) for node in others], os.write(tell, b".")
    has_ended = cluster.wait(lambda: os.waitpid(child, os.WNOHANG)[0], 15)
    has_ended and cluster.signal(0, signal.SIGKILL), [cluster.signal(node, signal.SIGCONT) for node in others]
    has_ended or os.waitpid(child, 0), saver.join()
    missing = size - contents(c, 0, size).count(b"s")
    return missing, f"{missing} bytes of the stores of a program that had exited were lost"


def exits_while_saves_stand_still(cluster, a, b, c):
    """Its node keeps its lease, and the file's manager may be the one that is stopped."""
    return exits_as_its_lease_lapses(cluster, a, b, c, others=(1,))


def exits_as_its_manager_changes(cluster, *paths):
    """The manager stops just before a drop takes the program's pages. The next one commits nothing until they have gone."""
    def fill():
        only_mapped(paths[here], size).store(0, b"s" * size)
        yield
        os.read(hear, 1)
    size, (hear, tell) = MIB, os.pipe()
    save(paths[0], b"\0", size)
    manager = int(json.loads(common.run("larkfs", "where", "--json", paths[0])[1])["manager"].split()[0].split("-")[1])
    here, there = {0, 1, 2} - {manager}
    child, = together(fill())
    guards = common.children_of(cluster.processes[here].pid)
    [os.kill(guard, signal.SIGSTOP) for guard in guards]
    saver = in_background(lambda: save(paths[there], b"x", size + PAGE))
    time.sleep(0.2), cluster.signal(manager, signal.SIGSTOP), [os.kill(guard, signal.SIGCONT) for guard in guards]
    os.write(tell, b"."), os.waitpid(child, 0), cluster.signal(here, signal.SIGKILL), cluster.signal(manager, signal.SIGCONT)
    saver.join()
    missing = size - contents(paths[there], 0, size).count(b"s")
    return missing, f"{missing} bytes of the stores of a program that had exited were lost"


def exits_after_storing_through_a_drop(cluster, a, b, c):
    """Whenever a drop has taken a program's pages, it stores to further ones. After the third time it exits, and its node is killed at once."""
    def fill():
        map, has_page = only_mapped(a, size), ctypes.c_ubyte()
        for end in range(step, size + 1, step):
            map.store(end - step, b"s" * step)
            if end == step:
                yield
            limit, last = time.time() + 1, ctypes.c_void_p(map.at + end - PAGE)
            while time.time() < limit and libc.mincore(last, PAGE, ctypes.byref(has_page)) == 0 and has_page.value & 1:
                time.sleep(0.0005)
    size, step = 3 * MIB, MIB
    save(b, b"\0", size)
    child, = together(fill())
    saver = in_background(lambda: save(b, b"x", size + PAGE))
    os.waitpid(child, 0), cluster.signal(0, signal.SIGKILL), saver.join()
    missing = size - contents(c, 0, size).count(b"s")
    return missing, f"{missing} bytes of the stores of a program that had exited were lost"


def saves_beside_endless_stores(cluster, a, b, c):
    """Programs on two machines never stop storing to a file. A third machine's saves to it must still end."""
    def store(path, first):
        map = only_mapped(path, size)
        while True:
            map.store(random.randrange(size // 8) * 8 + first, os.urandom(2))
    size, times = 32 * MIB, []
    save(b, b"\0", size)
    for _ in range(5):
        children = [in_child(lambda: store(path, first)) for path, first in ((a, 0), (c, 2))]
        time.sleep(1)
        began = time.time()
        save(b, b"x", 7), times.append(round(time.time() - began, 1))
        [(os.kill(child, signal.SIGKILL), os.waitpid(child, 0)) for child in children]
    # A drop that never ends is cut short only with its node's lease, after half a minute.
    return max(times) > 28, f"the saves took {times} s"


def crossed_files(_, a, b, c):
    """Each machine unmaps a file with many separate dirty pages, and has one dirty page of the other's file."""
    def work(path, own, other):
        many, one = only_mapped(path + own, size), only_mapped(path + other, size)
        [many.store(at, b"s") for at in range(0, size, 2 * PAGE)], one.store(PAGE, b"t")
        yield
        many.unmap()
    size, names = 2000 * PAGE, ("x", "y")
    [save(c + name, b"\0", size) for name in names]
    children = together(work(a, *names), work(b, *reversed(names)))
    began = time.time()
    [os.waitpid(child, 0) for child in children]
    # If the machines wait for each other, only the end of a lease parts them. Otherwise this takes a tenth of a second.
    return (took := time.time() - began) > 20, f"the programs took {took:.1f} s to end"


def killed_during_a_pause(cluster, a, b, c, keeps_descriptor=True, size=4 * PAGE, step=PAGE):
    def store():
        map = Map(os.open(a, os.O_RDWR), size) if keeps_descriptor else only_mapped(a, size)
        map.load(0, 1), time.sleep(0.5), [map.store(at, b"k") for at in range(0, size, step)]
        yield
        time.sleep(100)
    save(b, b"o" * size)
    child, = together(store())
    cluster.signal(0, signal.SIGSTOP), save(b, b"N" * size), os.kill(child, signal.SIGKILL), time.sleep(2)
    cluster.signal(0, signal.SIGCONT), os.waitpid(child, 0), time.sleep(4)
    undone = contents(c, 0, size).count(b"k")
    return undone, f"{undone} bytes of the later save were undone by the killed program's stores"


def killed_with_only_a_mapping(cluster, a, b, c):
    return killed_during_a_pause(cluster, a, b, c, keeps_descriptor=False)


def killed_with_many_pages(cluster, a, b, c):
    return killed_during_a_pause(cluster, a, b, c, keeps_descriptor=False, size=48 * MIB, step=2 * PAGE)


def killed_with_many_pages_and_its_descriptor(cluster, a, b, c):
    return killed_during_a_pause(cluster, a, b, c, size=48 * MIB, step=2 * PAGE)


def killed_with_many_files(cluster, a, b, c):
    """Some of these files' pages reach the node only after it has a new lease."""
    def store(name):
        map = Map(os.open(a + name, os.O_RDWR), size)
        [map.store(at, b"k") for at in range(0, size, 2 * PAGE)]
        yield
        time.sleep(100)
    size, names = 2 * MIB, list(map(str, range(30)))
    [save(b + name, b"\0", size) for name in names]
    children = together(*map(store, names))
    cluster.signal(0, signal.SIGSTOP), [os.kill(child, signal.SIGKILL) for child in children]
    [save(b + name, b"N" * size) for name in names], time.sleep(2)
    cluster.signal(0, signal.SIGCONT), [os.waitpid(child, 0) for child in children], time.sleep(4)
    undone = sum(b"k" in contents(c + name, 0, size) for name in names)
    return undone, f"the killed programs' stores undid {undone} of {len(names)} later saves"


def killed_worker(cluster, a, b, c):
    """The file was opened by a parent that lives on, and has closed it."""
    def store():
        map = Map(fd, 4 * PAGE)
        os.close(fd), os.read(hear, 1), map.store(0, b"k" * 4 * PAGE)
        yield
        time.sleep(100)
    save(b, b"o" * 4 * PAGE)
    fd, (hear, tell) = os.open(a, os.O_RDWR), os.pipe()
    threading.Timer(1, lambda: (os.close(fd), os.write(tell, b"."))).start()
    child, = together(store())
    cluster.signal(0, signal.SIGSTOP), save(b, b"N" * 4 * PAGE), os.kill(child, signal.SIGKILL), time.sleep(2)
    cluster.signal(0, signal.SIGCONT), os.waitpid(child, 0), time.sleep(4)
    undone = contents(c, 0, 4 * PAGE).count(b"k")
    return undone, f"{undone} bytes of the later save were undone by the killed program's stores"


def killed_beside_a_live_mapper(cluster, a, b, c):
    """Another program on that machine has the file mapped for writing too, and stores nothing."""
    def program(stores):
        map = Map(os.open(a, os.O_RDWR), 4 * PAGE)
        os.read(hear, 1) if stores else (map.load(0, 1), os.write(tell, b"."))
        stores and map.store(0, b"k" * 4 * PAGE)
        yield
        time.sleep(100)

    def bystander():
        time.sleep(1)
        yield from program(False)
    save(b, b"o" * 4 * PAGE)
    hear, tell = os.pipe()
    killed, live = together(program(True), bystander())
    cluster.signal(0, signal.SIGSTOP), save(b, b"N" * 4 * PAGE), os.kill(killed, signal.SIGKILL), time.sleep(2)
    cluster.signal(0, signal.SIGCONT), os.waitpid(killed, 0), time.sleep(4)
    undone = contents(c, 0, 4 * PAGE).count(b"k")
    os.kill(live, signal.SIGKILL), os.waitpid(live, 0)
    return undone, f"{undone} bytes of the later save were undone by the killed program's stores"


def live_stores_beside_one_that_goes(cluster, a, b, c, end, change=None, may_fail=True):
    """A live program stores, and its node is paused. Another writer there then ends, and a second machine stores all over the rest of their pages.

    Unless its `close` may fail and does, the live program's store must be saved. A `change` replaces the second machine's stores.
    """
    def live():
        map = Map(fd := os.open(a, os.O_RDWR), 4 * PAGE)
        map.store(0, b"s"), os.write(tell, b"."), os.read(close, 1)
        try:
            os.close(fd)
        except OSError:
            os._exit(1)

    def other():
        Map(os.open(a, os.O_RDWR), 4 * PAGE).store(PAGE, b"k"), os.write(tell, b"."), os.read(leave, 1)

    def elsewhere():
        map = Map(os.open(b, os.O_RDWR), 2 * PAGE)
        [map.store(at, b"N") for at in range(100, 2 * PAGE, 2) if at != PAGE], map.sync()
    save(b, b"o" * 4 * PAGE)
    (hear, tell), (close, let_close), (leave, let_leave) = os.pipe(), os.pipe(), os.pipe()
    goes, stays = [(in_child(it), os.read(hear, 1))[0] for it in (other, live)]
    cluster.signal(0, signal.SIGSTOP), time.sleep(4), os.waitpid(in_child(change or elsewhere), 0)
    os.kill(goes, end) if end else os.write(let_leave, b".")
    time.sleep(1), cluster.signal(0, signal.SIGCONT), os.waitpid(goes, 0), time.sleep(3), os.write(let_close, b".")
    is_told, byte = os.waitpid(stays, 0)[1] != 0, contents(c, 0, 1)
    return byte != b"s" and not (may_fail and is_told), f"the byte is {byte}, and the `close` has {'failed' if is_told else 'succeeded'}"


def live_stores_beside_a_write(cluster, a, b, c):
    return live_stores_beside_one_that_goes(cluster, a, b, c, None, lambda: save(b, b"N", 100), may_fail=False)


def live_stores_beside_other_stores(cluster, a, b, c):
    return live_stores_beside_one_that_goes(cluster, a, b, c, None, may_fail=False)


def live_stores_beside_a_killed_program(cluster, a, b, c):
    return live_stores_beside_one_that_goes(cluster, a, b, c, signal.SIGKILL)


def live_stores_beside_one_that_exits(cluster, a, b, c):
    return live_stores_beside_one_that_goes(cluster, a, b, c, None)


def worker_outlives_its_killed_parent(cluster, a, b, c):
    """The parent has mapped the file, and is killed during a pause. Only its child stores: once before, and once long after."""
    def work(map):
        map.load(0, 1), time.sleep(0.5), map.store(0, b"w"), os.write(tell, b".")
        os.read(go, 1), map.store(PAGE, b"w")
        try:
            map.sync()
        except OSError as error:
            return error.strerror + " failed"
        return "msync succeeded"

    def parent():
        map = Map(os.open(a, os.O_RDWR), 2 * PAGE)
        in_child(lambda: os.write(tell, work(map).encode())), time.sleep(100)
    save(b, b"o" * 2 * PAGE)
    (hear, tell), (go, let_go) = os.pipe(), os.pipe()
    killed = in_child(parent)
    os.close(tell), os.read(hear, 1)
    cluster.signal(0, signal.SIGSTOP), time.sleep(3), os.kill(killed, signal.SIGKILL), time.sleep(1)
    cluster.signal(0, signal.SIGCONT), os.waitpid(killed, 0), time.sleep(3), os.write(let_go, b".")
    outcome = os.read(hear, 100).decode()
    saved = contents(c, 0, 2 * PAGE).count(b"w")
    return saved < 2, f"{saved} of the live worker's 2 stores were saved, and its {outcome}"


def exits_during_a_pause(cluster, a, b, c, size=4 * PAGE):
    """Unlike a killed program, one that exits of its own accord must have its stores saved."""
    def store():
        map = only_mapped(a, size)
        map.load(0, 1), time.sleep(0.5), [map.store(at, b"s") for at in range(0, size, 2 * PAGE)]
        yield
        time.sleep(1)
    save(b, b"o" * size)
    child, = together(store())
    cluster.signal(0, signal.SIGSTOP), time.sleep(5), cluster.signal(0, signal.SIGCONT), os.waitpid(child, 0)
    is_saved = cluster.wait(lambda: contents(c, 0, size).count(b"s") == size // (2 * PAGE), 60)
    return not is_saved, f"its stores were {'saved' if is_saved else 'lost'}"


def exits_with_many_pages(cluster, a, b, c):
    return exits_during_a_pause(cluster, a, b, c, 48 * MIB)


def many_exit_during_a_pause(cluster, a, b, c):
    """Twelve programs have each filled a file. None may end before their node is back."""
    def fill(name):
        only_mapped(a + name, MIB).store(0, b"s" * MIB)
        yield
        os.read(hear, 1)
    names, (hear, tell) = list(map(str, range(12))), os.pipe()
    [save(b + name, b"\0", MIB) for name in names]
    children = together(*map(fill, names))
    cluster.signal(0, signal.SIGSTOP), os.write(tell, b"." * len(names)), time.sleep(4)
    ended = [child for child in children if os.waitpid(child, os.WNOHANG)[0]]
    cluster.signal(0, signal.SIGCONT), [os.waitpid(child, 0) for child in children if child not in ended]
    return len(ended), f"{len(ended)} of {len(names)} programs ended with their stores unsaved"


def many_look_during_a_pause(cluster, a, b, c, count=100, has_exited=False):
    """So many files each have a MiB of stores, and another machine saves in them all. No mapping may then show the old byte.

    A program may end only if Linux has had its stores saved before the pause, as it does when many pages are dirty.
    """
    def fill(name):
        only_mapped(a + name, MIB).store(0, b"s" * MIB)
        yield
        os.read(hear_end, 1)

    def look(name):
        map = Map(os.open(a + name, os.O_RDONLY), MIB, mmap.PROT_READ)
        map.load(0, MIB)
        yield
        os.read(hear_look, 1), os.write(report, map.load(place(name), 1))

    def place(name):
        return int(name) * 17 * PAGE % MIB
    names, (hear_end, end), (hear_look, tell) = list(map(str, range(count))), os.pipe(), os.pipe()
    seen, report = os.pipe()
    [save(b + name, b"\0", MIB) for name in names]
    children = together(*map(look, names)) + together(*map(fill, names))
    cluster.signal(0, signal.SIGSTOP), os.write(end, b"." * count * has_exited)
    common.each(lambda name: save(b + name, b"n", place(name)), names)
    os.write(tell, b"." * count), os.write(end, b"." * count), time.sleep(2)
    ended = [child for child in children if os.waitpid(child, os.WNOHANG)[0]]
    old = os.write(report, b".") and os.read(seen, count + 1).count(b"s")
    unsaved = [child for name, child in zip(names, children[count:]) if b"\0" in contents(c + name, 0, MIB)]
    cluster.signal(0, signal.SIGCONT), [os.waitpid(child, 0) for child in children if child not in ended]
    early = len(set(ended) & set(unsaved))
    return old or early, f"{old} of {count} mappings showed old bytes, and {early} of {len(unsaved)} programs with unsaved stores ended"


def many_look_after_exits(cluster, a, b, c):
    return many_look_during_a_pause(cluster, a, b, c, 16, True)


def a_hundred_look_after_exits(cluster, a, b, c):
    return many_look_during_a_pause(cluster, a, b, c, 100, True)


def passed_descriptor(_, a, b, c):
    """The holder of a lock stores through a descriptor that a stranger has opened and sent to it."""
    def give():
        socket.send_fds(one, [b"."], [os.open(a, os.O_RDWR)]), one.recv(1)

    def take():
        map, lock = Map(socket.recv_fds(other, 1, 1)[1][0], PAGE), os.open(a + ".lock", os.O_RDWR | os.O_CREAT)
        fcntl.lockf(lock, fcntl.LOCK_EX), map.store(0, b"new"), fcntl.lockf(lock, fcntl.LOCK_UN)
        os.write(tell, contents(b, 0, 3)), other.send(b".")
    save(b, b"old")
    (one, other), (hear, tell) = socket.socketpair(), os.pipe()
    [os.waitpid(child, 0) for child in [in_child(give), in_child(take)]]
    found = os.read(hear, 3)
    return found != b"new", f"after the unlock, another machine read {found}"


def counter_of_short_jobs(_, a, b, c):
    """Each job locks one file, counts in a mapping of another, and exits."""
    def job(path):
        fcntl.lockf(os.open(path + ".lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
        map = only_mapped(path, PAGE)
        map.store(0, struct.pack("Q", struct.unpack("Q", map.load(0, 8))[0] + 1))

    def jobs(path):
        [os.waitpid(in_child(lambda: job(path)), 0) for _ in range(50)]

    def disturb():
        while True:
            save(c, b"x", 2000)
    save(c, bytes(PAGE))
    disturber = in_child(disturb)
    [os.waitpid(child, 0) for child in [in_child(lambda: jobs(path)) for path in (a, b)]]
    os.kill(disturber, signal.SIGKILL), os.waitpid(disturber, 0), time.sleep(2)
    count, = struct.unpack("Q", contents(c, 0, 8))
    return count != 100, f"100 jobs counted to {count}"


main([exits_side_by_side, saves_side_by_side, unmappings_side_by_side, exits_just_after_a_drop, exits_as_its_manager_changes, exits_after_storing_through_a_drop,
      saves_beside_endless_stores, exits_as_its_lease_lapses, exits_while_saves_stand_still, crossed_files, killed_during_a_pause, killed_with_only_a_mapping, killed_with_many_pages,
      killed_with_many_pages_and_its_descriptor, killed_with_many_files, killed_worker, exits_during_a_pause,
      exits_with_many_pages, many_exit_during_a_pause, many_look_during_a_pause, many_look_after_exits,
      a_hundred_look_after_exits, killed_beside_a_live_mapper, worker_outlives_its_killed_parent, passed_descriptor,
      live_stores_beside_a_killed_program, live_stores_beside_one_that_exits, live_stores_beside_a_write, live_stores_beside_other_stores,
      counter_of_short_jobs])

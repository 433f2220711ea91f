"""Programs see no old page although their node's guard could not act: the machine slept, or the guard was stopped or killed.

A program that waits, gets an error or is ended has had an honest answer. Exits 1 on old bytes, or if a program is never let go.
"""
from programs import *

import socket, subprocess


def lookers(a, b):
    """They look at a mapped page, copy a page, and copy from the file's end."""
    def mapped():
        map = Map(fd := os.open(a, os.O_RDONLY), PAGE, mmap.PROT_READ)
        map.load(0, 1), os.close(fd)
        return map

    def opened():
        by_sendfile(fd := os.open(a, os.O_RDONLY))
        return fd

    def copy_end(fd):
        out, into = os.pipe()
        return os.read(out, count) if (count := os.sendfile(into, fd, PAGE, 3)) else b""
    save(b, b"o" * PAGE)
    return [Program(mapped, lambda map: map.load(2000, 3)), Program(opened, by_sendfile), Program(opened, copy_end)]


def change(b):
    save(b, b"new", 2000), save(b, b"new", PAGE)


def verdict(programs, may_fail=False):
    found = [it.answer() for it in programs]
    return set(found) - {repr(b"new"), *[""] * may_fail}, f"the looks gave {found}"


def sleep(cluster, a, b, meanwhile=lambda: None, order=1):
    """The programs are the first to run again, which is the worst that can happen when a machine wakes."""
    programs = lookers(a, b)
    common.run("larkfs", "before-sleep", cluster.mounts[0])
    frozen = [cluster.processes[0].pid, *guards(cluster)]
    [os.kill(it, signal.SIGSTOP) for it in frozen], change(b), meanwhile(), [it.go() for it in programs]
    for process in frozen[::order]:
        time.sleep(0.2), os.kill(process, signal.SIGCONT)
    common.run("larkfs", "after-sleep", cluster.mounts[0])
    return programs


def machine_sleeps(cluster, a, b, c):
    """The node has a new lease before its guard runs."""
    return verdict(sleep(cluster, a, b))


def machine_wakes_without_a_network(cluster, a, b, c):
    others = [cluster.processes[it].pid for it in (1, 2)]
    programs = sleep(cluster, a, b, lambda: [os.kill(it, signal.SIGSTOP) for it in others], order=-1)
    is_let_go = cluster.wait(lambda: state(programs[0].pid, "TracerPid") == "0", 10)
    [os.kill(it, signal.SIGCONT) for it in others]
    shows, seen = verdict(programs)
    return shows or not is_let_go, f"{seen}; the hold ended without a network: {is_let_go}"


def machine_fails_to_sleep(cluster, a, b, c):
    programs = lookers(a, b)
    statuses = [common.run("larkfs", command, cluster.mounts[0])[0] for command in ("before-sleep", "after-sleep")]
    change(b), [it.go() for it in programs]
    shows, seen = verdict(programs)
    return shows or statuses != [0, 0], f"{seen}; the commands gave {statuses}"


def guard_is_stopped_while_it_holds_programs(cluster, a, b, c):
    """They are let go when the node replaces it. So the node must not be among them."""
    programs = lookers(a, b)
    common.run("larkfs", "before-sleep", cluster.mounts[0])
    [os.kill(it, signal.SIGSTOP) for it in guards(cluster)], change(b), [it.go() for it in programs]
    time.sleep(1), common.run("larkfs", "after-sleep", cluster.mounts[0])
    return verdict(programs)


def guard_is_lost_on_a_node_that_is_cut_off(cluster, a, b, c):
    """The node then has no order for it. Its successor must still learn that the lease lapses, so that every look waits."""
    seen = []
    for fault in signal.SIGSTOP, signal.SIGKILL:
        programs, others = lookers(f"{a}{fault}", f"{b}{fault}"), [cluster.processes[it].pid for it in (1, 2)]
        [os.kill(it, signal.SIGSTOP) for it in others], time.sleep(0.2), [os.kill(it, fault) for it in guards(cluster)]
        time.sleep(6), [it.go() for it in programs]
        seen += [it.answer(1) for it in programs]
        [os.kill(it, signal.SIGCONT) for it in others], cluster.wait(cluster.is_ok)
    return any(seen), f"after the lease had lapsed, the looks gave {seen}"


def killed_with_its_guard(cluster, a, b, is_reserve_killed):
    """This script stands in for systemd: it starts a reserve for the node's connection, and another if that is killed."""
    listener, path = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET), f"{cluster.home}/reserve{is_reserve_killed}"
    listener.bind(path), listener.listen(), listener.settimeout(10)
    cluster.stop(0), cluster.start(0, env={"LARKFS_RESERVE_GUARD": path})
    cluster.wait(lambda: cluster.is_mounted(0) and cluster.is_ok())
    programs, reserves = lookers(a, b), []
    if select.select([listener], [], [], 10)[0]:
        connection = listener.accept()[0]
        start = lambda: subprocess.Popen("LISTEN_FDS=1 exec larkfs reserve-guard 3<&0", shell=True, stdin=connection)
        reserves.append(start())
    [os.kill(it, signal.SIGKILL) for it in [*guards(cluster), cluster.processes[0].pid, *[it.pid for it in reserves if is_reserve_killed]]]
    if reserves:
        reserves[0].wait(30) and start().wait(30), connection.close()
    change(b), [it.go() for it in programs]
    # The looks wait for the next node, and must then be right.
    time.sleep(1), cluster.start(0)
    return verdict(programs)


def both_are_killed(cluster, a, b, c):
    return killed_with_its_guard(cluster, a, b, False)


def keeper(cluster):
    return int((cluster.disk(0) / "data/keeper").read_text().split()[0])


def keeper_is_killed_under_systemd(cluster, a, b, fault, wait=0, store=None):
    """This script stands in for systemd: it starts a keeper for the node's connection, and another when that is killed."""
    listener, path = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET), f"{cluster.home}/keeper{time.monotonic_ns()}"
    listener.bind(path), listener.listen(), listener.settimeout(10)
    cluster.stop(0), cluster.start(0, env={"LARKFS_KEEPER_SOCKET": path})
    cluster.wait(lambda: cluster.is_mounted(0) and cluster.is_ok())
    os.kill(keeper(cluster), signal.SIGKILL)
    connection = listener.accept()[0]
    start = lambda: subprocess.Popen("LISTEN_PID=$$ LISTEN_FDS=1 exec larkfs keeper 3<&0 </dev/null", shell=True, stdin=connection)
    first = start()
    assert cluster.wait(lambda: keeper(cluster) == first.pid and cluster.is_ok())
    programs = lookers(f"{a}{fault}", f"{b}{fault}")
    storers = [Program(lambda: store(f"{a}{fault}"), id)] if store else []
    cluster.signal(0, fault), time.sleep(wait), first.kill(), first.wait(), start()
    change(f"{b}{fault}"), [it.go() for it in programs], time.sleep(1)
    cluster.start(0) if fault == signal.SIGKILL else cluster.signal(0, signal.SIGCONT)
    # A store has been overtaken, so its file may fail.
    outcome = verdict(programs, may_fail=bool(store))
    [it.go() for it in storers]
    return outcome


def and_the_reserve_too(cluster, a, b, c):
    return keeper_is_killed_under_systemd(cluster, a, b, signal.SIGKILL)


def frozen_with_its_guard(cluster, a, b, order):
    """The looks must also wait through the thaw, and the programs must then be let go."""
    programs, idle = lookers(a, b), Program(lambda: os.open(a, os.O_RDONLY), id)
    frozen = [cluster.processes[0].pid, *guards(cluster)]
    [os.kill(it, signal.SIGSTOP) for it in frozen], change(b), [it.go() for it in programs]
    for process in frozen[::order]:
        time.sleep(0.3), os.kill(process, signal.SIGCONT)
    shows, seen = verdict(programs)
    is_let_go = cluster.wait(lambda: state(idle.pid, "TracerPid") == "0", 30)
    idle.go()
    return shows or not is_let_go, f"{seen}; the hold ended: {is_let_go}"


def both_are_frozen(cluster, a, b, c):
    """Twice, and each of the two is once the first to run again."""
    outcomes = [frozen_with_its_guard(cluster, f"{a}{order}", f"{b}{order}", order) for order in (1, -1)]
    return any(shows for shows, _ in outcomes), [seen for _, seen in outcomes]


def a_frozen_guard_stops_no_other_work(cluster, a, b, c):
    """A program that has a file mapped, but does not touch it, runs on."""
    def mapped():
        Map(os.open(a, os.O_RDONLY), PAGE, mmap.PROT_READ).load(0, 1)
    save(b, b"o" * PAGE)
    program = Program(mapped, lambda _: os.getpid() > 0)
    frozen = [cluster.processes[0].pid, *guards(cluster)]
    [os.kill(it, signal.SIGSTOP) for it in frozen], change(b), program.go()
    found = program.answer(15)
    [os.kill(it, signal.SIGCONT) for it in frozen]
    return found != "True", f"during the pause it gave {found}"


def guard_is_killed_during_a_pause(cluster, a, b, c):
    """Before its deadline, and while it deals with a dirty page."""
    def store(path):
        map = Map(os.open(path, os.O_RDWR), PAGE)
        map.load(0, 1), time.sleep(0.5), map.store(0, b"s")
    outcomes = [keeper_is_killed_under_systemd(cluster, f"{a}{turn}", f"{b}{turn}", signal.SIGSTOP, *shape)
                for turn, shape in enumerate([(0, None), (0, store), (3, store)])]
    return any(shows for shows, _ in outcomes), [seen for _, seen in outcomes]


def frozen_with_the_reserve_too(cluster, a, b, c):
    """As in a paused virtual machine whose programs are the first to run again. The reserve is known by its hold."""
    programs, frozen = lookers(a, b), [cluster.processes[0].pid, *guards(cluster)]
    frozen.append(keeper(cluster))
    [os.kill(it, signal.SIGSTOP) for it in frozen], change(b), [it.go() for it in programs], time.sleep(1)
    [os.kill(it, signal.SIGCONT) for it in frozen]
    return verdict(programs)


main([machine_sleeps, machine_wakes_without_a_network, machine_fails_to_sleep, guard_is_stopped_while_it_holds_programs,
      guard_is_lost_on_a_node_that_is_cut_off, both_are_killed, and_the_reserve_too, both_are_frozen,
      a_frozen_guard_stops_no_other_work, guard_is_killed_during_a_pause, frozen_with_the_reserve_too])

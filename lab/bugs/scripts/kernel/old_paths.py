"""Node 0 is away while another node moves a directory in which a program of node 0 works.

That program must wait, or be given the new path. The cases that cut the node off need a network namespace of their own.
"""
from programs import *

CLONE_FS, PTRACE_SEIZE = 0x200, 0x4206


def moved_meanwhile(cluster, b, program, leave=None, come_back=None):
    (leave or (lambda: cluster.signal(0, signal.SIGSTOP)))()
    os.rename(f"{b}/wip", f"{b}/final")
    time.sleep(3), program.go(), time.sleep(2)
    (come_back or (lambda: cluster.signal(0, signal.SIGCONT)))()
    found = program.answer(60)
    return "/final/shot" not in str(found), f"it was given {found}"


def worker(a, look):
    os.makedirs(f"{a}/wip/shot")
    return Program(lambda: os.chdir(f"{a}/wip/shot"), lambda _: look())


def cut(cluster):
    drops = "".join(f"ip {end} {cluster.net}.1 drop; " for end in ("saddr", "daddr"))
    rules = f"table ip cut {{ chain in {{ type filter hook input priority 0; {drops}}}; }}\n"
    assert common.run("nft", "-f", "-", input=rules)[0] == 0


def mend():
    common.run("nft", "delete", "table", "ip", "cut")


def cut_off(cluster, a, b, c):
    return moved_meanwhile(cluster, b, worker(a, os.getcwd), lambda: cut(cluster), mend)


def status_from_inside(cluster, a, b, c):
    """An operator whose shell is in the mount must still be told what is wrong."""
    program = worker(a, lambda: common.run("larkfs", "status", ".", limit=30))
    cut(cluster), time.sleep(6), program.go()
    found = program.answer(60)
    mend()
    return "health" not in str(found), f"status gave {str(found)[:60]}"


def link_in_proc(cluster, a, b, c):
    return moved_meanwhile(cluster, b, worker(a, lambda: os.readlink("/proc/self/cwd")))


def debugged(cluster, a, b, c):
    program = worker(a, os.getcwd)
    assert libc.ptrace(PTRACE_SEIZE, program.pid, None, None) == 0
    return moved_meanwhile(cluster, b, program)


def thread_with_its_own_directory(cluster, a, b, c):
    def work():
        libc.unshare(CLONE_FS), os.chdir(f"{a}/wip/shot"), is_inside.set(), has_moved.wait()
        return os.getcwd()

    def look(thread):
        has_moved.set(), thread.join()
        return thread.result
    os.makedirs(f"{a}/wip/shot")
    is_inside, has_moved = threading.Event(), threading.Event()
    return moved_meanwhile(cluster, b, Program(lambda: (in_background(work), is_inside.wait())[0], look))


main([cut_off, status_from_inside, link_in_proc, debugged, thread_with_its_own_directory])

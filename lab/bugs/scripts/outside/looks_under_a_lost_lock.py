"""A program has a lock, and its node is paused. Another machine takes the lock, and changes, makes and removes other files.

The program must be shown none of that, in any way, and a stranger all of it. It must still be able to run a tool
that is stored on the mount, in order to let go of the lock, and must then be shown everything again.
With `shared_pages`, the stranger must be able to map a changed file that the program has open.
Exits 1 if any of that fails, 0 if not, 2 if the case could not be set up.
"""
import fcntl, mmap, os, resource, shutil, signal, subprocess, sys
from pathlib import Path
from common import judge, not_set_up, run, say

LOOKS = {
    "read": lambda: Path("data").read_bytes(),
    "open descriptor": lambda: os.pread(early, 3, 0),
    "mapping": lambda: pages[:],
    "sendfile": lambda: os.sendfile(os.pipe()[1], early, 0, 3),
    "stat": lambda: os.stat("data"),
    "size": lambda: os.lseek(early, 0, os.SEEK_END),
    "stat of a directory": lambda: os.stat("."),
    "listing": lambda: os.listdir(),
    "new name": lambda: os.stat("new"),
    "old name": lambda: is_absent("gone"),
    "replaced file": lambda: os.open("replaced", os.O_RDONLY),
    "new link": lambda: Path("link").read_bytes(),
    "replaced directory": lambda: Path("current/file").read_bytes(),
}


def is_absent(name):
    try:
        os.stat(name)
    except FileNotFoundError:
        return True


def works(look):
    """In a child, since a mapping fails by a signal."""
    if (child := os.fork()) == 0:
        try:
            look()
            os._exit(0)
        finally:
            os._exit(1)
    return os.waitpid(child, 0)[1] == 0


def program(dir, has_lock):
    """Answers each line with the looks that have worked."""
    global early, pages
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    os.chdir(dir)
    lock, early = os.open("lock", os.O_RDONLY), os.open("data" if has_lock or "shared_pages" in sys.argv else "other", os.O_RDONLY)
    has_lock and fcntl.flock(lock, fcntl.LOCK_SH)
    pages = mmap.mmap(early, 3, prot=mmap.PROT_READ)
    print(pages[:].decode(), flush=True)
    for line in sys.stdin:
        if line == "unlock\n":
            subprocess.run([f"{dir}/../tools/flock", "--unlock", str(lock)], pass_fds=[lock])
        print(sum(map(works, LOOKS.values())), flush=True)


def case(c):
    here, there = Path(c.mounts[4], "work"), Path(c.mounts[0], "work")
    for dir in "current", "next", "../tools":
        (there / dir).resolve().mkdir(parents=True)
    for name in "lock", "data", "other", "gone", "replaced", "spare", "same", "current/file", "next/file":
        (there / name).write_text("old")
    shutil.copy(shutil.which("flock"), there / "../tools")
    start = lambda role: subprocess.Popen([sys.executable, __file__, role, here, *sys.argv[1:]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    holder, stranger = start("holder"), start("stranger")
    assert holder.stdout.readline() == stranger.stdout.readline() == "old\n"
    c.processes[4].send_signal(signal.SIGSTOP)
    changes = "echo new | tee data other > new && rm gone && mv current former && mv next current && mv spare replaced && ln -s same link"
    status = run("flock", "lock", "sh", "-c", changes, cwd=there)[0]
    c.processes[4].send_signal(signal.SIGCONT)
    if status != 0:
        return not_set_up()
    ask = lambda program, line: print(line, file=program.stdin) or int(program.stdout.readline())
    inside = os.open(here / "current", os.O_RDONLY)
    counts = [ask(holder, "look")]
    if (path := os.readlink(f"/proc/self/fd/{inside}")).endswith("(deleted)"):
        return say(f"the holder's look has cost a stranger its directory: {path}") or True
    counts += [ask(stranger, "look"), ask(holder, "unlock")]
    holder.communicate(), stranger.communicate()
    say(f"of {len(LOOKS)} looks, so many worked for the holder, for a stranger, and after the unlock: {counts}")
    return counts != [0, len(LOOKS), len(LOOKS)]


if sys.argv[1:2] in (["holder"], ["stranger"]):
    program(sys.argv[2], sys.argv[1] == "holder")
else:
    judge(case, 5, "--capacity", "256MiB")

"""The manager refuses no change that a local disk allows, and leaves the same modes and owners, whoever the caller is.

Each case draws two directories and two files with any owners, modes and ACLs, a caller with any groups, capabilities and user
namespace, and one call. It is run on a tmpfs and on the mount. The arguments are a number of cases and a seed. Needs root.
Exits 1 if any case differs.
"""
import ctypes, errno, os, random, struct, sys, tempfile
from common import judge, run, say

libc = ctypes.CDLL(None, use_errno=True)
USERS, GROUPS = [0, 60001, 60002, 60003], [0, 60011, 60012, 60013]
CHOWN, DAC_OVERRIDE, DAC_READ_SEARCH, FOWNER, FSETID, SETFCAP = 0, 1, 2, 3, 4, 31
ACL, FILE_CAPABILITY = "system.posix_acl_access", struct.pack("5I", 0x2000000, 1, 0, 0, 0)
PR_SET_KEEPCAPS = 8
COUNT, SEED = map(int, sys.argv[1:3])


def draw_acl(draw):
    rights = lambda: draw.choice([7, 7, 6, 5, 3, 0])
    rules = [(1, 0), (2, draw.choice(USERS)), (4, 0), *((8, it) for it in sorted(draw.sample(GROUPS, 2))), (16, 0), (32, 0)]
    return struct.pack("I", 2) + b"".join(struct.pack("HHI", tag, rights(), it) for tag, it in rules)


def draw_mode(draw):
    return sum(draw.choice([7, 7, 7, 6, 5, 3, 0]) << shift for shift in (0, 3, 6)) | draw.choice([0, 0, 1, 2, 3, 4, 6]) << 9


def furnish(draw):
    os.mkdir("a"), os.mkdir("b"), os.mkdir("a/d"), os.mknod("a/f"), os.mknod("b/g")
    for path in ("a", "b", "a/d", "a/f", "b/g"):
        os.chown(path, draw.choice(USERS), draw.choice(GROUPS)), os.chmod(path, draw_mode(draw))
        if draw.random() < 0.3:
            os.setxattr(path, ACL, draw_acl(draw))
    # No write clears the setgid bit of a file that its group cannot run, as docs/semantics.md says.
    if (mode := os.stat("a/f").st_mode) & 0o2010 == 0o2000:
        os.chmod("a/f", mode | 0o010)


def become(draw):
    """Returns a description."""
    uid, gid, groups = draw.choice(USERS), draw.choice(GROUPS), draw.sample(GROUPS, draw.randrange(3))
    held = draw.sample([CHOWN, DAC_OVERRIDE, DAC_READ_SEARCH, FOWNER, FSETID, SETFCAP], draw.choice([0, 0, 1, 2, 5]))
    way, maps = draw.choice(["setuid", "setfsuid", "namespace"]), [draw.sample(ids, draw.randint(1, 3)) for ids in (USERS, GROUPS)]
    os.setgroups(groups)
    if way == "namespace":
        me, (hear, tell) = os.getpid(), os.pipe()
        if not os.fork():
            os.read(hear, 1)
            for name, ids in zip(("uid_map", "gid_map"), ({uid, *maps[0]}, {gid, *maps[1]})):
                with open(f"/proc/{me}/{name}", "w") as file:
                    file.write("".join(f"{it} {it} 1\n" for it in ids))
            os._exit(0)
        libc.unshare(0x10000000), os.write(tell, b"."), os.wait()
    if way == "setfsuid":
        libc.setfsgid(gid), libc.setfsuid(uid)
    else:
        libc.prctl(PR_SET_KEEPCAPS, 1), os.setgid(gid), os.setuid(uid)
    bits = sum(1 << it for it in held)
    assert libc.capset(struct.pack("Ii", 0x20080522, 0), struct.pack("6I", bits, bits, 0, 0, 0, 0)) == 0
    return f"{way} {uid}:{gid} in {groups} with {held}" + (f" over {maps}" if way == "namespace" else "")


def draw_call(draw, fd):
    """`fd` is a descriptor that root has opened for writing."""
    path, mode, acl = draw.choice(["a/f", "a/f", "a/d"]), draw_mode(draw), draw_acl(draw)
    uid, gid = draw.choice([-1, -1, *USERS]), draw.choice([-1, *GROUPS])
    return draw.choice([
        ("create", lambda: os.write(os.open("a/n", os.O_CREAT | os.O_WRONLY | os.O_TRUNC, mode & 0o7000), b"x")),
        ("mknod", lambda: os.mknod("a/n", mode)), ("mkdir", lambda: os.mkdir("a/n", mode)),
        ("link", lambda: os.link("a/f", "b/n")), ("unlink", lambda: os.unlink("a/f")), ("rmdir", lambda: os.rmdir("a/d")),
        ("move", lambda: os.rename(path, "b/n")), ("replace", lambda: os.rename("a/f", "b/g")),
        ("chmod", lambda: os.chmod(path, mode)), (f"chown {uid}:{gid}", lambda: os.chown(path, uid, gid)),
        ("touch", lambda: os.utime(path)), ("utime", lambda: os.utime(path, (1, 1))),
        ("truncate", lambda: os.truncate("a/f", 1)), ("O_TRUNC", lambda: os.open("a/f", os.O_TRUNC) and None),
        ("ftruncate", lambda: os.ftruncate(fd, 1)), ("write and touch", lambda: (os.write(fd, b"x"), os.utime(fd))),
        ("write and chmod", lambda: (os.write(fd, b"x"), os.chmod(fd, mode))),
        ("label", lambda: os.setxattr(path, "user.label", b"x")), ("set ACL", lambda: os.setxattr(path, ACL, acl)),
        ("capability", lambda: os.setxattr("a/f", "security.capability", FILE_CAPABILITY)),
    ])


def outcome(place, number):
    draw, (hear, tell) = random.Random(f"{SEED} {number}"), os.pipe()
    os.mkdir(f"{place}/{number}"), os.chdir(f"{place}/{number}"), furnish(draw)
    if not (child := os.fork()):
        name, call = draw_call(draw, os.open("a/f", os.O_WRONLY))
        words = f"{name} by {become(draw)}: "
        try:
            call()
        except OSError as error:
            words += errno.errorcode[error.errno]
        os.write(tell, words.encode()), os._exit(0)
    os.close(tell)
    words, _, _ = os.read(hear, 4096).decode(), os.waitpid(child, 0), os.close(hear)
    paths = [f"{dir}/{name}" for dir in "ab" for name in [".", *sorted(os.listdir(dir))]]
    return words, [f"{path} {it.st_mode:o} {it.st_uid}:{it.st_gid} {it.st_size * os.path.isfile(path)}" for path in paths for it in [os.stat(path)]]


def case(cluster):
    differences = 0
    with tempfile.TemporaryDirectory() as local:
        run("mount", "-t", "tmpfs", "local", local)
        for number in range(COUNT):
            wanted, found = outcome(local, number), outcome(cluster.mounts[1], number)
            if wanted != found:
                differences += 1
                say(f"case {number}\n  local: {wanted}\n  mount: {found}")
        os.chdir("/"), run("umount", local)
    say(f"{differences} of {COUNT} cases differ")
    return differences > 0


judge(case, 3, "--capacity", "256MiB")

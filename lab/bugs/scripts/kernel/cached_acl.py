"""After another node has changed a file's ACL, getxattr gives the new one. Exits 1 if it gives the old one."""
from kernel_cases import *

NAME, NOBODY = "system.posix_acl_access", 0xFFFFFFFF


def acl(user):
    entries = [(1, 6, NOBODY), (2, 4, user), (4, 4, NOBODY), (16, 4, NOBODY), (32, 0, NOBODY)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


def after_a_change(a, b, look):
    save(b, b"x"), os.setxattr(b, NAME, acl(1001))
    fd = os.open(a, os.O_RDONLY)
    os.getxattr(fd, NAME), os.link(b, f"{b}.link"), os.setxattr(b, NAME, acl(1002))
    is_old = look(fd) != acl(1002)
    os.close(fd)
    return is_old, f"it gave the {'old' if is_old else 'new'} ACL"


def by_descriptor(_, a, b, c):
    return after_a_change(a, b, lambda fd: os.getxattr(fd, NAME))


def by_a_new_name(_, a, b, c):
    return after_a_change(a, b, lambda _: os.getxattr(f"{a}.link", NAME))


main([by_descriptor, by_a_new_name])

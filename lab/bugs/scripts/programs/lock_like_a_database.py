"""Two machines each take a shared lock on one byte of an ordinary file of 32 KiB. SQLite takes such a lock on byte 128 of its index.

Exits 1 if the second machine is refused.
"""
from kernel_cases import *


def shape(name, place):
    def case(cluster, a, b, c):
        save(a, b"x" * 8 * PAGE)
        with open(a, "rb") as first, open(b, "rb") as second:
            fcntl.lockf(first, fcntl.LOCK_SH, 1, place)
            try:
                fcntl.lockf(second, fcntl.LOCK_SH, 1, place)
            except OSError as error:
                return True, f"the second machine got: {error}"
        return False, "both machines have the lock"
    case.__name__ = name
    return case


main([shape("on_byte_127", 127), shape("on_byte_128", 128)])

"""As local_read_into_mapping.py, for direct readers that the node has to search for.

Exits 1 if bytes of the read are missing from the file.
"""
from kernel_cases import *
from pathlib import Path

import resource, subprocess

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
from asynchronous import HeldBytes

SIZE, FIXED = 16 * PAGE, 0x10


def mapped(path):
    return (target := os.open(path, os.O_RDWR)), Map(target, SIZE + PAGE)


def read_while_dropped(local, target, map):
    """The buffer ends in a page that is slow to come. So the read waits with the others pinned, while an `mmap` drops them."""
    source, held = os.open(local, os.O_RDONLY | os.O_DIRECT), HeldBytes(b"")
    held.address = libc.mmap(map.at + SIZE, PAGE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | FIXED, -1, 0)
    fcntl.ioctl(held.faults, 0xC020AA00, struct.pack("4Q", held.address, PAGE, 1, 0))
    dropper = in_background(lambda: (held.await_use(), Map(target, PAGE).unmap(), held.release()))
    libc.read(source, ctypes.c_void_p(map.at), SIZE + PAGE)
    dropper.join(), map.sync()


def shape(read):
    def case(cluster, a, b, c):
        data, local = os.urandom(2 * SIZE), f"{cluster.home}/{read.__name__}"
        save(local, data), save(a, b"o" * 2 * SIZE)
        if not os.major(os.stat(local).st_dev):
            return False, "the temporary directory is not on a disk of its own"
        os.waitpid(in_child(lambda: read(local, a)), 0)
        is_right = contents(c, 0, SIZE) == data[:SIZE]
        return not is_right, f"the file is right: {is_right}"
    case.__name__ = read.__name__
    return case


def with_many_descriptors(local, path):
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    [os.open("/dev/null", os.O_RDONLY) for _ in range(1100)]
    read_while_dropped(local, *mapped(path))


def after_many_other_readers(local, path):
    crowd = subprocess.Popen(f"read _; for _ in $(seq 70); do head -c 0 {path}; done", shell=True, stdin=subprocess.PIPE)
    target, map = mapped(path)
    map.load(0, SIZE), crowd.communicate()
    read_while_dropped(local, target, map)


def in_a_fork_that_fills_no_page(local, path):
    target, map = mapped(path)
    map.load(0, SIZE)
    os.waitpid(in_child(lambda: read_while_dropped(local, target, map)), 0)


def through_its_second_descriptor(local, path):
    """A write-back between the two finds no direct descriptor, after a search that is slow and so is not soon repeated."""
    first, (target, map) = os.open(local, os.O_RDONLY | os.O_DIRECT), mapped(path)
    [os.open("/dev/null", os.O_RDONLY) for _ in range(900)]
    map.store(0, b"1"), map.sync(), os.close(first), time.sleep(0.5)
    map.store(0, b"2"), map.sync()
    read_while_dropped(local, target, map)


main([shape(it) for it in (with_many_descriptors, after_many_other_readers, in_a_fork_that_fills_no_page, through_its_second_descriptor)])

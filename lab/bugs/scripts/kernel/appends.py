"""An append goes to the end of its file, in order, and leaves its descriptor there.

Exits 1 if an append overwrites saved bytes, lands out of order, or leaves a position beyond the end.
"""
import resource
from kernel_cases import *


def aio_write(fd, data):
    """One write through io_submit. io_uring takes the same path in the kernel."""
    setup, submit, wait, destroy = {"x86_64": (206, 209, 208, 207), "aarch64": (0, 2, 4, 1)}[os.uname().machine]
    context, event, long = ctypes.c_ulong(0), ctypes.create_string_buffer(32), ctypes.c_long
    buffer = mmap.mmap(-1, len(data))
    buffer.write(data)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    block = ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", 0, 0, 0, 1, 0, fd, address, len(data), 0, 0, 0, 0))
    assert libc.syscall(long(setup), long(1), ctypes.byref(context)) == 0
    assert libc.syscall(long(submit), context, long(1), ctypes.byref(ctypes.c_void_p(ctypes.addressof(block)))) == 1
    assert libc.syscall(long(wait), context, long(1), long(1), event, None) == 1
    libc.syscall(long(destroy), context)
    return struct.unpack("QQqq", event.raw)[2]


def long_asynchronous_append(_, a, b, c):
    """One program, one descriptor, one write of 8 MiB and a little, and no other writer."""
    data, wrong, example = b"".join(bytes([part]) * MIB for part in range(8)) + b"\x08" * PAGE, 0, ""
    for turn in range(20):
        fd = os.open(f"{a}.{turn}", os.O_WRONLY | os.O_APPEND | os.O_CREAT | (os.O_DIRECT if turn % 2 else 0))
        written = aio_write(fd, data)
        os.fsync(fd), os.close(fd)
        found = contents(f"{c}.{turn}", 0, 2 * len(data))
        if written == len(data) and found != data:
            wrong, example = wrong + 1, f"; the last has its parts in the order {list(dict.fromkeys(found[::PAGE]))}"
        os.unlink(f"{a}.{turn}")
    return wrong, f"{wrong} of 20 files differ from what was written{example}"


def writev_of_400_pieces(_, a, b, c):
    """Two nodes append lines of 4,000 bytes with O_DSYNC, each line in one writev."""
    def append(path, letter):
        fd = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
        for _ in range(100):
            os.writev(fd, [letter * 10] * 399 + [letter * 9 + b"\n"])
        os.close(fd)
    save(a, b"")
    [it.join() for it in (in_background(lambda: append(a, b"A")), in_background(lambda: append(b, b"B")))]
    lines = contents(c, 0, MIB).splitlines()
    torn = sum(line not in (b"A" * 3999, b"B" * 3999) for line in lines)
    return torn, f"{torn} of {len(lines)} lines are mixed"


def rwf_append(_, a, b, c):
    """The calls come one after another. Nothing races."""
    save(a, b"first\n")
    fd = os.open(a, os.O_WRONLY)
    save(b, b"SAVED BY THE OTHER NODE\n", 6)
    time.sleep(2)
    outcome = in_background(lambda: (os.pwritev(fd, [b"last\n"], -1, os.RWF_APPEND), os.fsync(fd)))
    outcome.join(), os.close(fd)
    return b"SAVED BY THE OTHER NODE\n" not in contents(c), f"the file has {contents(c)}"


def position_after_another_nodes_append(_, a, b, c):
    """An index of records, by the position after each append. The calls come one after another."""
    fd = os.open(a, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(fd, b"1" * 10), os.fsync(fd)
    save(b, b"2" * 1000, 10)
    os.write(fd, b"3" * 10), os.fsync(fd)
    position = os.lseek(fd, 0, os.SEEK_CUR)
    os.close(fd)
    return position != 1020, f"the record ends at {os.stat(c).st_size}, and the position is {position}"


def positions_in_a_pause(cluster, fds):
    cluster.signal(0, signal.SIGSTOP)
    time.sleep(3)
    threads = [in_background(lambda fd=fd: (os.write(fd, b"x"), os.lseek(fd, 0, os.SEEK_CUR))[1]) for fd in fds]
    time.sleep(1)
    cluster.signal(0, signal.SIGCONT)
    [it.join() for it in threads], [os.close(fd) for fd in fds]
    wrong = [it.result[0] for it in threads if isinstance(it.result[0], int) and it.result[0] != 1]
    return wrong, f"{len(wrong)} of {len(fds)} positions are wrong{''.join(f', such as {it}' for it in wrong[:1])}"


def position_after_fcntl(cluster, a, b, c):
    fd = os.open(a, os.O_RDWR | os.O_CREAT)
    fcntl.fcntl(fd, fcntl.F_SETFL, os.O_APPEND)
    return positions_in_a_pause(cluster, [fd])


def positions_of_many_logs(cluster, a, b, c):
    """400 logs that were opened with "a+"."""
    os.mkdir(a)
    return positions_in_a_pause(cluster, [os.open(f"{a}/{it}", os.O_RDWR | os.O_APPEND | os.O_CREAT) for it in range(400)])


def position_beside_a_pause(cluster, a, b, c, flags=0, change=lambda it: save(it, b"2" * 1000, 10), waits=False, write=libc.write):
    """The file is open only for writing, so it is not inflated. The other node's change has returned before the append begins."""
    fd = os.open(a, os.O_WRONLY | os.O_APPEND | os.O_CREAT | flags)
    os.write(fd, b"1" * 10), os.fsync(fd)
    cluster.signal(0, signal.SIGSTOP)
    change(b)
    if waits:
        cluster.signal(0, signal.SIGCONT), time.sleep(2)
    # Python's own call would repeat itself after EINTR.
    appending = in_background(lambda: (write(fd, b"3" * 10, 10), os.fsync(fd), os.lseek(fd, 0, os.SEEK_CUR)))
    time.sleep(1)
    cluster.signal(0, signal.SIGCONT)
    appending.join()
    (count, _, position), record = appending.result[0], contents(c).find(b"3")
    is_right = (count, position, os.stat(c).st_size) == (10, record + 10, record + 10)
    return not is_right, f"the write gave {count}, its record ends at {record + 10}, and the position is {position}"


def position_after_an_append_during_a_pause(*it):
    return position_beside_a_pause(*it)


def position_after_a_truncation_during_a_pause(*it):
    return position_beside_a_pause(*it, change=lambda path: os.truncate(path, 3), waits=True)


def position_of_a_synchronous_append_during_a_pause(*it):
    return position_beside_a_pause(*it, flags=os.O_DSYNC)


def position_after_a_writev_during_a_pause(*it):
    def write(fd, data, count):
        buffer = ctypes.create_string_buffer(data)
        return libc.writev(fd, struct.pack("4Q", ctypes.addressof(buffer), 4, ctypes.addressof(buffer) + 4, count - 4), 2)
    return position_beside_a_pause(*it, write=write)


def position_after_an_append_that_overtakes_a_buffered_one(_, a, b, c):
    """There is no fault. The first append has returned, and is not saved yet."""
    fd = os.open(a, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(fd, b"1" * 10)
    other = os.open(b, os.O_WRONLY | os.O_APPEND)
    os.write(other, b"2" * 1000), os.close(other), os.fsync(fd)
    position, end = os.lseek(fd, 0, os.SEEK_CUR), contents(c).find(b"1") + 10
    return position != end, f"the record ends at {end}, and the position is {position}"


def size_limit_in_a_pause(cluster, a, b, c):
    """One byte is appended to an empty file, under a limit of 1 GiB."""
    fd, limits = os.open(a, os.O_RDWR | os.O_CREAT), resource.getrlimit(resource.RLIMIT_FSIZE)
    fcntl.fcntl(fd, fcntl.F_SETFL, os.O_APPEND)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1024 * MIB, limits[1]))
    cluster.signal(0, signal.SIGSTOP)
    time.sleep(3)
    appending = in_background(lambda: os.write(fd, b"x"))
    time.sleep(1)
    cluster.signal(0, signal.SIGCONT)
    appending.join(), resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    return appending.result != [1], f"the append gave {appending.result[0]!r}"


main([long_asynchronous_append, writev_of_400_pieces, rwf_append, position_after_another_nodes_append,
      position_after_fcntl, positions_of_many_logs, position_after_an_append_during_a_pause, position_after_a_truncation_during_a_pause,
      position_of_a_synchronous_append_during_a_pause, position_after_a_writev_during_a_pause,
      position_after_an_append_that_overtakes_a_buffered_one, size_limit_in_a_pause])

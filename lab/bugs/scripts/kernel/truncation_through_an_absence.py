"""A node is cut off while `ftruncate` holds unsaved stores back, and another machine saves to one of those pages.

The call must wait and succeed, no mapping may show the old byte meanwhile, and both machines' bytes must be kept.
With `path`, the call empties the file by its name, as `open` does.
With `many`, more pages are dirty than the keeper can hide.
"""

import sys

from common import Cluster, say
from kernel_cases import PAGE, contents, save
from mounts import Program
from studio import cut_off, judge

EMPTIES = "path" in sys.argv
SIZE, STRIDE = (4000 * PAGE, PAGE) if "many" in sys.argv else (2000 * PAGE, 50 * PAGE)
NEW_SIZE = 0 if EMPTIES else SIZE - 75 * PAGE - 100
# Python's own calls would be made again after `EINTR`.
CALL = "libc.truncate(f'/proc/self/fd/{file}'.encode(), 0)" if EMPTIES else f"libc.ftruncate(file, {NEW_SIZE})"


def case(cluster: Cluster) -> bool:
    there, here, _ = (f"{mount}/table" for mount in cluster.mounts)
    save(there, b"o" * SIZE)
    trimmer, reader = Program(), Program()
    for program in trimmer, reader:
        program(f"path = {here!r}; file = os.open(path, os.O_RDWR); pages = mmap.mmap(file, {SIZE})")
    trimmer(f"libc = ctypes.CDLL(None, use_errno=True); pages[::{STRIDE}] = b's' * {SIZE // STRIDE}")
    assert reader(f"pages[{STRIDE} + 1]") == ord("o"), "the reader has no page"
    with cut_off(cluster, 1):
        trimmer.begin(f"errno.errorcode[ctypes.get_errno()] if {CALL} else 'success'")
        # This returns only once the absent machine's lease has ended.
        save(there, b"N", STRIDE + 1)
        if not EMPTIES:
            reader.begin(f"pages[{STRIDE} + 1]")
        early = reader.end(0.5)
    say("the call gives", outcome := trimmer.end(), "and a load during the absence", early)
    if outcome != "success" or early != "waits":
        return True
    expected = bytearray(b"o" * SIZE)
    expected[::STRIDE], expected[STRIDE + 1] = b"s" * (SIZE // STRIDE), ord("N")
    say("fsync gives", synced := trimmer("os.fsync(file)") or "success")
    is_seen = EMPTIES or reader.end() == ord("N")
    return synced != "success" or not is_seen or contents(there, 0, SIZE) != expected[:NEW_SIZE]


judge(case, 3)

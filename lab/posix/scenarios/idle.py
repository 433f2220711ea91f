"""What a kernel still has after its node has given back every token and left every roll that it could."""

import os

from scenario import *

# Longer than a node keeps an unused token, and then its place on a roll.
REST_SECONDS = 460


@scenario
def directories_are_moved_after_a_long_rest(a, b, *_):
    for name in "working", "held", "seen":
        (a / name / "old/shot/take").mkdir(parents=True)
        (a / name / "new").mkdir()
        (b / name / "old/shot/take").stat()
    held = os.open(b / "held/old/shot/take", os.O_PATH)
    os.chdir(b / "working/old/shot/take")
    time.sleep(REST_SECONDS)
    for name in "held", "seen", "working":
        (a / name / "old/shot").rename(a / name / "new/shot")
    equal(os.getcwd(), str(b / "working/new/shot/take"))
    os.chdir(held)
    equal(os.getcwd(), str(b / "held/new/shot/take"))
    os.chdir("/")
    (b / "seen/new/shot").rename(b / "seen/shot")


main()

# N1155: an unlock noted its range again for a moment

Found by [N57](N57-crash-amid-an-unlock-loses-other-locks.md)'s case, which failed once in `make test`. It then passed 40 runs, and so did 41b98ee4.

**How it showed.** A node was killed amid unlocks. Its successor lost a lock that nobody else wanted, and the program got `EIO`.

**Cause,** by reading. N57's cure notes the smaller holding while the unlock is under way. But that note ended just before the range was taken out of the node's own record, so the larger holding was noted once more, for some microseconds. A successor that found it asked for more than the manager had, and was refused all.
The failed run kept no notes, so it is not proved that this was its cause.

**Fix.** The smaller note lasts until the range has gone. It costs nothing.

**Test.** `an_unlock_never_notes_the_range_that_it_has_given_up` looks at every note that is written, and failed before.

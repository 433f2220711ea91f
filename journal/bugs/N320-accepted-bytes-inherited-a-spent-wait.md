# N320: an accepted append was refused before it had tried the room that is kept for it

Found when another change shifted the history of `so_can_those_whose_appends_the_kernel_splits`. Its one seed had passed by luck: 2 of 24 failed, with `ENOSPC` from `fsync` on a healthy node.

**A wrong guess.** Twelve nodes can see the same room for their first pieces, and so overrun the last tenth. We let such pieces borrow only a quarter as far, or not at all, for 1.5 s or for ever. Then 1 to 3 seeds of 24 still failed.

**Cause.** The log showed a refusal with two thirds of the reserve still free, and the same bytes saved in 2 ms at the next try. The first piece of an append waits for room, and its save goes on with that wait.
If the piece saw room only after 2.2 s, and the whole append did not fit there, the save was out of patience at its first look. It had never tried as bytes that are owed room.

**Fix.** The patience of accepted bytes begins when their save does. None of 96 seeds then failed.

**Test:** `bytes_that_were_accepted_after_a_long_wait_still_get_the_room_that_is_kept_for_them`, with the planted bug `accepted-bytes-inherit-a-spent-wait`.

# N870: a name outlived its file, when two errands were lending it

Found by the model of Linux, during a study of crowds, at 40c8c4e3. It has not been seen on real nodes.

**How it showed.** A prototype withheld a busy directory's tokens. With that, one seed in 308 of `walks_see_no_old_name_and_no_old_right` had a `stat` give a file that had been replaced before the call began.
The old name would have lasted for up to a minute.

**Cause.** An errand's lookup is given a name's timeout, a [loan](../kernel-caches.md), and its thread may take that in late. So a revocation waits for the errand, which was noted under the name's vnode.
But one vnode can have two errands. It gets in line again if the kernel forgets it and finds it again, or after 256 lookups, and the line moves on when an errand has stalled for 20 ms.
The second errand found the name gone, and as it ended it removed the first one's note. The revocation then went ahead, and the first took its timeout in afterwards, with nobody left to end it.

So it takes one of the node's threads that lacks a core for 20 ms, at the moment when another machine changes a name that is in use here.

**Fix.** Each errand has a note of its own, and a revocation waits for all of them (`vfs/loans.rs`). It costs nothing.

**Wrong guesses.** The token was suspected, and so was the directory's move. Both only shifted the timing. With every token on a directory withheld, with half of all tokens, and with all that can be, 100 seeds each passed without the fix.

**Tests.** `nor_does_one_that_a_second_errand_for_that_name_has_passed` forces it, and fails without the fix. No script can keep one chosen thread of a real node from its core at that step.

That withholding a token is always safe had never been tested. Now the model's random tests run two seeds in eight again, with managers that withhold three in ten of the tokens on names and attributes (`Config::withheld_share`). They found nothing more.

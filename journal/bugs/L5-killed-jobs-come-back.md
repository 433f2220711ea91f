# L5: a killed job's changes landed whenever its node returned

**Found by** the first audit of the code, in its part on metadata.

**How it showed.** A job on a cut-off node hung in `rm` or a truncation, and was killed and run again elsewhere. When the node returned, the old call hit the new frame. Buffered writes came back in the same way.

**Cause.** A change was sent again under each new lease, and nothing asked whether its caller was still there.

**Fix.** Once a change's caller has gone, it is never sent again: `Withdraw` is sent under its id, which settles whether it was applied (`Order::waiter`).

Each commit is bound to one lease. Writes of an earlier lease are dropped, and [recorded](L1-dropped-writes-were-forgotten.md), if their handle has gone or their program was killed (`client/writer/give_up.rs`).
A killed program's handle may live on in its parent, so the mount notes which processes have written through each (`fuse/calls/unconfirmed.rs`). A live program's writes are still saved under the new lease.

A node that was stopped hears of kills only when it runs again, from the kernel's queue, and could have a new lease first. So for the first 500 ms of a new lease it sends no change to a name or an
attribute, and commits no older write. That is a timer, but a caller's liveness can only ever be known as of a moment ago.

**Tests.** In `protocol/client`: `an_unlink_whose_caller_was_killed_does_not_take_a_file_that_is_made_an_hour_later`, `no_change_whose_caller_was_killed_is_made_when_its_node_returns` and
`a_killed_programs_writes_do_not_outlast_the_lease_but_a_live_ones_do`, with `a_live_program_loses_nothing_with_a_killed_one_that_wrote_before_it`. `killed_change.py` and the new `killed_writers.py`, under L5 in `lab/bugs/cases`. The planted bug `killed-changes-are-resent`.

**Cost** (reasoned). Half a second for changes on a node that has just lost its lease. The file's next `fsync` on that node fails, whoever makes it. A live program whose writes were in one batch with a killed
program's loses them too, and gets `EIO`. No format changes.

**Left.** A node that cannot see a caller in `/proc` does not know that it was killed (W11). Nor can any node know of a signal to a program that is already in `exit` ([L3](L3-exit-did-not-wait.md)).

## Review
**Killed programs that are slow to end still overwrote later saves,** in both runs of `killed_slowly.py`. The node learnt of a kill only from a `close` or an interrupt within the 500 ms. A program that is held up in its exit sends neither.
One that has mapped a file and closed its descriptor never does: its exit waits for the stores to be saved, and that kept their handle open.

Before anything of an earlier lease is sent, the node now asks the kernel whether its author is dying of a signal (`client/session/kills.rs`). That covers buffered writes, stores, synchronous writes and changes to names and attributes.
Tests: that script, and `nothing_lands_of_a_killed_program_that_is_slow_to_end`. Cost (reasoned): one read of `/proc` for each open for writing.

**Left** (reasoned). Programs on one machine share a file's pages. So a killed program's stores are kept if a live one there has opened the file for writing too.

## A write that was waiting to be accepted
**How it showed.** A trial for [B9](B9-refusals-where-nothing-was-lost.md) made every first write wait, and two tests of killed programs then failed. The same could already befall the first write after an `fsync` or five idle seconds.

**Cause.** Such a write waits for its node to be [listed as a writer](L2-unsaved-files-replaced-saved-ones.md), which a node that is cut off is only under its next lease. It was then buffered as a write of that lease, so nobody asked whether its
program had been killed meanwhile. The mount gives up the call of a killed program, but looks only every 250 ms, and not at all until that program has had a core.

**Fix.** A write that has waited into another lease, for its listing or for room, fails if its program is dying (`check_author_lives`). That costs one read of `/proc` for such a write.

**Test.** `nor_does_a_write_of_one_that_was_waiting_for_its_node_to_be_listed`.

# K52: a save returns before a size is known

Found by a reading of the journal and the manual for what they admit but did not list, at `200c5ebe`.

## How it showed
A save returns after 2 s although another machine lacks its size, so a mapping falls short: with W10, 4 of 118 sets. Against P3.

The evidence: `sigbus.md`, What is left; `tangle.py`.

## Cause
The holder of the inode's lock may be waiting for the saver's token, so the wait has a limit. That also ran out for a holder that was waiting for nobody.

## Fix, in part
The time now counts only while this node has a request that may be waiting for another machine (`Vfs::awaits_only_a_thread`). The node tells the manager that it is still at work, which would otherwise end its lease after 15 s.

## Test
`a_mapping_reaches_a_save_that_has_returned` in `lab/kernel/tests/kernel/steps.rs`, which failed before, and `a_save_outwaits_a_long_stall_which_costs_no_lease`.

## Cost
A thread that stands still inside a call on the file holds up the saves that lengthen it, on all machines, for up to a minute.
At first there was no such limit. But [N129](N129-a-rename-across-a-restart-holds-up-saves.md) was a circle through a request that the node did not count, and another like it would hang both machines for good.

## What is left
The node cannot tell which request the lock's holder is waiting for, so any counts. `so_it_does_beside_a_write_that_waits` is expected to fail. Copies are safe, since the save waits without limit for the bar, but no bar holds a load.
In a true circle, waiting on would hang both machines. Giving up the lease would leave the mapping as short, and drop writes too. The other such waits are in [expiring-waits.md](../expiring-waits.md).

## The second fix
No save but a truncation beside dirty pages now keeps a token through its notices, so the others wait with no limit ([inode-lock.md](../inode-lock.md)). `so_it_does_beside_a_write_that_waits` passes. The rest is a limit of Linux, with a test in `turns.rs`.

## A long line is no circle
An independent run of 600 nodes saw the limit run out for plain appends. [crowded-logs.md](../crowded-logs.md#a-notices-time-limit-k52) has the cause and the cure.

## It is open again
What is left had been called a limit. But the argument shows only that something must give way, and the timer lets the truncation succeed with its work undone.

Its test had stopped showing it, unnoticed, since a limit may pass. The other machine's `open` had the store saved, so no page was dirty. The test now stores after that, and shows it.

No further cure was built. These were weighed:

| Cure | Why not |
|---|---|
| Fail the call that closes the circle | It [was built](../inode-lock.md#not-taken), and hung. Every such circle would cost an append `EINTR`, where now a load must fall within the moment until that append ends. |
| Fail the truncation | It has been made by then. Before that, nothing tells the circle from any other recall of dirty pages. |
| End in a lapse | A load from past the kernel's size asks nobody, so it gives `SIGBUS` in a lapse too (K51). |
| Let the waiting write go ahead of the dirty pages, as a parting commit does | Its `fsync` would return while those show old bytes, which widens W2. An append in pieces also needs the token. |
| Raise the size beside the waiting append | Its next piece would show in the wrong place, which is worse than a signal. |

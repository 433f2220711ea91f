# K24: stat clears the last page

Found by a reading of the journal and the manual for what they admit but did not list, at `200c5ebe`.

## How it showed
A program's own `stat` lowers a closed file's size and may clear the last page late, unknown to the node.

The evidence: `strays.md`, What is left.

In the model, another program opens the file and stores to its last page while the `stat` stands still. The late clearing is then saved as stores.

## Cause
Whichever thread gives Linux another size goes on to clear the rest of that page. The node kept track of that only for its own errands on open files.
The same loss showed for a size that had risen, and for `chmod`, `link`, `truncate` and `ftruncate`, whose callers were given up after 250 ms.

## Fix
A closed file's size is now settled by an errand too, and its openers wait until that has ended. After an answer that nothing can void, no size rises until the inode's lock has passed on (`vfs/resizers.rs`).
An `open` for reading now waits for a size that is too low, as one for writing did.

**Weighed.** To void each such answer, and do no more, would leave the file's gate shut and its count of links old until it was next opened.
**Wrong guess:** that only an answer with a new size matters. One with the kernel's own size lowers that again, if it has risen before the answer is taken in.

## Test
Those in `lab/kernel/tests/kernel/steps.rs` whose names end in `clears_no_later_bytes`. Each has been seen to fail. No real kernel has shown the bug.

## Cost
Reasoned, not measured. One errand for the first look at a file whose size another machine has changed. An `open` of a file that has grown waits for a stalled `chmod` or truncation of it, and so does the save if the file is open here.

## What is left
- The answer to a `CREATE` cannot be voided, and its caller has no lock on the inode. `an_overtaken_creation_clears_no_later_bytes` is expected to fail. To settle the size before that answer was tried, and did not help.
  To wait for the directory's lock was weighed: its next holder may be a `rename` that waits for this very size.
- By reading: a restarted node has forgotten the stalled call, and the errands of a node without privilege reach no closed file.

## The second fix
Only a truncation's answer now has another size than the kernel's, and no size changes until an answer is seen to have been taken in ([inode-lock.md](../inode-lock.md)). That needs no lock, so `an_overtaken_creation_clears_no_later_bytes` passes. A restart and a node without privilege are left.

## The third fix
Both are ended by [resizers-that-outlast-a-node.md](../resizers-that-outlast-a-node.md).

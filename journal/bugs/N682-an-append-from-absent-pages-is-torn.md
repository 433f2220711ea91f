# N682: an append from absent pages is torn

Found by an independent test of the mount, at `40c8c4e3`.

## How it showed
With no fault, on Linux 7.3. Two machines appended records of 200 KB through `O_RDWR`, each by one `write` from a source that had just been mapped. Among 200 records there were 32 to 55 torn stretches. Against P6.

## Cause
The node believed that Linux splits a cached write only at the end of a page. Recent kernels do not fault the buffer in before they copy it, so a piece also ends wherever a page of the buffer is absent.
The node took such a piece for the whole call. A recall that found its request in hand let the token go, and a timer saved it alone.

## Fix
A call keeps its turn until its last byte (`vfs/writes/pieces.rs`).
- **A cached append that is known for one** has its pieces compared with the length of its call, which the node already read for pieces that end with a page. All but the last are saved with the next.
- **Any other cached write at the end** may be the piece of an append, by `RWF_APPEND` or by a call that cannot be seen. Nothing is looked at as it is taken. But a recall, a flush or a timer first asks whether its call has ended, as for any first piece. The kernel's size mostly says so at once. A thread that is seen in a plain write is not waited for.

The report proposed to compare lengths for every cached append. That would have left out `RWF_APPEND` at the true end, which the node does not know for an append, and to look at all those calls would slow every save through `O_RDWR`.

A program that keeps writing leaves only an instant between two calls, which a look every 5 ms would miss for ever. So whoever waits now gets in line for the inode's lock, and is woken in that instant.

## Cost
One errand for each cached append that is known for one. One errand for each recall or timed commit of a file whose last write was cached and at its end. No format changes.

## What is left
Of the second kind, a batch can still fill up between two pieces, and they are saved one by one on full disks and during a stop. The token is kept for the rest, unless the node is stopping, or the call cannot be seen and stalls for a second. A crash just then keeps the first piece alone.

## Tests
Four in `lab/kernel/tests/kernel/guesses.rs`, whose model can now split a write so, and `writes/append_from_absent_pages.py`. All failed before.
The first tests stopped the call at each of its steps, and passed without the fix: a recall does wait for a call that has no request in the node's hands.

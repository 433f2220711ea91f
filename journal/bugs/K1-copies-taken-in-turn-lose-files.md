# K1: copies taken in turn lose files

Found by a reading of the journal and the manual for what they admit but did not list, at `200c5ebe`.

## How it showed
Copies of data directories taken in turn lose old files: 2 of 36 in a round of 25 s. At ea180212 they came back. The protection was deleted and the promise withdrawn.

The evidence: `no-copies-in-turn.md`; f7328c68.

## Test
`copies_that_were_taken_in_turn_hold_every_old_file` is expected to fail.

## Why it is a [limit](../restore-limits.md)
A cure was built and measured: stores kept what had moved, as *remnants* ([L18](L18-the-council-is-gone.md#files-that-were-whole-in-no-backup)). It still lost files in long rounds, caused `ENOSPC` after restarts, and was [deleted](../no-copies-in-turn.md).

No whole cure exists. Let a file move from machines that are copied last to ones that were copied first. It is then in no copy, unless its old place is kept until the round ends.
A node cannot see that it is being copied, so it could never free an old place, and no disk could be cleaned or retired. The loss is not silent: those files give `EIO`, and `accept-loss` names them.

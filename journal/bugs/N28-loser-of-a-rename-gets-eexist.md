# N28: the loser of two equal renames got `EEXIST`

Found by an independent test of recorded calls against the promises, at `200c5ebe`.

**How it showed.** Two machines made one `rename` with `RENAME_NOREPLACE`. The loser got `EEXIST` in 52 of 500 rounds, though both names never existed at once.

**Cause.** Linux looks the two names up in turn, and judges by itself. The other machine's move came in between.

**Fix.** Only a `rename` makes two lookups with no check of permissions between them. If its second finds something, and the old name has changed by then, the answer is that the new name is free. The manager then judges (`moves.rs`).
A name that the kernel had before is not taken from it, since it may be in use.

**Test.** `record/loser_of_a_rename_gets_eexist.py`.

**Cost.** Two more lookups, as a rule from the cache, for a `rename` onto a name that exists.

**Left.** The new mount has the same race, and is not changed.
`lab/kernel/tests/kernel/steps.rs` shows it there. Two cures were weighed, and neither was built. The default mount's sign is missing, since open gates hide the checks of permissions. `ESTALE` would use up the one retry that Linux makes.

**Since fixed** there too: see [new-names.md](../new-names.md).

# N631: a directory of a snapshot gives `ESTALE` after a large listing

Found by an independent test with a studio's programs, at 40c8c4e3. **It is open.**

**How it shows.** Somebody looks at over 100,000 directories of history, which is 820 in each snapshot of the default schedule. Six of ten shells on that machine then got `ESTALE` in the snapshot's directories in which they worked.

**Cause.** `history/browser.rs` evicts ids that the kernel still has. They are hashes, and cannot be resolved again.

**Proposed cure.** Keep each directory until its `FORGET`, and have the kernel drop idle ones. That is only reasoned.

**Test.** The case `snapshot_directory_goes_stale.py`.

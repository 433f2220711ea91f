# L22: a store under a lost lock was dropped, and the unlock succeeded

**Found by** the second outside check of the promises.

**How it showed.** In [the outside check](../promise-checks.md), two programs on two nodes both added one to the same value of a counter under one lock, and both saw every call succeed.
The first one's node had been paused, and it changed the counter through a mapping.

**Cause.** An unlock failed only if it knew that writes had been dropped. A store to a mapping makes no call that can fail, and one that leaves the bytes as the next holder has made them is no write at all.

**Fix.** An unlock fails if its lock was lost and its program has not yet been told (`Locks::unlock`). It is one of the rules of [L10](L10-lost-locks-guard-nothing-else.md).

**Test.** `outside/store_under_lost_lock.py`, under L22 in `lab/bugs/cases`. Three of its four forms lost a count before the fix, and none does after it.

**Cost** (reasoned). A program that only read under a lock that it lost now gets an error from its unlock. No format changes.

## Review
A program that gave up its `flock` by `close` still heard nothing if it stored the same bytes as the next holder: `msync`, `fsync` and `close` all succeeded. A written page that has not changed
is now refused too, if its writer has lost a lock (`a_store_under_a_lost_lock_fails_although_it_changes_no_byte` in `holders.py`).
`an_unlock_tells_of_a_loss_that_no_other_call_has` was seen to fail with the first fix taken out.

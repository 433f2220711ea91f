# H8: one erasure that could not be written stopped a store

**Found by** the first audit of the code, in its part on storage.

**How it showed.** On a disk that something else had filled to the last byte, deleting files freed nothing, and the store took no more.

**Cause.** A failed put's cell is erased by the next batch. If that cell was the first in its page of the table, it lay in a hole, and erasing it needed a block. That failed every later batch,
the deletions included.

**Fix.** An erasure that finds no room counts as done if the cell reads as empty (`store/commit.rs`). Any other failure still fails the batch, so the batch's number never passes an entry whose data may be missing.

**Test.** `deletes_free_room_on_a_disk_that_others_have_filled_to_the_last_byte`. **Cost.** None, by reasoning.

**Not tried.** By reading, an unreadable sector in a table can fail erasures in the same way, since the kernel reads a page before it writes a part. The node is then quarantined until the scrub
has mended that table. The simulated disk lets such writes succeed, so no test shows it.

## Review
By reading only. An erasure is skipped only if its cell reads as empty, so no entry can outlive it, and a read that fails still fails the batch. Nothing was found.

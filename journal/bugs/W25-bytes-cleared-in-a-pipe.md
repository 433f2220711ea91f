# W25: Appended bytes were cleared in a pipe by an earlier truncation

**How it showed.** With no fault, on a very busy host, `nor_do_appends_and_truncations_from_all_sides_show_zeroes` in `zeroes.py` once had two calls of `sendfile` that gave zeroes.
That run left no trace. The same load, with random threads kept from their cores and senders that leave their bytes in the pipe for 0.2 s, gave zeroes in one of 20 runs of 10 s, and that one was traced.

**Cause.** The thread that is answered with a smaller size sets that size in the kernel itself, and then clears the rest of the new last page. Until it gets a core, readers go by the old size.
If another machine had appended meanwhile, a fill brought the new bytes, and `sendfile` put that page into a pipe. The thread then cleared it there.
The node knew that such a page would be cleared, and dropped it before the size rose again, but it took the bytes to be out of the readers' reach until then.
In the trace the thread waited about 40 ms for its core. No limit of time had run out, and the node's privileges play no part.

**Fix.** A fill whose contents such a thread would cut is held until that thread has blocked or moved on, and so has set the size (`Pages::await_cut`). It then reads its bytes again.
The thread needs nothing but a core to get there, and is hurried after 250 ms.

**Test.** `kernel/starved_truncation.py`, where 2,192 of 12,000 spliced bytes were zeroes before.

**Cost** (reasoned). Such a fill waits for that thread's turn on a core, and for up to 10 ms of its work if it never sleeps. No format changes.

## A slow drop was taken for a dirty page
This was found by reading. Before a truncation is answered, the guard drops the page that the kernel would clear. The node gave that up after 100 ms, because a dirty page cannot go until the truncation has ended.
So a guard that was merely slow left the page in place, and bytes that were in a pipe already were cleared.

**Fix.** A file that has not been open for both reading and writing has no dirty page, so its drop is now waited for (`Pages::drop_new_last_page`).

**Test.** `kernel/slow_drop_at_a_truncation.py only_reading`, where 3,000 of 4,000 bytes were zeroes before.

**Cost** (reasoned). Such a truncation waits for as long as the guard is slow.

**What is left.** The drop is still given up after 100 ms for a file that may be mapped for writing (`also_writing`), and after a second while a fill is unanswered, since that may wait for the truncation by way of another machine.
No fix was tried for these. By reading, a truncation that has waited 250 ms for a notice of growth can also cut a page that was filled meanwhile. That has not been seen.

## Review
Both fixes were read, and their two cases passed three times. Programs on two nodes then spliced from files that others on both nodes wrote and truncated without pause. In over 60,000 splices there were no zeroes, and no call waited for over 0.1 s.
An earlier form of that load found zeroes in two splices of 35,000. Its truncations could also lengthen a file, which makes true zeroes, so it shows nothing either way.

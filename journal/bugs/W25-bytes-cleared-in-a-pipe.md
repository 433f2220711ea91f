# W25: Appended bytes were cleared in a pipe by an earlier truncation

**Found by** a run of `make test` on an overloaded host, in the scenario `zeroes.py`. The records do not say who ran it.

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

## Review
Both fixes were read, and their two cases passed three times. Programs on two nodes then spliced from files that others on both nodes wrote and truncated without pause. In over 60,000 splices there were no zeroes, and no call waited for over 0.1 s.
An earlier form of that load found zeroes in two splices of 35,000. Its truncations could also lengthen a file, which makes true zeroes, so it shows nothing either way.

## The limits of time
**How it showed.** The drop was still given up after 100 ms for a file that may be mapped for writing, and after a second while a fill was unanswered (`also_writing`: 3,000 of 4,000 bytes were zeroes).
By reading, there were three more ways. An answer that had been delayed for a second dropped no page at all. The page that was dropped was that of the file's size, while the answer may give a smaller one.
And a fill could bring the page back between the drop and the answer, with bytes that another machine had appended.

**Cause.** A timer stood for the question whether the page is dirty. But that does not matter. `invalidate_inode_pages2_range` locks a page before it waits for its write-back, and removes it before it unlocks it,
while `truncate_inode_pages_range` must lock a page to clear it. So a drop that has merely reached the page is as good as one that has ended.

**Fix** (`fuse/pages/cuts.rs`). The truncation waits until the drop has ended, or until the guard reports that it is waiting at that page. No limit of time excuses that. The drop is now the last step before the answer,
and is for the very size that is answered. Fills that this size would cut are held from its start.

**Tests.** `kernel/slow_drop_at_a_truncation.py`: `also_writing`, and `storing`, whose page is dirty. Both fail without the fix. The three ways that were only read have no test.

**Cost** (reasoned). A truncation to the middle of a cached page waits for as long as the guard is slow, for any file. One whose page is dirty takes a trip to the guard more. No format changes.

## An answer that overtook a notice of growth
**How it showed.** Another machine had appended, and a slow guard had yet to tell the kernel. A truncation to that new size then had 3,000 appended bytes cleared in a pipe, in three runs of three.

**Cause.** If the answer to a change raises the size, newer kernels clear the page from their old size on. So the answer waits for notices of growth. But a notice can wait for a dirty page, so that wait ended after 250 ms, or after a second for other changes.

**Fix.** When that wait ends, the guard raises the size at once, which needs no page. The answer waits for that without a limit, and then raises nothing (`Copies::spare_contents`).

**Test.** `kernel/slow_notice_at_a_truncation.py`.

**Cost** (reasoned). Such a change takes one or two trips to the guard more, and begins them again if the file has grown meanwhile. No format changes.

## Second review
- **A truncation that lengthens a file** also lost data, and is cured: see [L31](L31-a-lengthening-cleared-another-machines-write.md). `kernel/starved_lengthening.py` aims at the same, and has never shown it.
- **The form that is left now has a test.** `kernel/cut_behind_a_store.py` found 3,000 zeroes in each of its rounds. The truncating thread need not arrive at the right instant: each further store takes the lock ahead of the line, and wakes the next in it.
- Eight programs on two machines appended without a pause, beside a mapping and a sender, also with a guard that ran for a twentieth of the time. `chmod`, `link` and `ftruncate` took at most 2.6 s, as they did before these fixes.
  The loop in `Copies::spare_contents` has no bound, but could not be kept going.
- Programs that stored, sent to a full pipe or truncated were stopped at random for 6 s. Other machines' saves and truncations took at most 2.7 s.

## What is left
- *A third thread that holds the page's lock* for all of those 100 ms, as one does that stores to a page which is already waiting to be written. The guard is then first in line for that lock, but Linux lets a newcomer take a free lock
  ahead of the line. So the truncating thread can get it while the guard waits for a core. No notice removes a page without its lock, and waiting does not help, since its holder waits for the truncation's answer.
  Two cures were tried, each for a truncation whose drop has not ended in 100 ms. With either, `kernel/cut_behind_a_store.py` found no zeroes. Neither was kept, since every truncation of a dirty page takes that path, and each then harmed ordinary programs with no fault.
  - *Answering with a size that ends on a page, and having the guard lower it once the page has gone.* The kernel then has the wrong size when `ftruncate` returns: `FIONREAD` was wrong after 30 truncations of 30, and after none before.
  - *Holding the file's users until the page has gone, and its write-back until the truncating thread is in line,* so that no newcomer takes the lock. That brings the harms of [W17](W17-what-a-hold-does-to-programs.md) to a healthy machine.
    In a program that truncated 30 dirty files while another of its threads called `sendfile` to a socket, 83 of 84 such calls were short, and none of 47 before. By the code, the kernel's own flusher could still take the lock.

  Either might do if it were used only when a third thread has the lock. But the guard's thread is blocked in the same call in both cases, and only its kernel stack could tell them apart. That was not tried.

# Dirty pages: an exit must wait, and no mapping may be stale

## The problem
A program that has closed its descriptor and stores to a mapping is never heard from again. Its `exit` or `munmap` waits for one thing only, from Linux 6.16: the answers to the file's write-backs.
So a write-back must not be answered before it is saved. But a page cannot be dropped before its write-back is answered, and another machine's save waits for that drop.
Two machines that store to one file thus wait for each other, and a node whose lease is ending cannot both hold its write-backs and empty its caches.

The mount first let the mapping be stale for 28 ms, and then let the exit go early. `exits_side_by_side` and `exits_as_its_lease_lapses` showed the second. With truncations on both machines, 44% of loads were old all the same.

| Option | Verdict |
|---|---|
| Only one machine at a time has pages that can become dirty. | Linux does not ask before a store, so every `O_RDWR` reader would need the Write token. Renders that open one file so would take turns. Not built. |
| Answer early, and make the exit wait for something else. | There is nothing else. The inode is never dirty without the writeback cache, and a page past the end is not sent. |
| Put the other machine's bytes into the page by `NOTIFY_STORE`. | It needs the page's lock, which the drop has. Not built. |
| **Tell *durable* from *seen everywhere*, and hide the pages that cannot go.** | Chosen. |

## The design
- **A write-back is answered once it is durable.** A parting commit waits for the other machines' pages, but after 250 ms, or at once behind a truncation, only for those that are not dirty (`writes/partings.rs`).
- **`close`, `fsync` and an unlock wait for the rest.** They ask for the Write token after a parting commit, and its grant waits for every page. No drop waits for those calls, so there is no cycle.
- **A page can be hidden without being dropped.** A drop unmaps a page, locks it, and then waits for its write-back. A fault needs that lock. A program can map the page again between the first two steps, so a second drop follows, which unmaps it and waits for the lock.
  That costs two threads for each page.
- **In a lapse the keeper leaves one write-back of each such file unanswered,** its *anchor*, and hides those pages. An exit waits for all of a file's write-backs, so one is enough. The node answers it once the later ones are saved too.
  The journal had thought that holding one back needed a thread for each page and so could not be done. It is at most 256 pages.

The price is that such a program, even a killed one, ends only when its node is back. A write-back does not say who is waiting for it. That is a wait in place of a loss.

Each part was left out once. With no wait for the Write token, 10 of 20 `msync`s were missing from the other machine's mapping. With no hiding, 1 of 20 `munmap`s was, and a load on a paused node did not wait.

## Many jobs at once
At first the anchors had 2,560 threads between them, which is four of a full MiB, and further files' write-backs were simply answered. So 8 of 12 exits did not wait in `many_exit_during_a_pause`, where the old mount let none go.
Linux's throttling was suspected, but it was only that budget.

| Option | Verdict |
|---|---|
| Hide with fewer threads | Nothing in Linux locks several pages that are being written back, and the second drop sticks like the first. |
| Have Linux send shorter write-backs | Only `max_write` does that, for every write of the mount. Not tried. |
| Dirty a page past the end, as an anchor of one page | The size must be raised and lowered again, which showed zeroes in the prototypes. Not built. |
| More threads alone | A mount may have 230 MiB dirty on the test machine, which would take 118,000. |
| Always keep the anchor, take the shortest, and hide what 9,216 threads can | No exit was early. But after 100 exits, 75 and 73 mappings showed old bytes. With 100 live programs it was 2 and 0, since their anchors are mostly one page. |
| That, and always limit the mount's dirty pages to 16 MiB (`max_bytes`) | No mapping was old, in one run. Scattered stores were 20 times slower: see below. |
| **That, with the limit only while over 16 files may have a mapping with no descriptor** | Chosen. No early exit and no old byte, in five runs of each. |

Sixteen anchors always fit. The seventeenth file is known at its `close`, which saves its earlier stores, so the limit is there before its pages are dirty. Programs then wait before they store more, and the anchors fit however many files there are.

| Seconds, three runs in turn on a busy host | 230 MiB may be dirty | 16 MiB |
|---|---|---|
| Fill 256 MiB, with a descriptor | 2.31, 2.26, 2.08 | 1.30, 1.61, 1.53 |
| The same with none | 2.21, 2.00, 2.02 | 2.32, 2.33, 2.37 |
| 100,000 scattered stores to 48 MiB | 0.50, 0.52, 0.57 | 10.3, 12.9, 10.9 |

That is what a machine with so many such files now pays. Linux gives a machine of 8 GB about the same limit anyway. `write` dirties no page, and is not slowed.

A drop writes one page back at a time, so the keeper now puts its `syncfs` off for up to 50 ms, until the sweep has met a dirty page of each such file. That was not measured by itself.

My first test of the hiding could not fail. It took the end of a looking program for the end of its load, but that exit waits for the anchor too.

**An anchor that was given up too soon.** `an_unmapping_waits_for_a_node_that_is_away` once returned early under load. The keeper takes a drop that sticks for 100 ms for a sign of a truncation, and then answers the anchor. But it was itself starting 512 threads, and answered no
write-back meanwhile. Another thread now starts them, and the drop must also have stuck through 50 of the keeper's rounds. This cause was found by reading, and not reproduced.

**Stores that change no byte** kept a killed program from ending on a node that was cut off (`stores_in_vain.py`), for a commit of nothing but times. A second into a lapse, such a write-back is answered unless another of that file has unsaved bytes.

## What failed
- **Halving a stuck drop had not cured the stale loads.** It went round no waiting fill, so it soon had more than 16 stuck ranges and gave up. It also began while fills were still being served. Both were mended at once, so which of them mattered is not known.
  Since then no load has been old. The programs in that test are slow, though: 2 to 12 truncations in a run, because most recalls wait 250 ms for an inode's lock that the kernel's own drop holds.
- **A shortcut lost a store** at the second seed of the model. A machine whose pages were still pinned from an earlier parting answered the next at once, although a fill was on its way. It now waits for those fills first.

## A probe that stopped the node
`mincore` needs a mapping, and removing any mapping of a FUSE file waits for that file's write-backs with the address space locked. Errands share that with the node, which then could not read the write-backs (`saves_beside_endless_stores`, four runs of four).

| Option | Verdict |
|---|---|
| `cachestat` | It needs Linux 6.5, and counts pages that have yet to be filled. |
| A read that does not wait | FUSE refuses `RWF_NOWAIT`, and any other read waits for a locked page. |
| Fork the node for each probe | It would copy the page tables of gigabytes. |
| One helper with its own memory | One file's `munmap` would hold up the probes of all others. |
| **Fork a small process at the start, and fork that for each probe** | Chosen. The probe answers, and then waits in its own exit. |

## A recall that outlived its lease
`many_dirty_pages` of `keeper.py` hung in 3 runs of 16, and later in 1 of 13. A recall was waiting for more stores than the buffer holds when the lease ended. Those could then be saved or fenced only with a new token, and none is asked for during a recall.
The first guess was that the node had to hold the Write token, and three runs with that passed. Pausing the node in the middle of the recall hung it at once. A recall now stops waiting for its drop when the lease ends, and that test has passed five times of five.

## A recall just after a lapse
In one round of 28 the stress read the version before the last, by `read` and by mapping, in the second in which its node's pause ended (seed 14222002).

A node with a new lease drops the old one's pages, and a recall that comes meanwhile begins no drop of its own. But it kept the token while it waited for the file's writes to pause. The old drop could end during that wait, and pages were then filled under the token,
which was given back with no further drop. They stayed until the next recall. It needs the file to be open for writing there, and by a replay of the seed it was. The token is now let go of first.

`no_page_is_filled_amid_a_recall_that_has_come_while_an_ended_leases_pages_were_going` read the old bytes before that. With `STRESS_ONLY=overwritten,pause`, 1 pause of 50 showed old bytes before, and none of 60 afterwards. That is too few to tell, so that the stress met this very race is inferred. I first suspected the keeper's sweep, a fill's reply that crossed the pause, and a cached write on that node, and found nothing wrong by reading them.

## Direct input into a mapping (L13)
Linux drops a pinned page like any other, and says nothing. Waiting for the pin would be a right answer, but only `POSIX_FADV_DONTNEED` respects pins, and it also spares every page that is mapped. No call unmaps without dropping.

So the loss is noticed instead. Pinning makes a page dirty. Before a sweep, the last 16 MiB that have been written back are spliced into a pipe. For 5 s, each `fsync` and `close` compares them with the checksums of their last write-backs, and a difference fences the file.
The checksum must be the write-back's and not one taken at the drop, or input that landed in between would be missed.

`workers_on_one_node` then lost a few pages in 4 runs of 12, with one machine and plain `read`s of a file that was new enough to be read directly. The pages were at the start of a late part, when few workers were left.
That pointed to Linux's own drop after an answer with a new mtime, which the node allowed while the file was closed. Its caller can get to that when the file is open again. For a file that has been stored to, such answers are now void
until an errand has shown the time, and 16 runs of 16 passed. The cause is inferred from that, and was not traced.

## Writes that no `close` follows (L29, L49)
An open through io_uring may never have a descriptor, so its asynchronous writes are saved one by one. That costs one look at the opener's `syscall`. Looking at the first write would have slowed all AIO.

A write after a `close` proves that there is another descriptor, unless the call is older than the `close`. Saving the first call after every `close` would cost each shell redirection a commit. It is done only if another thread of the same process has closed.

## A waiter for LMDB's mutex (L37)
An unlock on a full cluster dropped the stores to the database's shared memory. The mutex's holder then died of `SIGBUS`, and Linux could not wake the waiter through a page that was not there. Waking it ourselves would need the mutex's offset, and a fill that every mapping would see.
But such stores are dropped only so that they cannot land under another machine's lock, and no other machine is let in while a program here is in the database. So they now stay until the last one leaves, and the holder goes on to commit.

## Stopping
A stopping node leaves new changes to its successor, unread. That had two faults, which the checker's clean stops found.
- Six stops of twelve took 20 s. The node's own drop waited for a page that such a write had locked. Once the keeper has swept, the node now waits for no drop, and twelve stops took under 4 s each.
- An append that the kernel had split was torn, in three planned restarts of three. Its first piece was saved, and the rest went to the successor. The node now finishes it.

Afterwards the checker found nothing wrong in 24 stops and 121,000 calls. A call elsewhere still waited 4 s once, probably for a pause that a write in the spool kept from beginning.

## What is left
- **An anchor that a truncation is waiting for is answered,** and that file's exits then do not wait (L12).
- **An anchor stays in sight if there is no thread for it** (W2): beyond some 4,000 files with unsaved stores, if `/sys` cannot be written, or if many programs overshoot the limit at once, which Linux checks only every few dozen pages. No test has shown that.
- **Hiding shows as load.** Each of its threads counts, up to 12,288, until the node is back.
- **A mapping can be old for a moment after another machine's `munmap`, `exit` or truncation,** if both have stored to that page and over 32 pages are waiting. `sendfile` takes no lock, and so can read a hidden page (W2).
- **A store that is waiting for a hidden page has its lock.** It gets the old page for an instant when the write-back is answered. This is reasoned, not seen.
- **L13 gives `EIO` only if** the drop was the node's, of the whole file, the pages were among those 16 MiB, and the input has landed by the `fsync` or within 5 s. It is silent at a lapse, and after a resize or an `O_WRONLY` write on the same machine. By the code, Linux's own drop can still come late
  for a closed file that another machine has changed.

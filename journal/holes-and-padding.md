# What Linux does to pages after an answer

This is about sizes and holes on the new mount. [kernel-caches.md](kernel-caches.md) has the rules that it builds on.

## The problem
The new mount's gate failed with zeroes in copies (W10, W15), stores that were lost in new holes (L33), punches that never ended (H20), and `SIGBUS` beside zeroed ranges.
The old mount passed those cases by tracing the caller and changing its result. Nearly all have one cause: a call goes on working on the pages after its answer, and the node had taken the answer for the end.

| After the answer to | The caller |
|---|---|
| A punch or a zeroing | Zeroes its parts of the two pages at the ends. It then removes the pages between them, again and again until it finds none. |
| A direct write | Drops the pages that it has written over, and only then raises the size. |
| A truncation | Sets the size, and clears the rest of the last page, even in a pipe. |

Each of those waits for any fill that the node is holding back.

## Holes
Only an error keeps the caller from that work. Linux refuses a positive status and the codes that restart a call, and `ENOSYS` becomes `EOPNOTSUPP`.

| Option | Verdict |
|---|---|
| Sweep the hole before the answer, and fill it with zeroes. This was there. | 997 of 1,083 stores were lost, and a wide punch beside 20 readers took over 20 s. |
| Hold fills until the caller has finished. | It waits for them. |
| Refuse a punch beside a handle that can be mapped. | The node is not told of mappings, so that is any `O_RDWR` handle. Not built. |
| Answer first, and make the hole afterwards. | No error could be reported. Not built. |
| **Give the replaced bytes until the caller has finished.** | Chosen (`writes/holes.rs`). The call has not returned, so they are right, and the caller removes them. |

A store is wrongly lost only if its program has seen the hole. So the node pins the range's extents, and sweeps nothing. A fill that came before the answer gets the pinned bytes at once.
A later one waits until the caller has let go of the inode's lock, or until one look at its `syscall` shows it asleep in that same call. It will then look for pages once more.

| Step | Stores lost | A punch of 64 MiB beside 20 readers | Beside a writer too |
|---|---|---|---|
| Before | 997 of 1,083, by punches | Over 20 s | |
| The replaced bytes, and no read ahead in the hole | 1 of 4,482, by all four ways | Over 20 s | 8 s |
| The two pages at the ends are loaded first | None | | |
| Fills are answered in rounds of 4 ms, after an eviction | None | 0.02 to 0.12 s | 0.5 s |

The last two steps were run together, and each aims at its own column. The caller comes to an end page only once, so a late fill of one cannot know whether it has been passed. The trace of that one lost store's run showed such a fill.
Refusing reads ahead did not help by itself, because their 1,024 empty pages must still be removed, and a reader adds them faster than that.

**Wrong guess: that a caller which cannot be seen is waiting, if it has not finished in 2 ms.** The model lost a store at its first seed. That thread had ended, and the node's own `fchownat` was behind
a call that was waiting for the write-back in question. Such callers now get no help. For the same reason the look compares the whole range, and not only its start.

**Wrong guess: that a write-back is older than the clearing if the caller is still asleep.** It may have cleared the ends, and be waiting for a page between them. Stores to the ends were lost in 2 runs of 6.
Now only the bytes that equal the replaced ones are ignored.

**`MADV_REMOVE` shows addresses and not offsets,** so the call is now looked at when its request comes, and later compared with that. It lost 4 stores in 65 holes before, and none in 730 after. Its slowest of five punches took 3.1 s, and then 0.3 s, in one run each.

**A lengthening clears too,** from the old end on, and once zeroed 1 of 22 saves of another machine (L31). If the file can be mapped for writing, a notice now raises the size before the answer, as on the old mount.

**Refusing a read ahead that a sweep keeps waiting** did not cure the hang with `max_background` set to 1 (H19), and was taken out. The mount allows 65,535, and the same load passes with that.

## Zeroes
There were four causes. A trace of fills, sweeps and sizes showed each within a minute.

| Cause | Cure | By itself |
|---|---|---|
| Padding was not guarded for handles with direct I/O. Linux 6.12.124 leaves the pages alone in a `sendfile` through those, but 7.3 does not. The model had copied the first. | One rule for all handles. | `append_races_truncation.py`: from 3 wrong copies of 172 to none of 655. The mended model failed in 4 seeds of 40 before, and gave no zero in 200 after. |
| The node waited only 250 ms for a writer to raise the size, and then lowered it and padded a page. The writer had been waiting for that very fill. | It never gives up on a writer that has yet to raise the size. The fill is refused instead. | `zeroes_at_a_stop.py` still failed at its first stop. The stop had nothing to do with it. |
| The node's own notice had raised the size, which passed for the writer's doing. | A fill among the written pages counts too, and no notice is sent for a size that a write brings. | No zero in 58 stops. The other script made 2,023 copies in its 40 s, since two waits of 250 ms went too. |
| A truncation's sweep of its last page waited for a fill of another page. That fill waited for the truncation, which gave up first. | A sweep waits only for fills in its range, and no fill waits for a truncation's lock. | `nor_does_a_file_that_two_machines_shorten_at_once` had failed in 5 runs of 12. |

The first cure has a price. A file whose last page is mapped through such a handle now grows 100 ms later, as it did for other handles.

### A truncation that waits for its last page
`a_truncation_that_is_overtaken_by_a_lapse_clears_no_contents` gave 3,692 zeroes in a copy. A truncation had been answered, and its caller was waiting for a fill of the last page while the node was paused and another machine appended.
The node came back, waited 250 ms for the caller to let go of the inode's lock, gave up, raised the size and answered the fill. The caller then cleared the rest of that page, which by now was contents.

That is the second cause above again, with a truncation for the writer, and the node's own cuts already had the rule. So the size does not rise while that fill is unanswered. The fill goes first, under the old size, and the rest of its page counts as padding.
The caller still needs a core within the usual 250 ms after that, or within the 100 ms of padding on a node that runs no errands.
Without the cure the scenario failed in 3 runs of 6. With it, 8 of 8 passed as root, and 8 of 8 without privilege.


## Copies that ended early
A growth waited 2 s for each reader's kernel, and then returned all the same. Only a lack of processor time was thought to take so long. But a raise waits for sweeps and cuts, and those can wait for a dead node or for the writer itself.
That this was the stress's cause is inferred: its seed was clean at a normal load. The model gives a short copy at once if threads are stalled for seconds.

| Option | Verdict |
|---|---|
| Wait with no limit. | The writer keeps its turn meanwhile, so a fill that is in the way waits for it. Only the end of the lease would break that. Not built. |
| Force a lapse. | Two of the model's tests failed, since a lapse gives truncations `EINTR`. So the limit is reached with no fault, when several machines truncate a file that they store to. |
| **Set the bar, and catch up as after a lapse.** | Chosen (`recovery.rs`). Pages stay. |

The bar's `EPERM` stays, because the event does not say whether the copy starts before the old end. It now needs a file that has really grown before its node caught up. Any write during the recovery had been enough.

**Wrong guess: that an open which gets only the Map token is not told of growth.** A test of that passed, since a writer recalls the attributes' token with it. Only a commit under a new manager does not. The manager now grants the size's token anyway.

## A size that cannot fall
Linux takes no lower size during a cached write past its end, or a `FALLOC_FL_ZERO_RANGE`, and a direct append raises it again. If another machine has cut the file, the last page can then be filled only with false zeroes.
The call waits for that page, so the fill must be refused, which is `SIGBUS` inside the file (W10). It needed no race: a truncation returned before the size had fallen, if the readers had to wait for a token.
The cure is to keep such a call from beginning, by the pause that recalls already use.

| Step | `and_amid_copies_that_end_short` failed in |
|---|---|
| Refusing a read ahead at once, to free the caller sooner | 3 runs of 8. Its reader then asks for one page, whose refusal is seen. |
| Without that | 5 of 12 |
| A pause while a fill waits for its token, and from a truncation's notice until the size has fallen | 5 of 10. The writer's next call takes the lock ahead of the line. |
| A write that has waited for its token lowers the size before it is answered | None of 11 |

A call that is waiting for its token still has the lock, and the next truncation can overtake it. So a writer that loses its token to a truncation now fetches it back during the pause, if the file is being read.
Traces then showed first calls being overtaken, so a node whose call is waiting may keep its tokens, and the truncation goes to the back of the line, at most 8 times.
Deciding that as the recall arrives left `and_amid_appends` failing in 3 runs of 6, since the call often takes the lock just ahead of the pause. Deciding it after the pause passed 6 of 6.

A zeroing cannot lower the size even then. It first got `EINTR` whenever the file had pages, which `storm.py` and the differential test met. Now it does only if a reader is waiting for that one page, and would otherwise get `SIGBUS`.
Giving that reader the bytes which were cut would need a pin at every recall and every raise, and they would be stale once the truncation had returned. That was not built.

## What is left
- **A call can still be overtaken** by a truncation (W10). [sigbus.md](sigbus.md) narrows that, and has the causes of the stress's `SIGBUS`.
- **Holes by io_uring and 32-bit programs** still lose stores and wait for readers (L33, H20), since their calls cannot be recognised. Readers that never pause can keep any punch from ending.
- **A store to a new hole's end page is lost** if it equals the byte that the hole replaced, and is written back before the caller has finished.
- **A truncation waits only 20 ms for its last page to go,** if that may be dirty (W25).

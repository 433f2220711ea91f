# Who waits for a file's inode lock

## The problem
With no fault, a shared log with followers made 12 appends in 20 s (N161). One machine's writes waited for as long as others truncated the file (N162).
`fsetxattr` after `chown` took 250 ms (N164), links held up saves for 10 to 40 s (N154), and appends from mappings waited 14 s and came out short (N155).

The node took the inode's lock from outside for five purposes, and each had timers for when the holder was in turn waiting for the node. A timer that ran out let the work go on undone ([expiring-waits.md](expiring-waits.md)).
A new test draws up to twelve programs on three machines from sixteen roles (`lab/kernel/tests/kernel/turns.rs`). In five of its first eight seeds, calls waited 4 to 9 s.

## The graph
From `fs/fuse` of Linux 6.12. The lock is a `down_write`, so nobody who waits for it can be killed.

| Whoever has the lock waits for | In | And that waits for |
|---|---|---|
| A request of its own | Every change, `fsync`, `link`, `lseek`, and the `GETATTR` of a permission check | A token, a commit, or other kernels' sizes (*notices*) |
| A page that is being filled | `fuse_fill_write_pages`, both drops in `fuse_direct_io`, the end of `fuse_do_setattr`, and a `link` that brings a new `mtime` | The Map token |
| Its buffer, which may be another file's page | `fault_in_iov_iter_readable` | That file's Map token |
| A write-back | `fuse_fsync`, `fuse_flush`, `fuse_set_nowrite` | A commit, and its notices |

| The node waits for the lock | Because |
|---|---|
| In a recall | A write may be half taken, or in the pages with no request yet. A caller may be about to clear pages. |
| In a notice | A cached write would show its [strays](strays.md) if the size rose. |
| Before new rights | The last `chmod` may not have taken its answer in. |
| Round another machine's truncation | A call that goes by too large a size waits for a fill that cannot be answered. |

Tokens wait only for recalls. So every circle runs through a recall that waits for the lock, or for a notice.

## The rules
1. **A recall waits for the lock only while its node still has Map,** by which the holder can go on, and never for a request that is in hand. Beside direct writers it waits only for the rest of an append.
2. **Nothing that a recall waits for waits for a notice.** Then a notice may wait for the lock with no limit.
3. **A keeper stays only for the pauses that were asked for in time** (`vfs/inode_lock.rs`). A later one gets in line behind the programs, unless the keeper is waiting for another machine anyway.
4. **No lock is needed to know that an answer has been taken in.** The answer bears a stamp in its `atime`, and the node looks for that (`vfs/takers.rs`).

`lab/model/src/waits.rs` has the first three with no timer. No state is stuck, and a call stands in line through two truncations at most. Each of six flaws breaks that.

## What broke the rules
The timers were deleted first, and each hang was traced. Figures are from the model of Linux.

| The circle or the stall | Cure | By itself |
|---|---|---|
| A fill had asked for Map, and did not notice that a writer's token had brought it. This was N161. | It wakes. | No stall of 4 s is left. |
| Each truncation used the pause of the last (N162). | Rule 3, and a truncation waits for a grant that is on its way. | The slowest of six jobs took 10 s, and now takes 0.3 s. |
| Two machines appended from mappings of each other's logs (N155). | While a recall waits for a call, other files' pages are *lent* without a token. Every save is announced to each machine that has the file open, and waits until they have gone. | 10 appends in 10 s and a short count, and then about 1,000. |
| A hole's maker kept the token through its notices. | The token goes, and comes back before the answer. A page in which another machine has meanwhile written into the hole is not filled until the caller has passed it. | Six seeds of eight had hung. |
| A truncation kept its turn at the manager through its notices. | It gives that up after 30 ms. Before it is answered, it gets Map and the present size. | Not run apart. |
| A notice also waited for new rights, and those for a write that lacked its token. | It settles only the size. | A stall of 2 s went. |
| A fill, and a write-back, waited for the notices of their machine's commits. | They wait only for the commit. | One hang in eight seeds each. |
| A raise waited out the grace for padding, which local truncations kept renewing. | It fails after 250 ms, and is tried with the present size. | A stall of 9 s went. |
| A writer's turn held up the fill that its own recall depended on. | Readers pass a writer that has waited 400 ms. A truncation that holds up a recall is answered before its notices. | Not run apart. |
| After a restart, a write with the lock waited for its turn at settling, and three callers that needed the lock kept taking that. | Turns go in the order of asking. | 4 of 100 seeds of the stress had stood still, until `stat` failed. |

**A loss on the way (N180).** A truncation that is sent under a recall stands in no line. The recall could end while one was on its way, which then landed after the next writer's grant, and that writer's bytes were dropped with `EIO`.
It needed no fault, and showed in three of four seeds on kernels before 6.16. The recall now waits for it.

**Zeroes on the way.** One of those 100 seeds read a zero at an old end. By its trace, an eviction for a follower had run out of time after it had seen the page, and the next eviction took that page's absence for proof, although a direct append had dropped it from under a reader.
One sight is now good for one try, and an eviction ends with its pause. No test forces that.

**A write waits for a pending cut,** unless the cut may be waiting for that write's own page. A write that lengthened the file would have the fill of the last page refused.

## Two of those cures starved a writer
Two machines stored to a mapping without end, and a third's save did not return (`saves_beside_endless_stores`). Its request stood behind a storer's, whose recall never ended.
Each suspect was switched off by itself in one build, on a crowded host. The case makes five saves.

| Build | Runs | Longest save |
|---|---|---|
| As it was | Every run stalled. | |
| A fill does not wake when a writer's token brings Map | 1, which stalled | |
| No reader passes a writer | 2 | 1.7 and 8.9 s |
| No write-back saves for being in the way | 2 | 2.1 and 7.4 s |
| Only the second cure below | 6, of which 4 were cut off after 20 or 28 s | 16 and 22 s |
| Both cures | 4 | 1.3 to 2.3 s |

1. **Each write-back that was in a recall's way began a save of its own.** A save ends the open batch, and a batch of stores takes a whole commit. So recalls waited for hundreds of commits in a row. These saves now take turns, and one serves all that have been taken.
2. **Readers passed for as long as the recall lasted.** A reader stores to its pages, each try of the recalled node's commit has it save those, and that outdates the next try. The doubling of the 400 ms was no help, since it applied only to the next recall.
   Now a parting commit that is refused as overtaken stops the readers, for twice as long each time. A recall that is merely stuck lets them pass as before.

The first guess was that the second was all of it. The trace of that build showed 266 commits that succeeded, and two that were refused.

### A third way to starve (N312)
A forced test with a mock kernel still starved with both cures (`protocol/fs/tests/fs/passing_readers.rs`). It was no flaw of the mock. By its trace the writer got its token every 22 ms, and never used it.
Its request recalled the storer, whose parting commit had the writer drop its own pages. No write is accepted during a drop. That took 20 ms, and the storer's next fill took the token back after 5.
A token's least tenure now counts from the end of such a drop. That wait has a limit of 250 ms, after which the writer asks again, and by then has no pages.

### Passing readers lost a store (N313)
With other timing, `stores_outlast_truncations_on_every_machine` read an old count back, with no error. Readers that pass a writer ignored every request of that machine's, and not just the one that had the turn.
So a reader got pages while that machine's parting commit was waiting for a third's gate. The commit landed behind those pages, and their old byte later passed for a store, and undid it.
Now only the turn itself is passed (`manager/write_tokens.rs`). The first guess was the [pin](pins.md), which had just been changed.

## Not taken
| Option | Why not |
|---|---|
| Shorter timers | 70 appends in 15 s, and more work undone. |
| A hole's maker keeps Map through its notices, and lets only readers by. | It needs no care for overtaken holes, and was built. But a cached append elsewhere holds its lock until it has Write. With the next row, 12 of 200 seeds hung and 21 stood still for 10 s. |
| No limit on any notice, and an append that is in the way fails after 10 s. | Built too. A truncation beside dirty pages still hung through write-backs, and programs got `EINTR` with no fault. |
| Grow the file first, and punch afterwards | The call would no longer be atomic. |
| Answer a waiting follower before a direct append, and keep its fill's pause for the eviction. | Built. In the model it gave 12% and 30% more appends in two seeds, which is far from N182's target. |
| Fill all pages without a token, as the old mount did | Stores to such a page could not be saved, and the keeper's sweeps are allowed for only when a token is granted. |

## What is left
- **K52.** `fuse_set_nowrite` keeps dirty pages until a truncation is answered, so a recall must wait for that, and the answer for the notices. If a call on another machine then needs the writer's token with its lock in hand, one of them must give way.
  The notice does, behind the bar, once a call on that machine has waited for this file's token for 3 s without a break. That happened in 11 of 200 mixes, all with such a truncation. Before Linux 6.16, any `O_RDWR` handle may have dirty pages.
  `links_hold_up_no_machine_that_edits_the_file` has such truncations too ([below](#why-that-test-failed-on-one-seed-in-35)).
- **A recall does without the lock** if that stays in unknown hands for 250 ms while a write-back or a fill here is stuck. Linux does not say what the holder waits for. A cached write that stands still just then can be seen, and not seen again until it goes on (N177).
- **A thread that stands still with the lock** now holds up other machines for as long as it does, if its machine has the file open `O_RDWR` (S2).
- **A shared log is slow beside followers on its writers' machines (N182).** Linux drops the last page before a direct append, whoever holds it, and the size must then wait 100 ms for such a reader (W15). Only a page that was evicted first spares that.
  Four writers made 360 appends in 20 s, the longest in 0.63 s. That was one run of a debug build on a crowded host. Before, they made 12.
- **A killed program stays in the lock's line (N181).** `fuse_fsync`, `fuse_cache_write_iter` and `fuse_dio_lock` call `inode_lock`, which no signal ends. The holder's call cannot be made to start again, since `fuse_dev_do_write` refuses `ERESTARTSYS`.
  That proves it for a holder that must wait: `fsync`, a synchronous write, a truncation. Not tried: answering a plain buffered write before it has its token.

## Wrong guesses
- **That N161 was the pause's condition.** The pause was right to expect the call to end. The fill was wrong to go on waiting.
- **That a recall need never wait beside a direct writer.** A write with `RWF_APPEND` that aims at the true end passes for a plain one, and only the old pause had kept its pieces together. A recall now looks at such a call.
- **That the guard of a truncation could end before its last wait.** An old kernel then sent a held-back page after the recall had ended, and its stores were dropped.
- **That whoever looks at the kernel's size may narrow the node's record.** An errand may be about to change it. That is now done only in the settling's turn.

## Rights that were still on their way (N183)
`a_right_changes_while_this_machine_sets_the_times` then failed once on a crowded host, and in 8 of 30 runs with ten side by side on six cores: `access` went by the mode from before another machine's `chmod`.
A version counts as shown once its answer is sent, and a later version stands for an earlier one. So a check that a `utime` had overtaken went on before that taker had run.
Its own errand had mostly hidden that, until rule 4 had errands voided beside a taker. A check now waits for a taker that brings other rights, and for one at most (`lab/kernel/tests/kernel/rights.rs`).

Two more ways to a wrong record of the kernel's rights were found by reading, and no test forces them:
- `generic_fillattr` takes no lock, and `fuse_change_attributes_common` sets the mode that `stat` shows after the `atime`. So a stamp now stands for its answer's rights, not for those seen beside it. This was the first guess, and is not what the test shows.
- A look that comes back late overwrote the record of a later answer. It now leaves the rights unknown.

## Two synchronous writes at the end waited for each other
`async_appends_race.py ring_write` hung once. On eight cores with sixteen copies and full logs, 48 runs of 48 hung.
Each write's save waited for the other kernel's size to rise, and a write that grows its file forbids that until it is answered.
A direct append was exempt from that rule, but only by its flags. The first cure exempted any direct write that lands at the end.

That was too narrow (N311). A forced test has two synchronous writes at the end, across it and past it, through both kinds of handle and on both kernels (`lab/kernel/tests/kernel/synchronous.rs`). Eight of its twelve cases hung: all cached ones, and direct ones past the end.
So the rule is now that **no write waits for other kernels while it keeps its own from rising.** It is committed, sweeps its pages, lets the size rise again, and only then waits for the announcement. A cached synchronous write leaves that to its `FSYNC`. The wider exemption has gone again.

**An append with no descriptor (N314).** The size cannot rise beside a cached append that ends with a page, if a further piece may follow. Forcing that case showed two things.
- **A bug, with one machine alone.** Such an append of under a page was only buffered, to be saved with a next piece that need not come. That was left over from the days when synchronous writes took the same road. It is now saved at once, and the token is kept for any rest.
- **A limit, with two.** If the call's length can be read, its last piece is known, and both calls wait for each other's kernels and end. For io_uring, `splice` and a 32-bit program it cannot ([W37](bugs/W37-a-copy-missed-its-own-append.md#appends-that-may-go-on)).
  Neither kernel's size can then rise before its own write is answered, so one must be answered before the other kernel has its size. A short count would end the call, but tear the record. To refuse it would be to refuse it at every try.
  A node cannot see whether the other is stuck too, so it stops waiting once anybody waits for its own size.

**Wrong guess.** That the circle went through the inode's lock, since both nodes had an errand waiting for it.

## Two `fallocate`s waited for each other
A truncation's notice had begun to wait for the inode's lock to pass, unless its holder might be waiting for another machine. A `fallocate` that waits for its own notices was not counted as such, and seed 173 of `machines_that_resize_one_file_with_no_lock_fail_no_call` hung.
Any change that the node has in hand now counts. No test forces it.

Of that test's first 210 seeds, four more had a refused fill beside a truncation or a hole, which is W10. One panicked in the model as its world was taken down.
`links_hold_up_no_machine_that_edits_the_file` failed 8 of 200 seeds, each for a wait of over 3 s. In four of them a growth was barred, which is K52.

## Why that test failed on one seed in 35
Of 528 seeds, 15 failed, in two ways. Links were the cause of neither.

**Five were sums of one timer.** A recall cannot drop a dirty page while a truncation of its own machine stands in line, and Linux does not say whether a page is dirty. So the node waited 250 ms before it let that truncation go first, and all four machines with it.
A file that has been stored to now waits 50 ms. For any other, a slow drop is more likely a want of cores, and going first can cost a reader elsewhere a page (W10).

| Wait | Seeds | Edits in 10 s | Median of the longest rounds | Longest with no bar | With a bar |
|---|---|---|---|---|---|
| 250 ms | 528 | 53 | 1.96 s | 3.31 s | 10 seeds |
| 50 ms | 192 | 78 | 1.23 s | 2.17 s | 3 seeds |

`cachestat` could count the dirty pages, from Linux 6.5 on. That was not built.

**Ten were K52,** whose 3 s are all of the test's limit. In the one that was traced, a second machine's truncation was waiting for the token, and Linux takes no size meanwhile. The test now leaves those 3 s out of a round in which a growth was barred.
To end the wait itself, the manager would have to say that the circle is certain, which takes a new message. The bar would stay.

# What Linux does not let the write path cure

Each of these was a known issue. Its argument was checked against the source of Linux 6.12, and the safest behaviour that is left was chosen. Another model then read `fuse_write_flags`, `generic_write_checks_count`, `fuse_file_fallocate`, `fuse_fill_write_pages` and `fuse_get_user_pages` again, and found them as described. It did not check S8 or H19. [The manual](../docs/limits.md) has them in plain words.

## The flags of an asynchronous write (L8, W18)
`generic_write_checks` puts the kernel's size in the place of an append's offset, and `fuse_write_flags` sends only the descriptor's flags and the wish to sync. So an append and a write in place at the same end give requests that are equal in every bit.
That matters only if another machine has moved the end. The node then has three choices, and each is wrong for somebody: append, write in place, or fail.

| Descriptor | Answer in doubt | Why |
|---|---|---|
| Without `O_APPEND` | `EAGAIN`, and then turns at the token (W18) | To write in place would overwrite a save. `ring_appends_are_refused.py` had 2 of 400 refused: one for each machine, before the turns began. |
| With `O_APPEND`, after it has once written in place | `EAGAIN`, and the same turns | This is new. Such a program uses `RWF_NOAPPEND`, and so either reading is likely. `noappend_entry_reused.py after_another` appended without it. |
| With `O_APPEND` otherwise | Append (L8) | See below. |

**`EAGAIN` for every doubt was considered, and not built.** The request of `noappend_entry_reused.py` equals that of `copy_after_an_overtaken_append.py`, an ordinary append which must succeed.
Every program that shares a log through io_uring would get errors with no fault. On the old mount a like rule refused 354 of 3,958 such appends ([L8](bugs/L8-append-flags.md)).

**The old mount read the caller's ring,** and so passed `ring_appends_are_refused.py` and `overtaken_ring_append.py`. That is no cure: an entry may be used again as soon as it has been submitted.
It put a plain write in the wrong place in `ring_write_beside_its_twin.py same_file`, which passes now, and it still refused `entry_reused`. Its attempts to tell those apart had failed ([W18](bugs/W18-ring-appends-are-refused.md)). An error is better than a silent wrong place.

**Two forms had a cure after all.** `writes/overtaken_write_with_flags.py` shows both.
- AIO's control blocks stay in the caller's memory during `io_submit`, and Linux carries out one at a time. So the node reads them (`mount/linux/submissions.rs`), and believes them if all the call's writes agree.
  An errand does that, since it can wait for the caller's address space.
- A write through `O_APPEND` at the kernel's very end was taken for an append with no look at its call. With `RWF_NOAPPEND`, it then landed behind another machine's unsaved append. Every write through `O_APPEND` is now looked at.
  An append of 100 bytes took 17, 17 and 17 µs before, and 29, 32 and 29 µs after (medians, development builds, in turn).

## The position after an append (W3)
The same step chooses the position before any request, and the answer carries only a count. The old mount put three forms right by tracing the caller. To fail the append instead would give errors to every shared log, for a position that its writers seldom use.

## Strays (W52)
`fuse_perform_write` zeroes from the kernel's end and copies into the pages before it asks. [strays.md](strays.md) has the rule that hides those bytes, and the fill that is refused where nothing can. Write-only handles are now direct, and make none.

## Holes (L33)
`fuse_file_fallocate` keeps faults out only for DAX, and clears the range after the answer. The node hides the hole until its caller is seen to have finished, which it cannot see for io_uring, a loop device or a 32-bit program.
Such a call lost a store in one of two runs of 385 holes. It now gets `EOPNOTSUPP` if the file is open for reading and writing on that machine, and such an `open` waits for its end otherwise.

No request tells of a mapping, so an open handle has to stand for one. Sparing files that have had no page would leave the first hole of a new file, which is where `in_new_files` lost stores.
A loop device goes on without discards. A node without privilege may see no call at all, and refuses none.

What is left is a store of the very byte that the hole has replaced, into a page that is written back before the call returns. That equals a page which has yet to be cleared.

## Memory that cannot be pinned (B17)
`fuse_get_user_pages` fails before any request is sent, so the node never hears of the call. The only cure is a cached handle. For a log that would trade a clean error for strays, and [the rule for handles](cached-or-direct.md) makes the same choice for all write-only ones.

## Waiting writes with nowhere to go (S8), which is no limit after all
The kernel has one queue for the mount. A write's bytes come with its request, and no request can be put back. To get at what lies behind it, the reader must keep those bytes or fail the call.
With a user's 384 MiB of memory taken and `/var/tmp` full, only the second is left.

The old mount passed `writes_beyond_a_share.py full_disk paused` because nobody read the queue while its node was paused. The keeper could stop reading too, once its sweep has ended.
But a killed program's `FLUSH` is a forced request, which waits even unread. So one user's threads would keep every other user's killed programs from ending, against P16. The error goes to the user who has gone beyond his share.

**That argument was wrong,** as [its check](limits-checked.md) found. From Linux 6.9, `fuse_resend` puts requests back, and the bytes of a plain `write` can be read again from its caller. Neither has been built, so S8 is open.

## A lowered `max_background` (H19)
`fuse_request_queue_background` keeps a fill in the kernel once that many are out, with its pages locked. A sweep goes round only the pages of requests that it has seen, so it waits for a fill that waits for the sweep.
The mount asks for 65,535. `debugged_punches` has root set it to 1, and passes as `with_the_usual_room` otherwise. The node could write the setting back, but only by overruling root, and only after a hang had begun.
The check added that programs could use up all 65,535 with reads ahead. That was not run.

## Refusing overtaken appends was built, and is worse (L8, W3)
An audit of the limits held that both are bugs, since an error would cure them at a price. So they are now known issues, and that price has been measured.
The commit "Refuse every append that another machine has overtaken" has both cures, with the turns of W18, and the next removes them. An append through io_uring that is not at the true end gets `EAGAIN`, and a plain one `EINTR`.

It does end L8's case, and W3's two that were run got an error in place of a wrong position. But three machines that share a log with plain `O_APPEND`, and no fault, fared as follows. Each cell is one run, on a busy host.

| Mean pause between a machine's appends | io_uring, without | With the cure | `write`, without | With the cure |
|---|---|---|---|---|
| None, for 3 s | 0 of 2,472 refused | 3 of 267 | 0 of 3,729 | 3 of 556 |
| 50 ms, for 3 s | 0 of 137 | 3 of 86 | 0 of 174 | 3 of 93 |
| 2 s, for 24 s | 0 of 40 | **11 of 34** | 0 of 37 | **12 of 36** |

The turns do hold a busy log to one refusal for each machine, at a seventh to a ninth of its speed. A quiet log is worse off: the turns end after a second, and another machine's append stays unsaved for just as long. So a third of its lines are refused, and few programs look at the result of a write to their log.
The `fixed` case `copy_after_an_overtaken_append.py` failed too. Our first run counted no refusal of a plain `write`, since Python repeats that call by itself.

| Also weighed, and not built | Why not |
|---|---|
| Turns for as long as the log is open | Idle machines would pass the token round for ever, with their inodes locked in between. |
| Commit each doubtful append at once, if the saved size is still its offset | Only calls that truly overlap would be refused. But each append would cost a commit, and a busy log's writers would still get errors. |
| Have io_uring repeat a short write | From memory of its source, a worker takes that for final too. |
| Set the position afterwards, through a copy of the descriptor | `lseek` with `SEEK_CUR` sends no request, so nothing could keep the program from asking first. |

# One writer for each file

## The problem
The old client let any number of machines buffer writes to one file. Whether a late write might land was then decided by guesses: which program had made it, whether that
had been killed, and whether the bytes beneath it had changed. L23, L28, L49, B11 and H25 were the counterexamples, and each earlier cure had made another.

## The design
It is xFS's. `protocol/meta/src/writing.rs` has the table of tokens. Three things are added for faults.

- **The basis.** The shard records the versions at which a file's contents last changed, last changed otherwise than by an append, and were last emptied. Writes that outlast
  their token resume only if nothing has overtaken the version that they rest on. Otherwise the file is *fenced*: they go, and its handles fail.
- **The mark.** A node is listed on the file before it takes a write. A mark whose lease has ended counts as a loss, and a file with a loss replaces no other.
  The record is that of level 4, so marks from before an upgrade need no conversion.
- **One task for each file** makes all its commits and calls about tokens. None can overtake another, which removed the old client's stamps and its own record of losses.

## Choices
| Question | Options | Chosen, and why |
|---|---|---|
| What fences a late write? | The inode's version; a record of its own | The record. The version also rises with `chmod` and `rename`, so rotating a log would have cost an absentee its lines. It costs one small row for each file. |
| Are tokens durable? | In the log; in the manager's memory | In memory, and told to a new manager in the roll call that it makes anyway. A handover between two marked nodes then costs no entry. |
| Do appends leave a mark? | Never, as first designed; until `close`; until the log is at rest | Until it is at rest, which is a second after the last append. With none, a file that `>>` builds could be published without its end. Until `close`, every dead render's log would refuse to be rotated over `log.1`. |
| When is a mapping marked? | When its stores get Write, as first designed; at the first fill; at an `O_RDWR` open | At the open. The first let another machine publish zeroes for a dead node's stores, and failed two ported tests. The second misses pages that the kernel has kept, or got from a `write`. The price was one commit for such an open, and B9. [It is now set with the first page](names-and-marks.md), wherever that comes from. |
| Does a second run mend a file? | Only by emptying it; also by opening it after the loss, and writing | Both, as before, or `wget -c` and `rsync --append` would end in `EIO`. So an open for writing always asks the manager. |
| How long may a recall take? | 15 s; for as long as the holder stores segments | The second. 120 MiB at 40 Mbit/s takes 30 s, and the end of its lease would cost a healthy machine its locks. |
| Where does a writer wait for a slow file's sweep? | In its turn at the file; before it | Before it, since readers take turns too. |

## What a save costs
These are the commits that are waited for, counted on simulated disks with a sync of 100 ms.

| | `O_WRONLY` | `O_RDWR` |
|---|---|---|
| Create, write, close and rename | 3 | 3 |
| Ten times `write` and `fsync` | 21 | 11 |

The create brings the token, and the closing commit returns it. With `O_RDWR` a mapping may outlast the `close`, so the mark goes only at the release. That commit kept the disks busy just as the `rename` came, which made four.
It now waits for 5 ms. An `fsync` through `O_WRONLY` clears the mark, as it always has, and so the next write must set it again.

## Times (W30, W33)
`make` needs a save to look later than the last read of its old bytes. Git needs `fstat` before `close` to agree with `stat` after it.

| Option | W30 | W33 | Cost |
|---|---|---|---|
| The time of the last write, as before | Up to 1 s early, and more in a fault | `ctime` moves | |
| The time of the commit | Cured | Both times move | |
| That, and every `stat` saves first | Cured | Cured | A commit for each `stat`, and SQLite makes many |
| **The commit's time, unless one has been shown. A shown time is committed 20 ms later, unless a write has voided it** | At most 20 ms and one save early | Cured | None for a steady writer: 100 writes with a `stat` after each make one commit |

That dated an *output* after an edit which had followed its last write, and during a cut it moved a time that had been shown. So it has been undone, with its 20 ms.
A save bears the time of its last write, and the manager dates it later if another machine has used the old version since ([W30](bugs/W30-a-save-is-dated-before-it-was-seen.md)).
The token makes that rare, since a cached read waits for the save. A reader tells the manager of its last read as it gives a token back (`fs/session/uses.rs`).
A query for Map counts as a read only after the writer's recall, or each waiting reader would misdate the save for which it waits.

**A change of times** (N146) first has the other machines save. To take the Write token for it would drop every reader's pages, and two such calls would wait for each other's commits.
It costs a call only if the node has neither Write nor the inode's token.

**Left** (W30). A reader that has used its cache, and is away at the save, reports nothing. Withholding the inode's token until a marked file has been read would cure that, at the price of a call for each `stat` of a dead writer's files. That has [since been built](bugs/W30-a-save-is-dated-before-it-was-seen.md#a-reader-that-is-away-at-the-save-fixed).

## What failed
The first version passed 189 of 200 seeds of the simulator, and 183 of 203 ported tests. No seed gave a wrong answer.

- **Two writers livelocked, with no fault** (nine seeds). The token table distrusts a grant if its token was let go of while the call was in flight. Nodes that take turns are always asking when their recall comes,
  so each got Write without Map, queued for Map behind the other, and lost Write. Grants that were asked for are now compared with the recall's serial. That also cured two seeds' stalls of 6 and 8 s.
- **Each handover cost 50 ms,** since a recall waited that long for a grant that it might have overtaken. Five real nodes that looped over `open`, `pwrite`, `fsync` and `close` took 178 ms a turn.
  A recall now waits only after a grant has truly been missed. The simulated loop is held to 15 ms for each handover.
- **An appender that asked for Write deadlocked.** Its request was in line behind the recall of its Append, which waited for a commit by the task that was asking. A request now gives way to any commit that a recall needs.
- **A reader's arrival stranded an appender's stores,** so that the next writer fenced them, with no fault. They now stay under Map, or go in a parting commit.
- **A sole appender showed its unsaved appends at offsets that they did not get.** The guess was that a token made their place certain, but another's append can come first after any lapse.
  They are committed before they are read, as in the old client, so reading them on a full cluster still fails (W12).
- **`sync FILE` beside a steady writer on a slow link never ended.** It was a query, and each repeat began a new drain. It is now a change, whose repeats find the first one's receipt.

The third and fourth were found by one test, in which three nodes store, write, append, resize and sync one file at random. The simulator's workloads never mixed those on one file.

## The model
`lab/model/src/tokens.rs` has two nodes, three edits and two faults: 989,552 states, in 11 s. It checks that no write lands on a later save, no page in use is stale, no file with lost writes replaces another,
and no error comes without a fault. Each of 14 rules is left out in turn, and each is missed.

Its first counterexample was a fault of the model, but pointed to one of the code. A node could get its token back while its kernel still had dirty pages from before a lapse, and lose it again to a recall, which
does not wait for those. They would then have landed on the next writer's save. Such a recall now strands them again.

## On real nodes
Each case of `lab/bugs` for these bugs was run once on the new mount, at 85d5a511.

| Bug | Outcome |
|---|---|
| L23, L28 | No late write in nine cases. In `live_stores_beside_one_that_exits`, an overtaken absentee's `close` fails, as the contract now says. |
| H25 | 149 MiB after 10 s of two machines storing, where 316 are allowed. |
| B12 | 247 MiB beside a mapping of 120 MiB, where it had been 346. Its other two loads were not measured. |
| W30, W33 | Not shown. `close` moved the change time by 0 ns. |
| L30 | No unlock succeeded after a dropped store. But an unlock on a full cluster fences its user's unsaved mappings, so their programs get `SIGBUS`, and the scripts that wait for those programs fail. |
| L49, W19 | They show. See below. |

The outside checker and the scripts then found two more.
- **Another machine read half of an append,** with no fault. The kernel had split it, and a flush sealed the batch in between. A flush that lacks the inode's lock now waits for the next piece, or gets that lock first. It gives up after a second.
- **A clean stop left marks** on files that were open `O_RDWR`. It now drops their pages, after which the marks can go. A later fill marks the file again.

## Two mappings of the same bytes (L28)
Every test of a second run had it `write`, or had the first one's node away. With both storing to mappings on healthy nodes, the killed job's older bytes were kept in 44 runs of 60 (`second_run_stores_too.py`).
Both kernels have a dirty page, Linux says of neither when it was stored to, and whichever commit comes second wins.

| Option | Verdict |
|---|---|
| **An open for writing has the file's other mappers save first.** | Chosen. None of 60 since. It costs a round trip, and only if another machine has pages through an `O_RDWR` handle. If that one has just died, the open waits for its lease, as a write would. |
| Let only one machine have pages that can be stored to. | Databases open `O_RDWR` to read, so their readers would take the whole file from each other. Not built. |
| Drop a killed program's stores. | The kernel does not say whose they are, and the old mount lost live programs' stores that way (L44). |

If the second machine had the file open before the first stored, the older bytes still won in 22 and 47 runs of 60. The old mount kept them in 13 of 20 if the second run opened afterwards, in 17 of 20 if before, and also if the second run used `write`.

## What is left
- **B9.** No request says whether a page has been stored to. So a file that a dead machine had open `O_RDWR` and had read, or had written and not closed, replaces no other until it is touched, and fails one `fsync` elsewhere.
  That trigger is wider than the old client's, which needed a mapping. But only a `rename` that replaces a file is now refused.
- **W19.** After a refused `rename`, the node refuses for ten seconds to empty the target while the part is open. That stops `shutil.move`. A plain `cp` of the part is a read like any other, and by the contract a part can be moved to a free name.

## The old client's tests
They run on the new client, with the same seeds and limits, except for these.

| Tests | What became of them |
|---|---|
| `reservations`, `size_holds`, `a_debt_that_no_program_waits_for…`, `a_write_that_needs_a_hole…`, `a_page_whose_earlier_contents_are_unknown…` | They tested machinery that has gone. The one about a clean stop is in `situations`. |
| `unheard` | Telling the kernel is now `protocol/vfs`'s work. |
| `long_reads`, but for the three in `reads` | The contract promises one version for each request, which `busy_files` tests. |
| `killed`, `late_stores`, and those of `lost_writes` about killed programs | A killed program's writes are like any others. `late_writes` tries each way of writing against each way of saving over it, and `tokens` has the two about waits. |
| Those that keep one program's writes while another's to that file are dropped | A file is fenced whole: `another_users_writes_to_a_file_fail_with_those_of_one_who_has_lost_a_lock`. |
| `each_handle_that_was_open_hears…`, `others_do_not_mend…`, `not_even_if_its_manager_has_no_mark…`, `with_a_crowded_record…` | The node keeps no record of losses. Every handle for writing fails for good, and others hear once, from the manager, as `EIO`. |
| Those that refuse a new name, a link or a directory's move | By the contract these succeed. The tests now check that, and that the mark goes with the file. |
| Those that refuse reads to a lost lock's holder | By the contract it reads the latest save: `the_holder_of_a_lost_lock_reads_the_latest_save_and_none_of_its_own_writes`. |
| `a_file_that_was_only_opened_is_not_held_back` | It holds for `O_WRONLY` alone (B9). |
| `a_writer_with_a_sick_link_holds_up_no_second_run_for_long` | The second run must now wait for the first's lease. Its limit was 3 s for a live program and 15 s for a killed one, and is 5 s for both. |
| `a_second_run_is_not_blamed_for_the_writes_that_a_slow_link_has_cost_the_first` | The second run waits until those are saved: `a_writer_that_needs_half_a_minute…`. |

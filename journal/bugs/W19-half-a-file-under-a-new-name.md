# W19: a part of a file gets a new name while its writer is away

**Found by** the fourth outside check of the promises.

**How it showed.** In [the fourth check of the promises](../promise-checks.md), at c70d9e9, one node had unsaved writes to a file when it was paused, cut off or killed. Another renamed or linked the file to a free name, which succeeded,
and read only a part of it. D35 says that a file which is renamed into place is whole, whether it was closed first or not. No saved data is lost.

**Cause.** It is the price of the partial cure of [B9](B9-refusals-where-nothing-was-lost.md). At 555469e those calls gave `EIO`, but so they did for files that had lost nothing. A `rename` over another file was still refused.
It had been allowed so that a dead machine's log could be rotated, on the view that a free name harms no saved version. That view was wrong. Programs remove the old version or move it aside, and then rename the new one
to what is by then a free name. And whoever waits for a frame takes its name for the sign that it is whole.

**Fix.** A writer that has gone now counts exactly as one that has dropped writes (`client/writer/others.rs`), so the second kind of mark is gone. A `rename` or `link` fails until the writer is back with its writes,
an `fsync` has reported the mark, or the file has been accepted or made anew. A `rename` of a directory above it fails once. Waiting instead would let a dead machine stall others for ever.

**Tests.** `outside/half_a_frame.py`, which fails with the earlier program. In `other_writers.rs`, `a_file_whose_writer_has_just_gone_gets_no_new_name_until_an_fsync_has_said_why`,
`nor_the_name_of_a_version_that_has_been_removed_or_moved_aside` and `so_is_a_directory_above_a_file_whose_writer_has_gone`.

**Cost.** Availability: the log of a machine that has died is rotated only after `sync FILE` or `touch FILE`, and B9's needless refusals now cover every new name. No call is slower.

## Another file under the old name
**How it showed.** While a `rename` waited for one file's writer, another node removed that file, made a new one of its name, and died with unsaved writes. The `rename` then put the new file in place.

**Cause.** Its second try said only that the writers had been looked into, and not whose.

**Fix.** It now names the file (`vouched_for`), and the manager refuses any other that has writers. The client then looks into that one. On the wire, that field takes the place of a flag in `Link` and `Rename`.

**Test.** `nor_does_one_that_takes_the_old_name_while_the_rename_waits_for_another_files_writer`.

## Review
A node was killed with 18 files open, and ordinary programs then ran on another. `git commit`, `gc`, `checkout` and `branch -m`, `rsync -a` and `-ab`, `rm -rf`, rotation by copying and emptying, and rotation after a restarted service
had appended all worked. `mv`, `git mv`, `cp -l`, `sed -i.bak` and `gio trash` of a marked file gave `EIO` and changed nothing, and `mv` did not fall back to copying. A directory with three such files was refused once, and not three times.

The loop of a `rename` whose file is exchanged was read, and nothing was found. A directory needs no such check, since the `rename` that puts it under the old name has searched it.

## The second `rename` of a directory
**How it showed.** A `rename` of a directory failed only once for each marked file below it. So a loop that retries, or a second person, published the part.

**Cause.** The error cannot name the file, and it was feared that one dead machine's log would hold every directory above it for good.

**Fix.** A new path is refused for as long as a new name would be, so the mark has one state fewer (`client/changes/vouch.rs`). The node's log gives the paths of the first 16 such files at each refusal, and says what to do.
`sync FILE` accepts one, and so does removing, emptying or, for another machine's loss, touching it.

**Tests.** In `other_writers.rs`, `so_is_a_directory_above_a_file_whose_writer_has_gone_unless_that_is_accepted_made_anew_or_removed` and the two before it. `a_new_name_for_such_a_file_is_refused_until_an_fsync_has_said_why_and_so_is_a_new_path`
for a node's own losses. `writes/morning_after.py` also looks for the path in the log.

**Cost.** Availability: a directory above a dead machine's unsaved file cannot be moved until somebody has dealt with that file. A node with a loss of its own that no `fsync` has reported lists the whole tree at each `rename` of a directory (reasoned).
`LossMark` has lost a flag, on disk and on the wire, and `WriterNote` a case.

### Review
Live writers hold no directory back. Above twelve that wrote, appended and stored on three other nodes, 146 renames all succeeded, and the slowest took 0.14 s.
After a crash, an ordinary user got past a marked file that he could only write, and one that he synced through a hard link elsewhere. A file that had been removed while it was open held nothing back.

**He cannot get past another user's private file.** He can neither sync, touch nor remove it, so its owner or root must. So whoever may make a file in a tree, and can cut his own machine off, can keep that tree from being renamed.
That was kept: to pass over files that the caller cannot open would publish a part of whatever a render account has written.

## Programs that copy
`shutil.move` copied a marked file, and a directory with one in it, and removed the originals. It copies after any error, so no other error helps.
To wait instead would hang each `mv` for as long as a dead machine stays dead. To refuse its reads would make a dead job's log, and a database's hot journal, unreadable.

**Fix.** The node remembers its last 1,024 refused renames (`client/changes/copies.rs`). The same process may not make or empty that target while the original still lacks writes, and is open or is a directory. No time limits that.

**Tests.** `writes/move_that_copies.py` published three parts of three on 0.2.0, one of them over a saved version. In `other_writers.rs`, `nor_does_a_program_that_copies_when_its_rename_fails_publish_a_part`.

**Cost.** A program that wants that part must copy it to another name, or accept it first.

**What is left.** A copy by another process or to another name is like anybody's, and is allowed. The new mount refuses only a copy over a file, and only for ten seconds.
An independent test of this fix also published a part by reading it first, and by `shutil.move` onto a symbolic link. `writes/copies_that_still_publish_a_part.py` has them all, and is expected to fail.

## The last two ways: fixed
[A guess that was too wide](../new-names.md#a-guess-that-was-too-wide-n210) had covered a copy by way of a temporary name, and one through a symbolic link. These were weighed in its place.

| Rule | Verdict |
|---|---|
| Nobody reads a marked file until it is accepted | It needs no guess, but the manual says that it can be read. A database could not recover from its journal, and a scene that a dead machine had merely opened with `O_RDWR` would fail every render (B9). |
| What a reader of the part writes is marked too | That is N210 again: a job reads the part, and its own whole output is refused. |
| The refused name is refused to every file of that thread | So a job could not do the work again and publish it. |
| **The refused name is refused to the part's very bytes** | Built (`fs/client/copies.rs`). That `rename` would have just the effect of the one that was refused, whatever the program means by it. |

The bytes are compared only if this node has refused that name, the part still lacks writes, and the sizes agree. A job that makes the same bytes again is refused until the part is removed or accepted. Empty files are spared.
A copy in place empties its target before any byte is known, so it still goes by signs. The refusal now also remembers the files to which its target leads, if that is a symbolic link.

**What is no bug.** A program may read the saved bytes and write them under another name, on another machine, or without having tried a `rename`. Each of those calls is answered rightly, and the new file has all that was written to it.
Only a refusal of the `read` could stop that. A local disk after a crash lets even the `rename` through.

**Tests.** `copies_that_still_publish_a_part.py roundabout`, and `nor_does_a_copy_get_that_name_by_way_of_another`.

## Equal bytes alone are no copy
`morning_after.py` has two programs write equal files, one of which may lack writes. Once that one had been refused a name, the whole one was refused it too.
A file now counts as a copy only if some program on the machine has had the part open since the refusal.

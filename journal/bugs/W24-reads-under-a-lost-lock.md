# W24: the holder of a lost lock read other files with no error

**Found by** the fifth outside check of the promises.

**How it showed.** In [the fifth check of the promises](../promise-checks.md), at b05fa11, a transaction of LMDB on a paused node saw rows that did not agree with its own total.
The same happens with no database. `flock --shared lock sh -c 'cat a; cat b'` gave the old `a` and the new `b`, and exited with 0, when its node was paused between the two and another machine changed both under that lock.
D39 says that a read under a lock that was lost fails, and U8 that a pause never costs a right answer. No saved data is lost, since such a program can change nothing.

**Cause** (read in the code). After a read, `Reader::check_locks` asks only about the locks of the file that was read. [L10](L10-lost-locks-guard-nothing-else.md) made a lost lock stop its holder's changes to any file
(`Session::check_author`), but not its reads.

**Fix.** The holder of a lost lock is refused whatever may have changed since (`client/session/sight.rs`). That covers `read`, `lseek`, copies, listings, lookups, `stat`, user attributes and page fills. While the lock is in doubt, those wait.

Refusing it everything would have been simpler. But it could then not reach or run `flock --unlock` on the mount, and each mapped library that it shares with other programs would end them all.
Times cannot tell what has changed, since they come from the changer's own clock. So each change carries the version of its client's map, and an inode keeps the highest as its *stamps*: for its contents, for its names, and for any change.
A lock has the version under which it was taken. The next holder is not given the lock until its own map shows that the old lease is over (`Session::await_news_of_ends`), so its stamps are higher.
A stamp can be higher needlessly, as for a file that the holder itself wrote after some other node had joined.

A lookup that finds a name never fails. `fuse_dentry_revalidate` would take that for the name's removal, and unhash it for every program, so that a stranger's working directory would seem deleted.
The holder is refused at the check of permissions, the `stat` or the `readlink` that follows.

A process is looked at only while a lock is lost or in doubt, and a stranger to it at most twice a second. The special case for the readers of LMDB and SQLite ([L25](L25-stale-shared-memory.md)) is gone, and its tests pass without it.

**Tests.** `outside/reads_under_a_lost_lock.py` showed the bug. `outside/looks_under_a_lost_lock.py` tries thirteen kinds of look as the holder and as a stranger, and unlocks with a tool that is stored on the mount.
`the_holder_of_a_lost_lock_is_shown_nothing_that_has_changed_since_and_all_else`, in the client's `holders.rs`. The planted bug is `changes-bear-no-stamp`.

**Cost** (reasoned). Formats: three numbers in each inode, and one in each change and intent. Taking over an absent node's lock can wait for one more map.
While a lock is lost, its machine looks at each program that reads something new, and its holder's listings and failed lookups ask the manager. A program whose SQLite index has gone to another machine now gets `SIGBUS` where it may have got `EIO`.

## Changes while looks are slow
**How it showed.** One program made the node's looks slow. Another made a directory, was sent the descriptor of a lost lock, and could make a second.

**Cause.** While the node rests from slow looks ([S7](S7-a-look-at-an-epoll-hung-the-node.md)), every program's changes went by a verdict that was up to half a second old.

**Fix.** Only a process that was itself slow to look at goes by such a verdict (`Session::changes_for`). Any other is looked at for each change, as it is when the node is not resting.

**Test.** `strangers_to_a_lost_lock.py sent_beside_slow_looks`. Three of its eight programs made their directories before.

**Cost** (reasoned). Those quick looks. No format changes.

**Review.** With the fix undone, the test failed in 5 runs of 7, since a change must fall within a rest. With it, the test passed 11 of 11 on busy cores.

## What is left
| Form | |
|---|---|
| Other programs cannot map a changed file that the holder has open (`looks_under_a_lost_lock.py shared_pages`) | **Forced** if the holder has mapped it. A machine has one copy of each page, and `filemap_map_pages` and `filemap_splice_read` use it with no request. So the choice is between a wrong answer to the holder and none to its neighbour. Waiting would keep the page locked, and so hold up every save to the file, for as long as the holder lives. If the holder only has it open, it could still `sendfile` it. |
| A stranger that is sent the lock's descriptor reads for up to half a second more | Not tried. It would take a look at each read. |
| One that is itself slow to look at can change files for that long (`strangers_to_a_lost_lock.py sent_with_slow_looks`) | **Tried** in two ways, on a busy host, with a stranger that had 8,000 descriptors and a neighbour in the same directory. Each makes 111 to 320 directories in 5 s. With a look for each change, each made 37, and the node has no rest, which can cost it its lease (S7). When changes to names waited for the rest to end, the case passed its one run, but each made only 21 to 31. Each `write` would have to wait so too, for as long as some other program's lock is lost. Neither was kept. |
| On a node that is not root, the holder can `stat` a changed directory | Forced there. Only the caller's kernel stack tells that from the check of a path, and refusing both would refuse every path. |
| A machine that only tests the lock, and then changes files without it, may stamp them too low for a moment | Not tried. Such a machine does not have the old lease struck off in other shards either. |

## Review
Four holders of shared locks each read two files that a waiting rival had changed as soon as it got the lock. Their node had been paused, killed, stopped cleanly, or paused while another node was killed. All 48 reads failed, as they should.
Refounding was only read: versions leap ahead there, so stamps stay in order. Moves of shards were not tried.

Writers and readers of SQLite, in the modes `delete`, `truncate`, `persist` and `wal`, ran on four machines through 25 pauses and kills. No snapshot was inconsistent, no commit that had succeeded was lost, and every database was sound.
One call said that its database was malformed, which is also SQLite's word for a read that gives `EIO`.

`looks_under_a_lost_lock.py shared_pages` had once printed nothing for 75 s. That has not recurred, and reading the wait of a fill showed no way to miss a change of locks.
It was in the minutes of [H17](H17-the-runner-aborted-other-mounts.md), when other cases waited 90 s for clusters that did not start, which is the likely cause.

## Tests of narrower forms
`outside/beside_a_lost_lock.py new_acl` shows a holder the ACL that the next holder has set.
In `a_holder_is_not_shown_what_was_changed_just_after_its_lock_was_found_free`, it reads what a machine has saved that only tested the lock. That did not show in 16 runs with all other links whole,
so the test cuts one link of that machine. Both are expected to fail. No test was tried for `stat` on a node that is not root.

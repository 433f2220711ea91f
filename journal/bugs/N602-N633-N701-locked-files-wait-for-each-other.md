# N602, N633 and N701: locked files wait for each other

Found at `40c8c4e3`: N602 by an independent record of clients' requests, N633 by a test of a studio's programs, and N701 by a review of the design. None needs a fault.
All three come from the rule that keeps a locked file in step with its journal ([N21](N21-cut-corrupts-an-unsynced-sqlite-database.md)).

## How they showed
- **N701.** Two jobs of one user each locked a file and wrote here and there in it. That took 7 to 11 times as long as without locks, with 199 commits for 200 writes.
- **N633.** Four or more jobs with SQLite databases of their own, in WAL mode, all stood still for 10 to 20 s at a time.
- **N602.** Two machines mapped two files, and each locked a different one. Both stood still for 28 s, a lease was ended, and stores were dropped with `EIO`.

## Causes and fixes
**N701.** The rule went by the user, and a farm runs as one. It now goes by the **process, with its ancestors and descendants** (`fs/session/kin.rs`). Those count because a descriptor or a mapping is inherited, and Linux does not say who has stored.
Threads are looked at only when two different ones of one user have to be compared, by the look that lost locks use, without its descriptors. The answer lasts half a second. A thread that cannot be seen counts for all of its user, as before.
The review also proposed to keep the rule for SQLite alone. The manual promises it for any locked file.

**N633.** A write that ends with a page may be a first piece, so its save waits for the inode's lock. The next write had that lock, and waited for the other job's save, which waited likewise.
A request that does not continue the last write now ends that call as it arrives, before it waits for anything. N701's fix would have hidden this for separate jobs, and left it for threads.

**N602.** A locked file's commit waited for its journal, whose stores had no token. The other machine could give that up only by a commit of its own locked file, which waited in the same way.
While a locked file is being recalled, its journals' stores now make a parting commit, which needs no token and waits for no other commit. The order is kept.
A trial had instead left out every file that has only stores. That ends the circle too, but saves a database before its mapped journal.

## What is not ordered, as before
Stores that are still only in the kernel's pages. To collect them before each commit of a locked file would need a walk of all open files, and would wait for ever behind a truncation of the journal, which itself waits for that commit.

## Cost
One errand for each writing thread every half second, while two threads of one user have unsaved writes and one file is locked. A program that is no kin of a locked file's writers no longer has it saved first, which the manual never promised.
N701's 200 writes now take no commit. The script that had shown it took 0.70 s with locks and 1.13 s without, on a crowded host. No format changes.

## Tests
`lab/kernel/tests/kernel/journals.rs` has both circles. The client's `journals.rs` checks the order through a cut, for a written and a mapped journal, by the writer, its thread, its child, an ended thread and another job.
On real nodes they are `writes/jobs_with_locked_files.py`, `databases_wait_for_each_other.py` and `stores_to_each_others_locked_files.py`. Three attempts to force N633 on real nodes without SQLite passed without the fix, and were dropped.

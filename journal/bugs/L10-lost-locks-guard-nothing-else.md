# L10: the holder of a lost lock went on changing other files

**Found by** the first audit of the code, in its part on real programs.

## How it showed
After one pause, SQLite's stale journal was saved, and undid a healthy node's commits (`programs/sqlite_after_pause.py`). LMDB lost a commit and hung, on a single machine
(`programs/lmdb_after_pause.py`).

## The causes
Only the locked file was guarded. The machine's other programs could take the lost lock. And stores to a mapping were dropped, after which it silently showed older bytes.

## The fix
- **A lock that nobody has contested is given back** (`session/reclaim.rs`). The manager keeps a lapsed lock on record until it grants one that conflicts, so no count of grants is needed.
  Until it has answered, the holder's changes and its reads of the locked file wait. Without this, the rules below would stop any program with an idle lock after every pause.
- **The holder of a lost lock changes nothing** until it gives the lock up. [L9](L9-locks-released-before-saving.md) says who the holder is. Each change is sent under one lease only, and is judged again before
  it is sent under the next. Hearing of the loss is not enough: SQLite answers an error by rolling back, which removes the journal of the next holder.
- **An unlock fails if its lock was lost and the program has not heard** (L22). A program that stored to a mapping made no other call that could fail, and took its update for made.
- **A lost lock keeps out the machine's other programs.** This takes back a choice of [lost-locks.md](../lost-locks.md).
- **A mapping that has lost stores is not filled again,** so its program gets `SIGBUS`.
- **SQLite's WAL mode and LMDB are refused to a second machine** (`locks/shared_memory.rs`). They are known by the byte that each of their programs locks, and by the file's size or first bytes.
  Refusing every lock on a file that is mapped elsewhere would break locked counters, which work.

## Tests
The client's `holders.rs` and `locks.rs`; `holders.py` and `databases.py` on real mounts; the two scripts. The planted bugs are `lost-locks-stop-nobody` and `contested-locks-come-back`.

## Cost
Reasoned, not measured.
- A program that has lost a lock cannot save anywhere on the mount until it closes the locked file, and neither can its children. An idle one keeps its machine's other programs from that lock.
- Unsaved writes of a thread that has ended are dropped, with an error, when any lock on that machine is lost.
- Programs that only read a WAL or LMDB database on several machines at once are refused too. LMDB has `MDB_NOLOCK` for that, and SQLite `immutable=1`.
- `larkfs-lab check record` without `--locks` runs all its clients in one process, so one lost lock now fails them all.
- Formats: `Change::Reclaim`. A file's record of locks may hold up to 4,096 lapsed ones.

## Review
- A lock came back although `F_GETLK` had told another machine that it was free. A supervisor that tests a worker's lock would clear up after a worker that then carried on. Such an answer now costs the absent holder its lock
  (`a_lock_that_another_node_has_been_told_is_free_is_not_given_back`). The test for a shared-memory database asks that question, so it now looks at the file first: each shared lock of byte 0 or 128 alone costs a small read.
- No way was found, by reading, to give a lock back beside another holder: the grant and the forgetting are one record.
- An ordinary file is taken for a database only if byte 128 alone is shared and its size is 3 or a multiple of 32 KiB, or if byte 0 is and it begins with LMDB's number. No such program is known, but it would be refused on a second machine. `programs/lock_like_a_database.py` shows that.
- Three scripts of L1 and L2 had no rival for their lock, so they no longer lost it. Each now runs both ways.
- Both scenarios of `databases.py` fail on d214d2e: the first because a database stops making progress, the second because WAL mode is not refused.

# N974: a store saved one page of a killed write

Found by an independent test of the mount's latest fixes. 40c8c4e3 has it too, but far more rarely.

## How it showed
A program had stored to a mapping, and called `msync`. Another on its machine wrote five pages through `O_RDWR`, and was killed while the node had that write in hand and waited for a token. No node was away, and this was Linux 7.3.
After the writer had ended, the mapping showed all 20,480 bytes. A store then saved those of its own page, so the file kept 4,095 of them for good.

| Program | Runs of the case that show it | Kills that show it, in a longer test |
|---|---|---|
| 40c8c4e3 | 1 of 7 | 0 of 52 |
| 5d8b73bc | 2 of 4 | 34 of 40 |
| With the fix to N812 | 6 of 6 | 28 of 41 |

## Cause
The node answered a killed write at once, and left its pages to a purge. The killed program's `close` was to wait for that, and never did. Linux sends an interrupt with every request of a killed program, and the node gives such a `FLUSH` up: the writer ended 2.6 ms after its kill.
So the purge only raced with the exit. It mostly won while it was one drop, and lost once it had become a [survey](N812-N873-a-purge-dropped-pinned-pages.md) that starts processes and reads the file.

**A wrong guess.** We had written that a request which never reaches the node is purged before the exit, in 877 tries of 877. With the cause known we forced that form too, and it showed in 9 kills of 9.

## Fix
1. **A write in hand needs no purge.** The node knows its pages, so it is refused as any other write is: they are dropped first, and then it is answered (`vfs/writes/kills.rs`).
2. **If one of those pages was dirty, the whole write is taken as stores.** It may have overwritten a store there, and the saved bytes would then be neither the store nor the write. That is done only if the node has had the Map token since the write came, so it lands on no later save.
3. **A killed program's `close` waits for the purge** of a request that never arrived, for up to 3 s from when that was due.

| Other cure | Why not |
|---|---|
| Accept the write, and let it go on to its token | Another machine may save those bytes after the kill and before the token comes, and P7 forbids landing on that. |
| Take every such write as stores, and answer with success | Linux would go on to the call's next piece, and take that request back, which is the harder case. Files that have no stores would also get their lack of order. |
| Only step 3, for both forms | A survey can wait for the very machines that the write was waiting for, and a killed program must not. |
| Fence the file in place of step 2 | It would drop all stores to a file because one program was killed. |

## Cost
A killed writer ends after one drop of its pages. If that waits for another machine, it ends after 0.25 s and the pages are left to a purge. A program that is killed with a request in the queue ends after the purges of the files that it had open, which took 118 to 174 ms for 32 MiB of mapped pages.
The pages of a killed write in hand now go even if a direct read has pinned them, which is [N874](N874-a-kill-can-still-lose-direct-input.md). No format changes.

## Tests
`kernel/store_saves_part_of_a_killed_write.py` forces both forms, and showed the bug in every kill before. `lab/kernel/tests/kernel/kills.rs` has steps 1 and 2.

# N643, N652, N732 and N781: An import trusted the order of times, and inode numbers

N643 was found both by an independent test of imports and by a review of the design, at `40c8c4e3`, and N652 by that test, which also suspected N732, as a later one showed. N781 was found during the fix. The manual admitted two more ways (J8).

## How it showed
Each gave status 0 with other bytes than the source's.
- **N643.** Directories were swapped, whose frames had equal sizes and times.
- **J8.** A file was rewritten with its time put back, and the server's clock was behind, or that was done to the copy.
- **N652.** The server's clock was an hour ahead, and a file was saved during the import.
- **N781.** A file had changed on the server, and Linux still had its old attributes.
- **N732.** Two subvolumes were shown as one file system. Different files with one number became one file, even with `--verify`.

## Cause
Bytes were compared only if the source's change time was later than the copy's. That puts two machines' clocks in order, and assumes that the path still leads to the inode that was copied. N450 had been one hole in it already.
The last walk looked for change times beyond the highest that the first had seen, and needed a horizon against wrong clocks.

## Options
| Option | Verdict |
|---|---|
| Doubt all below a directory that is newer than its copy. | The report's cure. It closes one of five holes, and a new file at the top would have the whole tree compared. |
| Always compare the bytes. | Right, but each night would read 40 TB twice. |
| Give the copy its source's change time, and test for equality. | Files from one archive share a tick, so the swap still passes. It also needs a new format. |
| Keep the source's number and change time in the copy's inode. | Any machine could use it. But it needs a new format and a new change for existing inodes, and would do nothing until the last node is upgraded. |
| **A ledger on the importing machine.** | Chosen. |

## Fix
No two times are put in order any more. A *fingerprint* is a hash of a path, its inode number, its size and its two times.
- The ledger (`import/ledger.rs`) has a hash of each fingerprint with the number, version and change time of the copy that had its bytes. Bytes are compared unless that very pair is in it. An entry can go out of use, but never become false, so a lost or torn ledger costs only time.
- The first walk keeps all fingerprints, and then waits for one tick of the source's clock, so that any later change shows. Whatever is copied, or found by the last walk, under another fingerprint is named.
- The last walk has Linux ask the server again (`AT_STATX_FORCE_SYNC`), and names what it cannot read.
- A source that keeps no change times gets no entries.
- Names are one file only if their sizes and times agree too. If more names agree than the file has, as in snapshots of a subvolume, they are refused.
- Directories are opened so that Linux mounts what is mounted on demand. That was only reasoned, as the kernel here has neither autofs nor NFS.

An import of an earlier release has left no ledger, so the first run compares everything, and mends it.

## Cost
These are 10,000 files of 2 kB, three runs each, in turn, with three nodes on four shared cores. The new command was a debug build and the old one not, so the cost is at most this.

| Run | Before | After |
|---|---|---|
| The first | 0.68 to 0.88 s | 0.77 to 0.94 s |
| A further one | 0.35 to 0.49 s | 0.45 to 0.49 s |
| A further one, with no ledger | | 2.9 to 3.0 s |

A run takes up to 24 bytes of memory for each name, and the ledger 8 on disk. On NFS the last walk takes one more request for each name. A copy that got new attributes or further names is compared once more by the next run.

## What is left
A store to a page that is already dirty changes no time on the server. Only `--verify` can find that.

## Tests
`operations/import_misses_no_change.py` and `import_of_repeated_inode_numbers.py` fail without the fix, but for `copy`, which does so only after a pause of eleven seconds. `a_further_run_opens_no_file_that_is_unchanged` shows that the ledger is used.

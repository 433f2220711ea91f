# N812, N873: a purge dropped pages that a direct read had pinned

N812 is what was left of [N831](N811-N812-N831-N832-N833-a-purge-harmed-bystanders.md), which an independent test of the fix to [N500](N500-N601-N677-bytes-of-writes-that-never-arrived.md) had found. It was never released. N873 is the larger part of N811.

## How they showed
| Id | What happened |
|---|---|
| N812 | A job read with `O_DIRECT` into a mapping of a file that it had also written. Unrelated programs were killed. After 16 to 200 reads, `read` and `msync` had succeeded, and up to 124 KiB were old on every machine. |
| N873 | A program exited while one of its threads was in a file's first `write`. Mappings on that machine kept the byte, which the file never got. |

## Cause
A missing request does not say which file it was for, so a purge dropped all pages of every written file. Linux drops a pinned page like any other, and the input then lands outside the file.

## Fix
**A purge takes no page from a program unless that very page is wrong** (`vfs/writes/surveys.rs`).
1. `POSIX_FADV_DONTNEED` evicts the pages that nobody maps or holds. Linux makes that check under the page's lock, so it cannot race with a pin.
2. The pages that are there but unfilled are dropped. `cachestat` counts them, and `mincore` does not.
3. The dirty pages are written back. A killed write takes effect in those, as before.
4. The rest are compared with the file, by checksums. One that differs is dropped, unless it is held, or has become dirty. Direct input is always one or the other.

A purge no longer holds the answers to write-backs, since it no longer unmaps a busy storer's other pages.
For N873, a file that has had no write is now purged at any `close` within a second of a missing request, and at any later one by a program that is ending. That covers `exit`, and `execve` with `O_CLOEXEC`.

**A wrong guess.** N873's case showed the bug in one run of 50. We blamed the case, which had not waited for the program's end, and the second, which was then the only rule. It came again with both mended.
Step 4 looked only once whether a page is held, and Linux holds one for a moment while a mapping of it goes, as that of the node's own probe did. Now the probe lets go before it answers, and a held page is looked at again for a second. We inferred that cause, and did not trace it. The case then passed 200 runs.

## What else we considered
None of these was built.

| Option | Why not |
|---|---|
| Take the purge back, and keep it only for a killed program's `close` | A thread that dies by `exit` would bring N500's loss back, and a killed child that had inherited the descriptor would keep N812. |
| Spare the files, or the pages, that have been stored to | A first pin needs no request, and can come at any moment of the drop. |
| Report the loss by witnesses | An error is still worse than 40c8c4e3, and a page can be pinned after they have been called. |
| See whether a failed write has voided the file's attributes | Every write does that. |
| Make the differing pages dirty, so that the write takes effect | An errand would need a writable mapping, whose handle the kernel would then use for write-backs. |
| Drop every range that `mincore` finds empty | A drop that meets a fill goes on once that is answered, and takes the pages that its reader has just pinned. We do that only before Linux 6.5. |

## Cost
Mapped pages now stay, but are read once more, from the node's cache or the stores, at each purge. Reads and closes of that file wait meanwhile. With 32 MiB mapped, on a busy host, the next `close` took 118 to 174 ms where it had taken 13 to 15, and the next scan of the mapping 0.3 ms where it had taken 46 to 56.
Each purge of a file with mapped pages takes two short-lived processes for each GiB that has any. Before Linux 6.5 it takes one for each GiB of the file, and holds fills for 5 to 20 ms. Such a `close` after a stranger's kill now empties an unwritten file's cache once, and breaks its write lease (N483). No format changes.

## What is left
- **[N874](N874-a-kill-can-still-lose-direct-input.md):** before Linux 7.3, a killed write to a pinned page leaves it unfilled, and step 2 drops it. Before 6.5 there is no `cachestat`, so step 2 drops all ranges that have no filled page. It first holds fills until their readers stand still. A read that begins to fault pages in during that very drop can still lose input. To leave those ranges alone would bring N500 back, which takes much less.
- All pages are dropped as before if the file cannot be opened, as under a write lease; if the node is not root; and before Linux 6.5 for a file of over 256 GiB.
- A page that differs and is held for a second stays, if the file has had stores. So a killed write's bytes can stay in a page that a pipe holds.
- **N811:** a thread dies by `execve` in a file's first write, and the descriptor stays open. To purge unwritten files too would cure it, but breaks idle holders' leases (N832), and stalls a node with thousands of open files (N834).
- The bytes of a thread that dies by `execve` in a first write also stay if the old program takes over a second to close the file.
- **N751** is as before. Its fill must be answered with the page locked, and the only answer that keeps the stores is a refusal. The node cannot get there first, since that fill can be the first that it hears of the kill.

## Tests
In `lab/kernel/tests/kernel/remnants.rs`: `direct_input_into_a_mapping_outlasts_a_purge`, also with a pinned page that a write-back has cleaned, and `nor_if_its_program_exits`. On real nodes, the cases under these ids.

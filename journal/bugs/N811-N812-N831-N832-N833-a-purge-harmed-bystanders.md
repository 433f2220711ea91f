# N811, N812, N831, N832, N833: a purge harmed bystanders

N831 to N833 were found by an independent test of the fix to [N500](N500-N601-N677-bytes-of-writes-that-never-arrived.md), which had brought them. They were never released. N811 is the part of N500 that their cure has left, and N812 is what is left of N831. N812 and most of N811 [have since been fixed](N812-N873-a-purge-dropped-pinned-pages.md). **The rest of N811 is open.**

## How they showed
In each, an unrelated program was killed with some request in the queue.

| Id | What happened | Cause |
|---|---|---|
| N831 | A job read with `O_DIRECT` into a mapping, and a quarter of it was silently lost. | The purge dropped the pinned pages. |
| N832 | The idle holder of a write lease died of `SIGIO`. | The purge opened its file. |
| N833 | A job's plain stores were dropped, with `EIO`. | A witness was held to a later page. 8d7aad08 had already cured that, as N727. |

## Fix
A missing request purges only the files that have had a cached write since they were opened. Any other that is open for cached writes may have lost its first. So its fills are vetted for a second, and it is purged if a fill is refused, or if a program that has died of a signal closes it.

The blunt rule, to purge every file that could have been written, ended N500's family and lost other data. We had taken a purge for harmless, since recalls do the same. But a recall has a cause in the same file, and a purge need have none.

## What is left
- **N811.** A thread that `exit` or `execve` ends in a file's first write closes nothing as a killed program does. Its bytes stay in the pages. A cure must know which file a missing request was for, and Linux does not say.
- **N812.** A file that takes both cached writes and direct input into its mapping is still purged at a stranger's kill, which 40c8c4e3 does not do. We kept that, since N500 takes only a kill and a plain mapping. A witness cannot report it, because a killed write's bytes would pass for direct input.
- By reading, such a kill also still breaks the lease of a holder that has written its file. That is under N483.

## Tests
The cases under these ids, and `killed_writes.py` with `first`. In `lab/kernel/tests/kernel/remnants.rs`, N811's test is expected to fail.

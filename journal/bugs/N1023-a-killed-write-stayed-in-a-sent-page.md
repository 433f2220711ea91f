# N1023: a killed write stayed for good in a page that a pipe held

Found by an independent test of the mount. 40c8c4e3 has it too. It shows from Linux 7.3, since earlier kernels leave that page unfilled, and it is then dropped.

## How it showed
A file had a mapper that had stored to it, and `sendfile` had left one of its pages in a pipe. A write to that page was killed with its request in the queue. Seconds later that machine still read the killed bytes, which no other had, and a store to the page saved them.

## Cause
A [survey](N812-N873-a-purge-dropped-pinned-pages.md) spares a page that differs from the file while it is held, since a direct read may have pinned it. A pipe holds a page just so. After a second the survey ended, and nothing remembered the page.

## Fix
Both steps are in `vfs/writes/surveys.rs`.
1. **Only a page that has been written back can be both clean and pinned.** So one outside the range of the file's write-backs is dropped at once, held or not.
2. **Any other that is still held after the second is saved as stores.** That is right for input, and for a killed write, which may take effect once. The node still has the Map token, so it lands on no later save. If other calls keep changing the file through eight tries, the page is dropped.

| Other cure | Why not |
|---|---|
| Drop it after the second | Input that has landed in a page which is still pinned would be lost in silence, and `direct_input_into_a_mapping_outlasts_a_purge` has just that. |
| Go on looking until it is free | That machine would show bytes which the file lacks for as long as a client leaves its socket unread. |

## Cost
A write to several pages is then saved in the held ones alone, which is [N1070](N1070-N1071-what-a-failed-write-does-to-stores.md). No format changes.

## Tests
`kernel/store_saves_part_of_a_killed_write.py queued sent`, which showed the bug before, has step 1. The last test of `lab/kernel/tests/kernel/remnants.rs` has both.

# N44: live mapper dies after a cut

Found by an independent test of real programs, at `200c5ebe`.

## How it showed
On the new mount. After a cut, a job with no lock loses its store and gets `SIGBUS`, because another page was saved elsewhere.

## Test
`lab/bugs/scripts/programs/live_mapper_dies_after_a_cut.py`

## Cause
The new mount keeps no copy of a page that it has filled. It finds stores by comparing a write-back with the file's committed bytes, which is right only while a token keeps those from changing.
After a lapse and another machine's save, that comparison would take the old bytes for stores, and undo the save. So the whole file is fenced.
Buffered writes to other bytes go too, with an error, so `writes/late_write_over_a_save.py` fails on this mount. No late write lands on a save there.

## State
Fixed by the first of these cures, for whole pages ([overtaken-writes.md](../overtaken-writes.md)). They had been weighed by reading.

| Cure | In the way |
|---|---|
| Drop only the stores that the manager refuses, as for [N18](N18-returning-gateway-overwrites-a-later-save.md) | It needs the stored bytes. Whole pages would do for this script, but not for two machines in one page. The kernel's other pages must also be told from stores after they have been compared with the wrong version. |
| Pin the old extents, as for a parting commit (`vfs/writes/originals.rs`) | A node that is cut off can ask for none, so each mapped file's would have to be pinned in advance. The cleaner may have moved their bytes by the time that it is back. |
| Keep a copy of each page that can be stored to, as the default mount does | Every `O_RDWR` reader would pay for it, since Linux does not say which files are mapped. |

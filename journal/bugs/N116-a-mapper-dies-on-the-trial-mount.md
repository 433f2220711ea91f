# N116: A mapper on the trial mount dies with no fault

Found by an independent test of the fix of [N84](N84-earlier-write-lands-on-a-later-save.md), at `312a745d`. `0b14ac34` has it too.

## How it showed
Twelve programs on four machines wrote, mapped, locked and read one file. One, on the machine with `--new-mount`, stored to its mapping and called `pwrite` with a part of it for the buffer.
It ended with no output, probably of `SIGBUS`. The other writers there then got `EIO`, and one was told that it had lost a write. Readers elsewhere got `EIO` from `fsync`.
That was seen once with each build. It held without that `pwrite`, and in two smaller mixes.

## State
Open, and not traced. No fix has been tried, and no test shows it.

The same mix showed it once in eight more runs. The node's only warning was that writes to the file had failed, so it is a fence of the whole file, and not by a witness.
By reading, a commit of the default mount has then overtaken this node's basis. How it could was not found. The `pwrite` has the inode's lock while it waits for a fill, which makes each recall 250 ms longer.

The first mix was not kept, so `upgrade/mapper_writes_from_its_mapping.py` was written from this page. It held in seven runs of seven beside three nodes of 0b44131a's default mount, and in seven of seven with this mount alone.
It has never shown the bug, so that is weak evidence. If the reading above is right, the bug needs a node of that mount, and so ends with the upgrade.

N310 has the same signs, a fence of the whole file with that one warning, and needs no node of the former mount: the reaper deleted segments that a mapper had pinned. It may be the cause. With no test that shows N116, that is a guess.

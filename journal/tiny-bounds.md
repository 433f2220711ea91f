# The run with tiny bounds, mended

**Problem.** `lab/sim/shrunk/run` runs the simulator with some thirty constants made tiny. It had been broken since 662b16c, which moved two of them to
another file, and nothing noticed, because it takes a build of its own and no test ran it.

Running it in `make test` would cost minutes. A Cargo feature would keep it compiling, but would put a second value beside each constant in the code that
ships. So `make lint` only checks, in a third of a second, that each constant is still defined and each planted bug still applies. A bound now names its crate and
not its file. The check cannot tell that a value has stopped compiling.

| Code | Seeds | Failed | Cause |
|---|---|---|---|
| e211792 | 3,600 | 378 | The cleaner rewrote two segments of one file every second, for ever. A read of that file, which took longer than that, never returned |
| d15801f | 1,500 | 877 | A node was quarantined, and lost its seat, while two others were down. b3be1d9 changed that rule |
| f681f50 | 1,000 | 912, 979 | The scrub of metadata raced with the compaction of the database ([capacity.md](capacity.md)) |
| | | 326 | Data stayed `lost` after three real disks had replaced three empty ones. Ordinary seeds show this too |

## The cleaner that never rested
The survey chose a job by what merging all its victims would win. The job was then cut short at 2,048 pieces, which is all that one change may move, so it won
nothing and was chosen again. This needs no tiny bounds: a file of 6,000 writes of 150 bytes does it.

- Merging neighbouring pieces into one move would shorten the request, but not the manager's work, which is what the limit is for. Not built.
- Noticing afterwards that a job had won nothing would leave its garbage in the figures that writers wait on. Not built.
- **Each segment now counts its pieces.** The survey puts together only what one job can move, and counts as garbage only what such jobs can win.

An ordinary seed then found that moving those pieces a second time was quadratic, and held the node's lock for 428 ms: each move's scan stepped over all the
pieces that an unapplied change had deleted. A relocation now scans each victim once.

**Left.** Seed 326 shows what looks like the same loop from another cause. If one of a job's victims cannot be read, the worker copies the others
without it. That wins nothing, and is repeated each second for as long as the victim stays unreadable.

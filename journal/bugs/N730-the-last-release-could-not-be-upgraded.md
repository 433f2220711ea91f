# N730: the last release could not be upgraded

Found by an independent test of operations, at 0fdf21e2, which was never released.

**How it showed.** `larkfs restart` from 40c8c4e3 gave 3, and after a stop the new program refused the data directory: "format 8 (layout 37fa5f)". Nothing was changed on disk.

**Cause.** 40c8c4e3 was built before level 8 had been recorded, so it stamps disks and messages with the fingerprints of a build between releases. Recording the level made those zero. The same commit had also added a message to level 8.

**Fix.** Level 8 is pinned to 40c8c4e3's own fingerprints, in `base/src/level.rs`, and `TakeWatches` belongs to level 9.

**Tests.** `lab/formats` holds level 8 to a record that 40c8c4e3's code has made, and a cluster's disks from that commit are opened and checked. The cases marked `[release]` run beside it.
An independent test then upgraded and went back under load, and found no wrong answer in 374,156 calls.

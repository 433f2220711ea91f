# K51: errors after an absence

Found by a reading of the journal and the manual for what they admit but did not list, at `200c5ebe`.

## How it showed
After an absence `copy_file_range` gives `EPERM`, and a load past the old end `SIGBUS`. A listing can give `EINVAL` after a restart. `aimed.py readers` had one untraced `SIGBUS`.

The evidence: `keeper.md`, `kernel-caches.md`, `sigbus.md`: What is left.

## State
Open. It was taken for a limit for a while. `kernel/load_from_bytes_gained_while_away.py` now shows the `SIGBUS` every time.

Two cures were weighed, and neither was built.
- **Holding the mappers until the node is back** has all the troubles of [K10](K10-a-slow-machine-keeps-old-pages.md), and would stop a whole render for an absence in which it may never touch the mount.
- **The keeper could raise each open file's size** by a store notice, which asks nobody. A load beyond the old end would then wait for a fill, and no copy would be cut to nothing. So the argument that the size cannot be raised is false. But appends are aimed by that size, a last page is written back up to it, and lowering it again drops pages, so `vfs` would have to doubt all three after each lapse.

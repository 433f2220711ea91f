# N727: a witness was held to another page's write-back

Found by an independent test with a record of requests, at `0fdf21e2`.

## How it showed
Three machines stored to their own bytes of a page, and two resized the file above those. Within 21 s, in 4 runs of 4, a node dropped its stores with `EIO`, and blamed a direct read that nobody had made.

## Cause
A sweep keeps the dropped pages as [witnesses](../dirty-pages.md), and compares each with its last write-back. It took those checksums only after it had collected the write-backs.
Fills go on meanwhile. So a page could be filled, stored to and written back again, and the old page was then held to the new one's checksum. This was reasoned from the code, and the cure bears it out.

## Fix
A witness is dismissed if its offset is filled or written to before the sweep has ended (`vfs/writes/witnesses.rs`).

## Cost
Direct input into such a page goes unnoticed (L13). It was noticed only by luck before, since the fill had erased its checksum.

## Tests
A unit test in `witnesses.rs` forces the order. `stores_beside_truncations.py` is the race itself, and showed it in 2 runs of 4 before.

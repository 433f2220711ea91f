# N693, N695 and N452: readers cut a save in place into slices of 5 ms

Found by an independent run of 600 nodes with uneven traffic, at 40c8c4e3. N452 is the same for 64 KB in small calls, which took 10 s on overloaded processors.

**How it shows.** A scene of 50 MB that renders were reading took 21 s to save over its old bytes, and 37 s with `O_TRUNC`, against about 1 s by `rename`. Its readers waited as long (N693). A texture of 4 MB that 400 machines had mapped took 3.5 to 4.9 s, and up to 32 s beside other load (N695).

The figures below are of real nodes on eight shared cores, with one run for each. † marks a round trip of about 2.5 ms.

| Readers of 50 MB | By `rename`, s | In place, s | Handovers, each with a commit | Recalls |
|---|---|---|---|---|
| 0 | 0.07 | 0.09 | 1 | 0 |
| 8 | 0.11 | 0.54 | 14 | 94 |
| 30 | 0.17 | 1.14 | 23 | 660 |
| 8, on three busy cores † | 0.23 | 7.9 | 25 | 484 |

**Cause.** Any `open` for reading, and any page fault, recalls the Write token. The writer keeps it for 5 ms (`fs/session/file_tokens.rs`), and then stores a short stripe and commits. Its next `write` recalls every reader, and waits for the slowest, whose fill may hold it up for 250 ms. Each reader drops its pages, and asks again at once.
So a save costs a commit and two rounds of recalls for each 5 ms that it spends in `write`. The peak's benchmark cannot show that, since its renders read only scenes that are renamed into place.

**Fix.** A writer that is at work has a turn, and keeps its token from readers until it saves or rests. [turns-at-a-file.md](../turns-at-a-file.md) has the design, its figures and its costs.

**Earlier tries.** Three were tried in a prototype, which was not committed. None changes a message or a record.

| Part | What it does |
|---|---|
| A turn | A writer that moves 1 MB or makes 1,000 calls a second keeps its token against readers until it saves, rests for 100 ms or has kept them waiting for 1 s. They are then served together, and keep the file for a quarter of their wait. Appends earn no turn. |
| Passing fills | A recall goes round a reader's first try at a fill after 2 ms. |
| Reading beside | A node that cannot store to the file gets the pages of the last save, beside the writer. The commit recalls them. |

| Median, s | 40c8c4e3 | A turn | Passing fills | Both | Reading beside |
|---|---|---|---|---|---|
| A scene with 8 readers | 0.54 | 0.11 | 0.49 | 0.11 | 0.12 |
| With 24 readers † | 2.28 | 0.22 | | 0.14 | 0.15 |
| Their slowest read | 5.4 | 0.9 | | 0.5 | 0.3 |
| A texture with 16 mappers | 0.20 | 0.05 | 0.17 | 0.05 | 0.05 |
| An endless writer that aims at 20 MB/s †, in MB/s | 2.9 | 15.4 | | 15.7 | 17.5 |
| A read of 20 MB beside it | 0.56 | 1.12 | | 1.07 | 0.07 |

The turn should come first, since it keeps every promise. Its price is that an `open` may wait 1 s. The gain of passing fills is within the noise.
Reading beside would end the family, but an `open` would no longer have the file saved, so a render would find a scene empty during a save with `O_TRUNC`. It also failed five tests of the model of Linux, and hung a sixth, none of which was traced. By reasoning, the best end is reading beside, with a turn after an emptying.
No part ran on over 32 nodes, through a fault on real nodes, or in the simulator's seeds. A save in place must still wait once for the slowest machine that has its pages.

**Tests.** `saves_in_place` in the model of Linux counts tokens, commits and recalls beside 4 and 40 readers. The four cases of `save_in_place_is_sliced.py` count the handovers on real nodes: 16 to 28 for each save before, and 1 now.

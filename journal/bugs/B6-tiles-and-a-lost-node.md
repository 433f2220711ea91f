# B6: Losing a node cost readers of tiles five to eight times its share

**Found by** the first audit of the code, in its part on throughput. That followed up a measurement by the first outside check of the promises.

## How it showed
With one node of 24 cut off, readers of 64 KiB tiles lost 23 to 32% of their throughput, where about 4% is promised. On links of 50 Mbit/s a rebuild took another 20%.

## The cause
Each reader rebuilt a missing tile for itself, and so fetched eight blocks for each one that it wanted. Readers never shared what they had rebuilt.
And repair took every link for at least 100 Mbit/s, so on a slower one it saw room that was not there.

## The fix
- A reader of a tile whose holder is down asks the tile's **deputy**, the first holder of its parity that is up (`cache/src/deputy.rs`). The deputy rebuilds the tile once, and then serves and refers
  as the holder would have, so a crowd spreads it as a tree. If the deputy fails or is late, the reader rebuilds as before. The reader checks the bytes in either case.
- While a node's user loads flat out, routine repair goes by the rate that has really been seen on the link (`repair/src/intake.rs`). A segment that has no parity left is rescued as fast as before.

## What is left, and why it must be
Cold tiles, which no other machine is reading, still cost up to 8/N. With 8+2 Reed-Solomon parity any seven blocks of a row say nothing of an eighth, so somebody must fetch eight blocks to give one,
or seven if it holds one itself. One read in N is such a read. When links are full, the bytes for each read rise from 1 to (N + 7)/N, and there are N - 1 links left, so throughput falls by 8/(N + 7).
That is 26% among 24 nodes, and 1.3% among 600. Only another code could do better: one with local parity or whole copies, which would cost disk, and change every stored stripe.

## The tests
`losing_a_node_costs_readers_of_hot_tiles_about_its_share` measures 1.0/N in the simulator, against a limit of 2/N. The planted bug `tiles-have-no-deputy` takes the fix out again.
`a_crowd_takes_a_dead_holders_tile_from_one_another_and_not_all_from_its_deputy` has 400 readers.
`throughput/tiles_cost_of_a_node.py` first showed the bug on real nodes, and gave 1.0/N in one run with the fix. It needs a quiet host to pass, so `make test-stalls` runs it.
`repair_yields_to_a_user_who_fills_a_link_that_is_slower_than_the_first_guess` tests the rule for repair; that was not measured again on real links.
`and_so_it_does_readers_of_cold_tiles`, and the script with `--cold`, are expected to fail.

## The cost
A cold tile of a dead node takes one more hop. A slow deputy is waited for four times as long as a slow holder. A request for a chunk gains one field.

## Review
Nothing was found. In `tiles_of_any_segment_are_read_in_time_whichever_second_node_fails`, all nodes read tiles of tiny, padded and full segments at once, while one holder is dead.
Each other holder in turn, the deputy among them, then dies, is paused or has a disk that stalls. Every read was right, and none took over 0.25 s.

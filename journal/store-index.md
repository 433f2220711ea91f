# The memory of a large store

## The problem
A store keeps an entry in memory for each fragment. With 2 TiB it peaked at 0.6 to 2.4 GiB as it started, where the guide allowed 300 MiB. The start
held each fragment five times over: as a table's entry, in two sets that looked for conflicts, in a list of those kept, and in the index.

## What we did
Conflicts are rare, since only a lost erasure makes one. So the entries go into one compact list. Sorting it finds those that overlap or repeat, and only they and the last
batch go through the old checks. The list then becomes the index one group at a time, and shrinks as it does. A map for each group also takes the group out of each key.

The stores were sparse files with full tables and no data. These are development builds on a busy host, so the times are rough. One run each.

| 2 TiB: peak; then; time until mounted | Fragments of 1 MiB (2.1 million) | Of 256 KiB (8.2 million) |
|---|---|---|
| Before | 621 MiB; 271 MiB; 9.7 s | 2,387 MiB; 937 MiB; 40 s |
| A list for each group | 327 MiB; 327 MiB; 4.2 s | 1,058 MiB; 1,058 MiB; 10 s |
| One list (kept) | 190 MiB; 190 MiB; 5.6 s | 679 MiB; 543 MiB; 13 s |

We expected the lists for each group to be the smaller. But they lay in the C library's heap, which keeps what is freed, and the maps' nodes come from another heap.
One list is large enough to be mapped by itself, so it grows without copies and its memory goes back at once.

## What is left
The index still grows with the store, and the guide now says by how much. A bound would need an index on disk, and so a second read for some reads and a second write for each put.
A workstation with 80 GB of fragments needs 7 MiB.

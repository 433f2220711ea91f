# N649: a cluster that small files have filled stays full after they are deleted

Found by an independent test of the operator's tools, at `40c8c4e3`. With 96% of the files gone and no snapshot, every save gave `ENOSPC`.

## Cause
The room for metadata was its limit less the size of the database's file, which keeps its free pages. The file shrinks only by a copy, which needed room within the same limit.

## The fix
- Free pages count as room for new rows, so small files fit at once. A refill took 2,760 files after 2,820 were deleted, and 4,458 after 4,512, with every disk within its capacity (simulated).
- The copy may use all that is empty within the capacity.
- The margin that metadata keeps free is at least an eighth of its size, so that there is something to copy into. It was at most 0.6% of a large disk.

## Cost, and what is left
Small files can fill about a tenth less of a large disk. Changes may wait or fail while a copy has the margin.

**Large files and `df` get the room back only when the rest can be copied,** which on a full disk is when about 95% has gone. Until then status says `full`. With 90% deleted, real nodes took small files and no large ones.
We read three ways round that, and built none. redb compacts in place only while nobody reads. It does not say which pages are free, so they cannot be punched out. Rewriting the rows does not move them to the front, since its allocator takes the smallest gap and not the first.

## Tests
`small_files_take_the_room_of_deleted_ones` and `large_files_take_it_once_most_have_gone` in the simulator. No case runs it on real nodes.

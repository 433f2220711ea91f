# N644 and N783: An import did not read back what the stores have

N644 was found by an independent test of imports at `40c8c4e3`. The journal had admitted N783 (J8).

## How it showed
- **N644.** Every file in a scratch directory was read as a hole. So `--verify` never gave 0, and a file there that had lost data was left so, with status 0.
- **N783.** `--verify` compared sparse files, and the ends of large ones, with the node's own memory.

## Cause
A scratch file's extents are born in `Epoch::END`, so that no snapshot sees them. The import reads the present as the snapshot `END`, which saw only what was born before it.
A node keeps each segment of up to 512 KiB that it has saved through the mount in its cache.

## Fix
The present sees every extent that has no keeper. No record changes, but a manager of an older release still shows holes.
A file that has no name leaves nothing in the cache when it is saved. So all that any node's cache has of an imported file has come from a store.

**Wrong guess.** The journal said that memory may have "the last large files". The first test took 3 MiB, and passed without the fix: only short segments are kept.

## Cost
A program that saves a small `O_TMPFILE` file, and reads it back after Linux has dropped its pages, waits for one fetch.

## Tests
`operations/import_reads_back.py`, with and without `scratch`, fails without the fix.

# N430: a store was missing straight after its `msync` or `fsync`

**Seen once,** in `jobs.py`, on a host with a load of 240. It is not traced. The build had the cures of N300 to N451, and it has not been seen without them.

**What is known.** Four programs on two machines change different bytes of one page, two by stores and two by `write`. The one that stores on node 1 was told that its byte was saved, and a `read` on a third machine then found a zero.
That was within about six seconds of node 1's kill and restart, which its keeper outlived. Node 1 logged no dropped writes of that file. The scenario reads only once, so the byte may have been lost, or only late.

**What did not show it.**
- Those four programs on each of twelve files, through 77 kills, 42 of them amid pauses of up to half a second: 24,000 saves.
- Four copies of the scenario on three cores for seven minutes, with kills for most of its faults.

**Ruled out by reading.** A page that was dirty or on its way at the kill. Its successor has no copy of it, so the other machine's saves would have had it refused, and that is logged.

**Next.** Have the scenario read again, and say when the store and the save were made. That tells a loss from an old page on the reader's machine, and a store before the kill from one after the restart.

# Browsers of a busy directory hold no tokens

## The problem
Machines list and `stat` a directory in which hundreds of others publish and remove frames ([N694](bugs/N694-listing-a-busy-directory.md)). The limit for a listing is a few round trips, and its own time in the kernel. The limit for a frame is no recall at all.

One fact decides the design. Before `stat dir/name`, Linux checks the rights to `dir`, by the very request that a `stat dir` sends. So the node needs the directory's exact times once for each name.
An exact answer needs either a round trip of the reader's, or a writer that waits. With a token, the writer waits for the slowest holder.

## Options
| Option | Verdict |
|---|---|
| Tell the two requests apart by the caller's kernel stack, and bring tokens on the names with each page. | A prototype took 113 questions to 26. It needs the name of a function in Linux, and each `unlink` still waits for the slowest browser. Not taken. |
| Tell them apart by the path in the caller's memory. | A symbolic link or a bind mount can lead to the directory under any name, so it is a guess. Not built. |
| Have Linux keep the rights and expire the times. | Its `inval_mask` could say so, since a check of rights heeds only the mode and the owners. But every notice and change that reaches a directory sets all of that mask, or only `atime` or `ctime`, and any answer clears it. A `statx` for `mtime` would be answered from the cache. Not possible. |
| `READDIRPLUS`. | It fills names and attributes in, but the directory is still checked for each name. And its timeouts begin when the caller takes the answer in ([S2](bugs/S2-kernel-timeouts.md)). No gain. |
| Withhold the directory's tokens, and nothing else. | The writers are free, but a listing takes a round trip for each name: 0.6 s for 300 names at 2 ms, and 12,000 questions a second for that fleet. |
| **The manager holds changes back for a moment that ends by the clock.** | Built. |

## The design
A directory is *hot* after eight changes by other machines, until there has been none for 3 s. If it has two dozen files of its own shard, a listing then gets the names and no tokens.
- The program's first name is asked for alone. If it only looks at that, the node asks for a **glance**: the rest of the names, with their attributes and the directory's. A bare `ls`, or a look at one file, thus holds nobody up.
- The manager lets the changes in its log end, reads the glance, and holds further ones back for a **lull**. The browser asks for as long as it expects to need, up to 0.2 s, and counts that from when it asked. It tells the kernel nothing that could outlast a call.
- Browsers share a lull. Once one has held a change up, the writers have twice as long before the next.
- A program that opens or changes what it finds, that jumps between pages, or that is too slow for six lulls in a row, gets tokens on the files for 5 s. It never gets the directory's Times or Listing.
- A glance also ends with the lease or the manager's term, as a token does. So a new manager need not know of lulls.

## Wrong turns
- A browser that still had its names from a quiet time sent no lookups, so it never asked for a glance, and paid a round trip for each name's check of the directory. Those checks now count too.
- At first a browser that had wasted two lulls went back to the old way altogether. One run of the case in 27 then stopped all renders in three pauses running: a pause and a busy host had each cost it a lull, and it was given Times.
- A lull was at most 0.1 s, until small machines proved several times slower than the host on which it was chosen.

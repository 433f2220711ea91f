# Usage and quotas

## The problem
`du` through a mount takes a call for each file, and nothing stopped a runaway job before the disks were full. That now costs the history too.

## Options
| Option | Verdict |
|---|---|
| Store each directory's total, and pass changes up the tree once a second. | Not built. It answers in one call for any tree. But each save would cause a commit for each level above it, during the peak, whether or not anybody asks. Files would need to know their directories, with a record for each hard link, and those of earlier releases would have to be counted first. |
| **Count on demand, and let each manager remember its directories' own sums.** | Chosen. Nothing is stored, and a save only marks one word of memory. It is exact at once, also for hard links. |

The price is that a count visits every directory of the tree, and every inode whose manager is new. Files that have been moved between shards, and those beyond a directory's first 100,000, are read each time.
For a quota on millions of directories, the first design would be needed.

## Refusing
Only the node that opens a file knows its directory, so the mount refuses, and not the manager. While no directory is over its quota, that is one comparison of the map's version.
A job that writes one endless file must be stopped too, but a save that has just emptied its scene should finish. So open files have ten seconds.

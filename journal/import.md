# Moving in

## The problem
A studio has 40 TB in 50 million files. One `rsync` through the mount took 22 to 28 ms a file, which makes 15 to 18 days, and a backup came back no faster.
Each file costs six or more Raft entries in series, and a segment of its own. The target was 5,000 small files a second from one machine, or 80% of its link.

## Options
| Option | Verdict |
|---|---|
| Many threads over the mount | Ten `rsync`s reached 156 files a second with the cores nearly full. The cost for each file stays. |
| A new kind of `Submit`, with a receipt | Every batch would join the shard's roll, and take tokens that nobody wants. Not built. |
| **A change with no receipt, whose names each say what they replace** | Chosen (`manager/installs.rs`), as a restore's is. A repeat is refused, and the command looks again, as it must anyway if a user has changed that name. |
| Large files in the same way | One change holds 2,048 extents, so longer or sparse files would need an orphan that is kept from the reaper, and a second writer. Not built. |
| **Large files by `O_TMPFILE` through the mount** | Chosen, above 1 MiB or with holes. The mount's writer already fills a link and rides out faults, and a kill leaves nothing. The same change then links it over the old name, which no system call can. |
| Subdirectories in their parent's batch | One entry for a whole small tree, but it would stay in one shard for ever. Not built. |
| A file of progress | It could be wrong, and several machines would have to share it. Comparing the trees is needed for the second run anyway. The later ledger is no such file: it only spares reading. |

A batch has up to 128 files of one directory, 4 MiB in one segment, and 256 KiB of inline bytes and attributes. That bounds its plan under the node's lock.
Every batch also sets its directory's times, so no last pass is needed for them, in whatever order threads and machines finish.
Changes of an existing inode's owner or mode, and `rmdir`, go through the mount, since only that road tells other kernels.

## Knowing that two trees are equal
- **Size and time are not enough.** The manual used to say `rsync -I`, since a file that has lost data keeps both. So each shard is asked once whether it suspects a loss.
  At first, bytes were compared if the source's change time was later than the copy's. That missed changes in five ways, and a ledger of states that were found equal has [replaced it](bugs/N643-N652-N732-N781-an-import-trusted-the-order-of-times.md).
- **Hard links need no shared table.** A first walk counts each inode's names within the source. A backup's files all have several links, but mostly one name in a generation, and must still go in batches. That takes 8 bytes for each such name.
  One part has all the names of a file. A copy is kept only if its link count equals the number of those names that lead to it, which also parts files that the source has parted.
- **Parts go by a hash of the directory's path,** or of the file's if it is large. Sharing out a listing by position would spread a huge directory, but two machines can see different listings, and would both skip a file that has not changed.
- **Status 0 needs a last walk of the source,** which names whatever is not exactly as the first walk saw it.
  Names that only the destination has give status 1, since the trees are then not equal.

## Figures
`scripts/bench-import`, three runs each on a quiet machine with 32 cores: twelve nodes, one disk, and the source in memory. `rsync` took turns with it, on smaller trees.

| Source | `larkfs import` | `rsync -aHAXS` |
|---|---|---|
| Files of 20 kB, 100 to a directory | 31,100 to 32,700 files a second | 88 to 95 |
| Files of 2 kB, 100 to a directory | 31,400 to 32,600 | |
| Files of 20 kB, 4 to a directory | 4,300 to 4,800 | 77 to 81 |
| Files of 50 MB | 755 to 1,137 MB/s | 169 to 183 |
| The same, on links of 1 Gbit/s | 101 to 103 MB/s | |
| A further run over the first row, with nothing changed | 70,800 to 76,600 files a second | 3,900 to 4,300 |

| | |
|---|---|
| Raft entries for a file | 0.06 with 100 to a directory, and 1.28 with 4. `rsync` takes 6.1 and 7.8. |
| The link's limit | 125 MB/s carry 100 MB/s of files beside their parity, and a little more since the importer is a store. So 81% is the whole link. |
| A small directory's files and times in one change, by itself | 4,119, 4,121 and 3,771 files a second before; 4,821, 4,689 and 4,335 after. Entries fell from 1.53 to 1.28. **That still misses 5,000.** |
| Three parts | 32,700 to 34,200 files a second, against 31,100 to 32,700 for one. They shared the same cores and disk, so this shows no growth curve. |

Only the row with 4 to a directory was measured after that last change.

## What failed
- The first version asked the manager for an unnamed file's attributes, in order to link it. That question hides orphans.
- The first run of the benchmark failed 115 of 20,000 names with "the inode no longer exists", although every test had passed. A new directory is still an intent in its own shard when its parent's manager answers, and the batch did not wait for that. `importing.rs` now fills 40 directories at once.

## Costs, and what is left
- A directory keeps all its imported files in its own shard, although the mount spreads them beyond 100,000.
- An import is not throttled. What it costs other machines' saves was not measured.
- Each part walks the whole source three times, and keeps the paths of all files with several names in memory. No source on a real NFS server was tried, nor a tree of millions.
- A small directory still costs five entries, of which four make it in another shard.

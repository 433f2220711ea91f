# What the fixes for lost data cost

Each entry in [bugs/](bugs/README.md) gives its own cost, mostly by reasoning. This is one measurement of all of them together.

Six nodes ran on loopback on a quiet host of 32 cores, started by `larkfs-lab up --nodes 6 --capacity 2GiB`. One Python program made the calls on one mount.
The builds were release builds without link-time optimisation, of `d214d2e` and `2f3bd26`, and each ran three times in turn. The figures are the range of the three means, in milliseconds.

| Call | Before | After | Probably because of |
|---|---|---|---|
| `stat`, six names deep | 0.03 to 0.05 | 0.37 to 0.46 | No timeouts in the kernel (S2) |
| Listing 300 such files, with a `stat` of each | 14 to 20 | 114 to 161 | The same |
| Creating and saving 8 KiB | 3.4 to 3.7 | 3.9 to 4.8 | The same, and the caller's groups (S1) |
| Saving 50 MiB in calls of 1 MiB | 66 to 120 | 77 to 89 | No change is shown |
| Saving 50 MiB in calls of 4 KiB | 433 to 517 | 809 to 907 | A look in `/proc` for each write (L8) |
| `rename` between directories | 4.1 to 5.4 | 5.7 to 6.3 | S1, S2 and H4 |
| Lock, write one byte, unlock | 4.1 to 5.4 | 5.1 to 5.7 | L6 and L9 |
| A warm read of 8 KiB | 0.016 to 0.020 | 0.036 | Not traced; S2 is likely |
| The same, while the node has a writable mapping | 0.03 to 0.04 | 0.26 to 0.29 | A look in `/proc` for each read (L13) |
| Storing 50 MiB to a mapping, and `msync` | 208 to 344 | 365 to 412 | Finding the stored bytes (L11) |

The last column is reasoned: no fix was timed by itself. Later commits were not timed, and nor were the peak or anything on capped links.

## The operator's tools
These were not measured. `df` counts data twice while a drain copies it, so a nearly full cluster can say `full` and refuse `fallocate` meanwhile (B13). Three or four serving machines are `degraded` while drained ones that are up make them five (B14).
`fsck` and `accept-loss` ask every shard for its records of losses, which takes a new call, and walk the tree up to three times if they have missed an unreadable file (W31).

## The later fixes
The same set-up then timed `93debf7` against `2cda328`, which adds the lists of writers, the holds, the detours and the rules for room. Again each ran three times in turn, and the figures are milliseconds.

| Call | Before | After | Probably because of |
|---|---|---|---|
| Overwriting 8 KiB of an existing file, and `close` | 2.3 to 2.9 | 3.8 to 4.1 | Being listed as its writer (L2) |
| Writing one byte, and `fsync` | 1.2 to 1.5 | 2.1 to 2.4 | The same |
| Lock, write one byte, unlock | 3.2 to 4.1 | 4.0 to 5.0 | The same |
| Truncating a file that another node has open | 1.8 to 2.0 | 2.5 to 2.9 | Telling that node's kernel (W2) |

The ranges overlapped for `stat`, for creating a small file, for saves of 50 MiB in large or small calls, for `rename`, for warm reads of 8 KiB and 1 MiB, and for stores to a mapping.

## Lengthenings and holes in mapped files
Each was timed once over 200 calls on a busy host, with a store to the mapping before each call. The figures are milliseconds.

| Call | Before | After | Because of |
|---|---|---|---|
| `ftruncate` that adds 100 bytes | 5 | 15 | The guard drops the last page and raises the size first (L32) |
| Punching 4,000 bytes | 3 | 6 | The guard catches the caller (L33) |

Such a punch also raises no `inotify` event. An ignored signal can interrupt the program's other threads during it, and it gives a false `EIO` if the guard is killed or paused just then.
Where programs stored to each new part and another machine wrote it at once, a round with `ftruncate` took 0.3 s, where it took 0.05 to 0.09 s.

## A later backup after a restore (L34)
This was not timed. A start from a backup or a drained disk takes one more round of hellos, which is up to 2 s if a machine is off. If it is from a history that a restore has left, it waits for an operator.

## A database on a full cluster (L37)
This costs availability, and no time. Once stores to the shared memory of LMDB or of SQLite in WAL mode have been dropped, the programs that have it open get `SIGBUS`, and others `ENOLCK` until those have gone.

## All the fixes together
`scripts/compare measure larkfs --rounds 1` ran three times each at `d214d2e` and `a1ce3a1`, in turn, with full release builds. The host was a virtual machine of 32 cores that ran nothing else,
but its cores waited 45 to 334 s in all during each run of about 330 s. So the ranges are wide, and those of the peak most of all.

| | Before | After |
|---|---|---|
| The peak: save p99 | 175 to 317 ms | 199 to 595 ms |
| The peak: pack p99 | 3.7 to 5.5 s | 3.9 to 7.2 s |
| A 50 MB save in calls of 1 MiB | 74 to 114 ms | 71 to 84 ms |
| A 50 MB save in calls of 4 KiB | 407 to 582 ms | 749 to 1,013 ms |
| Reads of 8 KiB, cold | 86 to 148 MB/s | 112 to 143 MB/s |
| A mapping, cold | 121 to 575 MB/s | 480 to 595 MB/s |
| A texture cache, cold | 27 to 46 s | 27 to 32 s |
| Saving a scene of 300 layers | 3.5 to 5.3 s | 4.1 to 5.9 s |
| Loading it, cold | 0.18 to 0.29 s | 0.30 to 0.37 s |
| `cp -a` of 1,700 small files | 25 to 31 s | 31 to 39 s |
| `rm -rf` of them | 17 to 19 s | 20 to 21 s |

Saves in small calls take nearly twice as long, and work on small files a tenth to a half longer. The peak was slower in each of the three pairs, although its ranges overlap.

## Not timed
The fixes for W26 and W28 have no known cost.
- Each lookup notes what it found for its thread, and a `rename` or `rmdir` whose directory has just been moved or removed takes up to two more round trips ([W27](bugs/W27-a-moved-directory-was-shown-empty.md)).
- A file that is all hole shows 512 bytes in `du` while it is mapped and open for writing, and `tar --sparse` can warn that a file with unsaved stores has changed ([W29](bugs/W29-a-sparse-archive-missed-stores.md)).
- A truncation that meets a notice of growth can ask for the size a second time, which takes up to 250 ms more if the manager is slow ([W32](bugs/W32-bytes-outlived-a-truncation.md)).
- A change that takes effect after its caller has been killed costs one notice to the kernel and one question of the guard ([W34](bugs/W34-a-killed-change-left-an-old-size.md)).
- A read of a busy file that the cleaner has overtaken fetches its bytes during its second scan, so saves to that file can wait longer ([H9](bugs/H9-a-read-never-ends.md)).
- A long read takes twice as long to fail at lost bytes, and fetches everything again after waiting for bytes that were out of reach ([W36](bugs/W36-a-cut-off-read-showed-two-versions.md)).
- Ctrl-Z takes effect on a waiting program only when its call has ended ([W40](bugs/W40-a-suspended-program-got-eintr.md)).
- `accept-loss` asks for another run if a machine that some file needs did not answer during its walk ([W38](bugs/W38-sound-files-were-listed-for-deleting.md)). It and `fsck` go through the records of losses 256 shards at a time ([B15](bugs/B15-a-large-loss-could-not-be-named.md)).
- If a file is closed while stores to it wait for room, the next unlock of each program that may have mapped it gives `EIO`, even if they are saved in the end. After an `exit`, that is every lock on the machine ([L30](bugs/L30-an-unlock-hid-dropped-changes.md)).
- After a restore or a move of its directory, a node reads its whole store once, and status is `degraded` for that long ([L35](bugs/L35-a-torn-backup-was-believed.md)).
- `fsck`, `accept-loss` and `where` take an empty commit for each name, and fail for a shard that cannot commit. With debug programs, `fsck` took up to twice as long ([L38](bugs/L38-a-deposed-manager-cost-sound-names.md)).
- `accept-loss --yes` does not accept a loss while a machine is off that has or had a part of its stripe group. Status stays `unavailable` or `lost`, and `forget` refuses, until that machine is back or is named with `--gone` ([L46](bugs/L46-files-were-given-up-while-their-machine-was-off.md)).
- A clean stop, and so a shutdown, lasts as long as its writes take to save, up to about ten minutes. It used to give them up after 20 s ([L36](bugs/L36-a-clean-stop-gave-up-early.md)).
- An unlock waits for other machines to drop their pages of each file whose stores its machine has just saved for a mapping with a closed descriptor, whoever made them. That takes one more commit for each ([L39](bugs/L39-an-unlock-outran-other-mappings.md)).
- The chair sends up to four datagrams in each round of renewals to members that are down. After a power cut, a shard that has only a bare majority waits for its node's lease, and up to 12 s more if the map names a new replica that is down ([L40](bugs/L40-early-snapshots-ran-old-shards.md)).
- Each reading of a caller's memory takes a second short-lived thread ([S8](bugs/S8-waiting-writes-took-memory.md)).
- A node that has restarted itself after an upgrade has the process name `exe` ([H21](bugs/H21-a-node-could-not-restart-after-an-upgrade.md)).
- A `rename` or `fsync` that waits for another machine's writes keeps its earlier requests to that machine open, for up to ten minutes ([H24](bugs/H24-a-rename-never-caught-up-with-a-writer.md)).
- A prepare that arrives during a roll call reads the shard's intents, and may be told to start again ([H22](bugs/H22-a-fill-and-a-roll-call-waited-for-each-other.md)).
- A node keeps an entry in a table for each recall that it has yet to answer ([H23](bugs/H23-a-slow-node-never-caught-up.md)).
- After a lapse, a fill past the end of a file may be failed and repeated, if a writer has been waiting for a page for a second or more ([H34](bugs/H34-a-file-hangs-amid-appends-and-fills.md)).
- A reader looks in its own store's index once more for each chunk that it fetches ([H30](bugs/H30-a-long-read-crawls-after-a-pause.md)).
- An `open` for writing waits for another machine's write that has outlasted its `close`. If saving stands still for five seconds, that write is dropped with `EIO`, where it used to land late ([L49](bugs/L49-a-write-outlasted-its-close.md)).

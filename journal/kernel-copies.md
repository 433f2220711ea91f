# The kernel's own copy of an inode

**Problem.** One permission check in over a million had gone by an old mode ([checking.md](checking.md)). We took it for a freak of
timing, guessed at the cause, and listed it among the kernel's gaps. That was the mistake: nobody had tried to *make* it happen.

The guess was that the kernel throws an answer away if the inode is touched while the answer is on its way. If so, touching the inode all the time
should show it at once. `overtaken.py` changes a file on one node and looks once on another, 800 times. On `d4b1c6a`, on a busy host:

| Look | Meanwhile | Wrong, of 800 |
|---|---|---|
| A stranger's `access`, after `chmod` | This machine writes to the file | **371**, of which 228 let the stranger in |
| | This machine sets its times | 28 |
| | This machine links it | 5 |
| | This machine looks at it | 1 |
| | A third machine sets its times (the case first seen) | 1 |
| `lseek(SEEK_END)`, after a truncation | Others look at it and set its times | 12 to 17 |
| `sendfile`, after an append | This machine sets its times | 148 to 211 came up short |

The checker's author then went on in the same way (`races.py`), and found three more. After a truncation elsewhere, `sendfile` went on giving zeroes
past the end (17 of 754). `link` refused a file that had a name. And with no race at all, a file's old owner could still `fchmod` it, and its new owner could not.
Every one of these is now 0.

## What Linux does
| It | So |
|---|---|
| Drops the attributes in an answer to `GETATTR` or `LOOKUP` if a write, a notice or another answer came after the question. It does not ask again | `stat` is right, as it uses the answer itself. A permission check or `lseek` uses the old copy |
| Drops what a short page fill says of the size, in the same way | The fill's padding becomes contents |
| Always keeps the attributes in an answer to `SETATTR` or `LINK` | A slow `utimes` puts an old mode or size back |
| Checks ownership against its copy, without asking | No timeout helps |
| Counts a link off by itself after `unlink` | If a `stat` has shown it the lower count first, it reaches 0 |

## Options
| | Why not |
|---|---|
| Wait out the timeout instead of sending notices | That was the plan. It cures one row of the first table, and adds 50 ms to changes |
| Check permissions in the node | Walks of cached names would ask nobody, so names could have no timeouts; the gate needs `default_permissions`; and requests do not carry the caller's groups. It cures none of the sizes |
| Fail an overtaken `GETATTR` with `ESTALE`, to have it asked again | We cannot tell that it will be overtaken. And `fstat` would hand the error to the program |
| A new inode number whenever rights change | It unhashes the name, which breaks `getcwd` ([mount.md](mount.md)) |
| **Hold the answer until the kernel's copy says the same** | Chosen. Then it does not matter whether the answer is kept |

There is no notice that sets attributes. But the guard can open an inode by its number, which takes no name and no lock. It asks with `statx`, reads the
kernel's copy with another `statx` that asks nobody, and repeats until the two agree. Writes to that file wait meanwhile.

That costs a few round trips, so it must be rare. The node keeps a ledger of what it has shown (`copies/ledger.rs`), and holds an answer only if the
rights differ from what the kernel surely has. Counting the kernel's references would have made the ledger as large as the kernel's inode cache. It is bounded instead. For
an inode that it has forgotten, an empty `NOTIFY_STORE` tells whether the kernel has it at all.

The other rows:
- **A short fill** is held in the same way, if the kernel's size may be larger. Whoever brings the new size then waits in the kernel for that very fill, so the guard
  asks on one thread and watches on another.
- **An answer to a change** is given the latest rights and size that the kernel has been shown. A notice of growth waits for one that is on its way. I first built only
  the wait, and `sendfile` came up short as often as before: the manager's answer had mostly been overtaken before it reached the node.
- **A change of owner** is told to the shard's whole roll before it returns. A token for each open file would have spared the broadcast, at a price on every open; giving a file
  away needs root, and is rare. The node also checks ownership itself, so an old owner is stopped even where the kernel could not be told.
- **During an `unlink`** the node voids its own answers about that file, with the very notice that caused the first trouble.

## The first version stalled
It gave no wrong answer, but I had bounded its waits with timeouts where I should have looked for cycles. `storm.py` has nine programs on three nodes do everything to one file.

| They | Longest call, first version | Cause | Now |
|---|---|---|---|
| `chown`, `write` | 2.0 s | Each node's guard queued behind that node's own `chown`, which was waiting for the other's guard. A `chown` now holds nobody back | 0.03 s |
| `ftruncate`, `sendfile` | 2.3 s | The kernel keeps no answer while it truncates, and the truncation waits for the held fill. The fill now gives way (`copies/fills.rs`) | 0.05 s |
| The same, and `fallocate` | 6.2 s | The same | 0.08 s |
| `ftruncate`, `lseek`, `write` | 0.42 s | A blocked caller counted as having taken its answer only after 200 ms. For a change that is so at once | 0.04 s |

I also voided only those answers that showed one link. But a count of three can be taken down twice.

## What it costs
`scripts/bench-tools` (20,000 small files, disks in memory) and `scripts/bench-peak --link 1gbit --save-size 5MB --pack-size 200MB --seconds 20`, three runs each in
turn on 32 quiet cores, without link-time optimisation. The later build has other changes too.

| | `d4b1c6a` | `b9b6f58` |
|---|---|---|
| `tar x`, s | 51, 53, 62 | 60, 52, 71 |
| `cp -a` | 14.5, 14.2, 15.2 | 15.5, 13.7, 14.7 |
| `find`, cold | 1.9, 1.7, 1.8 | 2.4, 1.9, 1.9 |
| `find`, again | 0.49, 0.46, 0.46 | **0.75, 0.58, 0.70** |
| `chmod -R` | 3.9, 4.4, 3.0 | 3.9, 3.4, 3.7 |
| `rm -r` | 6.2, 6.5, 5.6 | 7.3, 6.3, 7.7 |
| Save p99 at the peak, ms | 84, 93, 88 | 80, 85, 80 |

The peak is no worse. A warm walk of more files than the ledger holds pays about 10 µs a file; I did not trace where. `tar` and `rm` may be a tenth slower, but the ranges
overlap. The guard was called on about 630 times in each run.

## What is left
The first three of these have been cured since: see [sizes-and-pages.md](sizes-and-pages.md).

A fill that gives way shows its padding until the drop that follows. That takes two calls that resize one file at once, one of them on the reader's machine.

Opening by number needs root. A node that runs as an ordinary user keeps the races of the first table, and says so when it mounts. For it, we thought of a name that only
the guard may look up. But that moves a directory to the new name, and takes the top directory's lock.

A `sendfile` that is under way when its file is truncated can show zeroes in the rest of the last page. Our first test called that an error, until ext4 and tmpfs failed it too.

The last check found one more of the kind. With `ATOMIC_O_TRUNC` the kernel zeroes the size by itself after an `open`, over any growth that it has been told of meanwhile
(1 to 6 looks in 800). We no longer ask for that feature, so the truncation is a `SETATTR` like any other.

And its repeat found two more. After a `rename` the kernel gives the new name to the inode that it saw under the old one, even if another node has replaced that since
(82 of 24,328 rounds); the answer now waits until such a name has run out. And `mmap` waits, unkillably, for any page of the file that is being filled. A fill is now given up
when its own program is killed. Behind a living program's fill on a node that is cut off, `mmap` still cannot be killed until the node is back.

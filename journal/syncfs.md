# Hearing of `sync` and `syncfs` (W49)
Today's design is [a dirty inode](#a-dirty-inode). The earlier sections are what was tried before it.

## The problem
`sync` and `syncfs` succeed, while writes to files that are still open stay in the node's memory for up to two seconds more. Linux does not tell an ordinary FUSE mount of either call.
That is on purpose: a server that did not answer would stop every `sync` on the machine.

## What Linux does
`sync_filesystem` writes dirty inodes and pages, calls the file system's `sync_fs`, and then writes the dirty blocks of the mount's device. Each is a possible way in.
A small server held back one kind of request at a time, and saw whether `syncfs` waited. It is `scripts/probe-syncfs.py` in the commit "Try mounting as fuseblk, so that syncfs arrives".

| Way | 6.1 | 6.12 | 7.3 |
|---|---|---|---|
| `SYNCFS` on a `fuse` mount | Not sent | Not sent | Not sent |
| `SYNCFS` on a `fuseblk` mount | Not sent | Not sent | **Sent and awaited** |
| A hidden page that is kept dirty | Written, not awaited | Written, not awaited | Written, not awaited |
| A dirty block on a `fuseblk` mount's loop device, whose file a second mount serves | **Written and awaited** | **Written and awaited** | **Written and awaited** |

**Wrong guess: that a dirty page would do on new kernels,** which no longer copy pages for write-back. On 7.3 it does not.

A dirty inode would be awaited, as a `SETATTR`. But without the write-back cache FUSE marks every inode `S_NOCMTIME` and `S_NOATIME`, and it clears `SB_I_VERSION`. That leaves one place in 6.12 that dirties an inode:
a direct write whose file shrinks between its answer and its return. `syncfs` would not report that request's error. This was read in the source, and not run.

## The attempt
That commit mounts the real thing as `fuseblk`, on a loop device of one page. On 7.3, `syncfs_saves_what_has_been_written` then passes. It is not kept, for these reasons.

- **It brings new hangs.** If node and keeper are frozen together, as in a paused container, nobody can answer. Every `sync` on the machine then waits, though its caller may never have used larkfs.
  `umount -l` waits too, on all three kernels, since Linux sends such a mount a `DESTROY`. Today that is the administrator's way out. The probe showed both waits, the first with `syncfs`.
- **It cures nothing on 5.14, 6.1 or 6.12,** which studios have. The kernels after 7.3 have `FUSE_HAS_SYNCFS`, for which the mount already asks. So it would serve only from 6.18 to 7.3.
- **The mount's type becomes `fuseblk.larkfs`.** The documents have told administrators to put `fuse.larkfs` in `PRUNEFS`, so every machine would begin to index the cluster each night.
- It needs a loop device, which a container or an unprivileged node lacks, so there would be two kinds of mount.

The dirty block would reach every kernel. But it has all the other costs, a second mount, and a block to dirty again after each `sync`, during which a second `sync` would slip by. Its wait is for a disk, which no signal ends. It was not built.

## What is kept
The trial was the first run of the code that answers `SYNCFS`, and showed that it would have held every `sync` for as long as the cluster was away. So the keeper now refuses that request during a lapse,
and the node gives up after 30 s. On the trial's mount, `syncfs` gave `EIO` after 1.2 s with its node paused, and after 30.0 s with the other nodes paused. No kernel at hand sends the request to a `fuse` mount, so no test covers either.
The default mount has no such limit, and waits as for `fsync`.

## A dirty page that is kept locked
Recent kernels mark FUSE with `SB_I_NO_DATA_INTEGRITY`, and `sync_inodes_sb` then only wakes the flusher. The rest of `ksys_sync` (`fs/sync.c`) waits only for `sync_fs` and for block devices. So there no page or inode of a `fuse` mount can hold `sync`.

But `syncfs` begins with `writeback_inodes_sb`, which waits for the flusher, and that waits for each dirty page's lock. A probe dirtied three pages, and kept the last locked by a store notice whose buffer never came.
On 7.3 its server was sent the first page, and `syncfs` waited until the probe gave up after 5 s. So a node could both hear of the call and hold it.
The probe is `scripts/probe-locked-page.py`, in the commit "Try saving each write before its answer, and holding syncfs at a locked page".

It has not been built into a mount. It needs a hidden file, and a thread that sleeps in the kernel whenever a write is unsaved. By reasoning, that would stop the mount's flusher during each save,
would stand in the way of `umount` and of suspending the machine, and on older kernels would make every `sync` wait for a frozen node.

## A dirty inode
**This was built, and taken out again,** since [it hung `sync`](bugs/W49-syncfs-saves-nothing.md). The rest of this entry describes that commit.

The first section dismisses this, since FUSE dirties an inode only in a race. But a server can force that race, for it decides when each request is answered.

`generic_file_direct_write` drops the pages that it has written, and then raises the size and dirties the inode if the write ends beyond the file. So the node has a direct write lengthen a hidden file, and holds that drop at a page whose fill it does not answer. Meanwhile a short fill of the last page lowers the size, which takes no page's lock. When the write goes on, it dirties the inode.
The flusher later sends a `SETATTR` and waits for it, and `syncfs` waits for the flusher. Arming took 0.6 to 3.7 ms in a probe, on all three kernels.

| | A dirty block on `fuseblk` | A locked page | **A dirty inode** |
|---|---|---|---|
| The mount's type and device | Change | Stay | Stay |
| A mount that is taken over | Is not cured | Is cured | Is cured |
| While it is armed | Nothing waits | A thread sleeps in the kernel, and stops a suspend | Nothing waits |
| Who can let a `sync` go | Whoever has the second connection | Whoever has that thread | Node or keeper, by an answer |
| `umount -l` of a frozen node | Waits | Returns | Returns |

**No call slips by.** The node arms the wire again before it answers, and a later `sync` queues behind the flusher. An open for writing waits until the wire is armed. A node with no such file lets the wire go clean, so that an idle mount holds up nothing.

**Errors.** The flusher throws the inode's error away, but a page's reaches `syncfs`. So the hidden file has a dirty page too, whose `WRITE` comes first and gets the save's outcome. If node and keeper both die, Linux fails that page by itself.

**The holder is a process of its own.** `fuse_evict_inode` warns in the kernel's log if an inode is still dirty, so whoever has the file must write it as it exits, and that waits for an answer. An errand has a descriptor of the connection, and would wait for itself if node and keeper had both died.

**From 6.18, `sync` only wakes the flusher.** Those kernels send `SYNCFS` to a `fuseblk` mount, so the node has an empty one that is attached nowhere. It asks Linux to end that connection if a request waits for 45 s, so no frozen node holds `sync` for good. Its loop device is cleared when the process ends, however that happens. The idle device stays, as after `losetup`, and the next node takes it.

### What went wrong on the way
| Guess | What happened |
|---|---|
| One locked page will do. | On 7.3 the write drops its pages once *before* it raises the size, and the probe hung. The node now holds it at a second page, and locks the first behind its back. |
| One file will do. | A node used a whole core from its thirtieth second. By our reading, an inode that is dirtied while it is being written keeps its age, so the periodic flush took it again at once. Two files now take turns. |
| The flusher comes only for `sync`, and for old inodes. | By the source, it also loops for as long as the machine has too many dirty pages. So after 16 trips in a row each is answered 10 ms later than the last, up to 0.5 s, unless real pages are being written. |
| The keeper can always wait for the node. | Its own sweep calls `syncfs` when it meets dirty pages. It then fails the page at once, which gives programs' `syncfs` a needless `EIO`. |
| A holder that has been killed shows by its closed socket. | Its exit waits for the flusher's answer first, which waited for that holder. Any failed arming now gets a new holder, and a killed one costs `sync` and opens for writing 5 s. |
| A trip can call the client's `sync`. | That ends each save and clears its mark, which a periodic flush must not do. A trip only commits. |

### Cost
Debug builds, four nodes on three cores of a busy host.

| | |
|---|---|
| `syncfs` after a write of 9 KB | 15 to 51 ms, where `fsync` took 10 to 15 |
| 30 of those with no pause | 8.1 s, by the rule for trips in a row |
| A node's processor time in 10 s, with a file open for writing, and without | 0.04 to 0.08 s, and 0.05 to 0.06 |
| Storing 400 MiB to a mapping, and `msync` | 7.7, 6.6 and 5.6 s beside other tests. The older program's release build took 4.3 to 4.7 s, so this says only that nothing collapses. |
| The first open for writing after a minute without any | One arming |
| Each node | One process, and from 6.18 a thread and a loop device |

## What is left
- The wire rests on a path that Linux could drop. The node checks each arming, and warns if it fails. Kernels after 7.3 send `SYNCFS`, and get no wire.
- A node that runs with `--risk-wrong-answers`, and may not open files by handle, has none.
- A `syncfs` that has given `EIO` succeeds when it is repeated, as on a local disk, though the node may still be away.
- In the first milliseconds after a mount of 40c8c4e3 is taken over, its open files have no wire yet. After going back to that release, `syncfs` fails once.
- `sync` itself has run only on 6.1 and 6.12. On 7.3 we call `syncfs` on the hidden mount, which takes the same path, since `sync` would wait for other tests' nodes.

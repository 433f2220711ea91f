# The keeper

## The problem
The new mount lets the kernel keep pages, names and attributes. That is what makes it fast: warm 8 KiB reads went from 560 MB/s
with no timeouts to 3.1 GB/s with them (one run each, 100 MiB, a debug build). But a node that is frozen or dead cannot take them back, and 2 s later its
lease is over and another machine may write. The old mount had a guard and a reserve guard for that, which traced programs and inflated sizes.
It also broke every descriptor on the machine at each crash, because the connection died with the process.

One process now does both jobs. It holds `/dev/fuse`, and empties the caches 0.5 s before the lease ends.

## Why the wire is our own
`fuser` 0.23 has interrupts, `flock` and notices. It was ruled out by reading its source, for three things that the rest of this entry needs:
choosing the memory that a request is read into and that a reply's header is written from; serving a connection whose `INIT` another process has
answered; and keeping a write's buffer, where it lends one. The price is `wire/`, about 450 lines.

## What a dead node was doing
| Option | Verdict |
|---|---|
| `FUSE_NOTIFY_RESEND` | Needs Linux 6.9, and does not tell the keeper which pages are locked. |
| The keeper reads every request and passes it on | Two more wake-ups for each call. Not built. |
| Close the node's descriptor, so that Linux fails its requests | A failed fill is `SIGBUS` in a render. |
| **The node reads the first 320 bytes of each request straight into shared memory** | Chosen. One `readv`, so there is no instant at which a request has left the kernel and nobody else can see it. A write's bytes still go to the node's own buffer. |

The successor repeats what is harmless to repeat. A change that may have been begun gets `EIO`: repeating a `mkdir` would give a false `EEXIST`. Requests that the keeper read were never begun, and are simply carried out.

A node can stop between writing a reply and freeing the slot, so a slot does not show whether its request is still open. Linux does: an empty reply to
the request's *interrupt* succeeds only while it is pending, and changes nothing.

## Order
Rules about write-backs need requests in the kernel's order. With four threads in `read`, as before, that took a protocol of its own. Now one thread reads at a time,
and gives its place up only before a request of 128 KiB or more.

The keeper answers write-backs itself, [all but one](dirty-pages.md), or a dirty page could not be dropped. My first plan had a separate thread adopt the spool. That loses data: a reader that is frozen just after reading a write-back is overtaken
by the `RELEASE` that the keeper's answer led to. So the reader takes the spool, and sorts its own request into it.

## What the wire costs
Milliseconds for 50 MiB: median and range of five alternate runs, on three nodes of a debug build that shared four cores. The host's load was about 150, so only the ratios mean anything.

| | Old mount | New mount |
|---|---|---|
| Save in 4 KiB calls | 459 (389 to 560) | 569 (549 to 639) |
| In 8 KiB calls, `O_RDWR` | 367 (241 to 423) | 443 (402 to 482) |
| In 1 MiB calls | 266 (247 to 305) | 243 (216 to 268) |
| In 1 MiB calls, `O_RDWR` | 227 (198 to 289) | 267 (254 to 318) |
| Cold read in 8 KiB calls | 254 (243 to 323) | 158 (127 to 169) |
| Cold read in 1 MiB calls | 120 (71 to 135) | 194 (175 to 212) |

Small writes are a fifth slower, and I blamed the baton, wrongly ([new-mount-at-the-peak.md](new-mount-at-the-peak.md)). Large cached calls have one more copy, through the kernel's pages.

## The sweep
A drop stops at a locked page. Failing the fills that hold them would give `SIGBUS`. Halving blindly, as one prototype did, needs a thread for each locked page, and a read ahead locks 1,024.
So the sweep goes round the ranges that the slots name, and halves only for a lock that nobody names.

Milliseconds from the deadline to the end, on four cores of a busy host, Linux 7.3, with four threads:

| Open files | Runs |
|---|---|
| One of 2 GiB, mapped | 325, 351, 363 |
| The same, only read | 277 |
| 3,000 of 8 KiB, mapped | 37, 37, 32 |

That is 170 ms for each GiB and 12 µs for each file. So three of the studio's packs would not fit the margin.

Dirty pages overran it by seconds, which no test had shown. A drop writes them back one at a time, and the keeper looked through every slot for each. It now calls `syncfs` at the first
write-back of a lapse, which sends them in requests of 1 MiB, and skips the slots that it has answered. The two were not timed apart.

| After stores to 128 MiB | Milliseconds | MiB in the spool |
|---|---|---|
| Before | 3,013, 3,249, 1,619 | 159, 167, 103, at 8 KiB for each page |
| After | 42, 100, 85 | 16, 79, 56 |

The ranks below do not count dirty pages as slower.

## Slow files
The design marks a file as slow with the node's *whole* sweep time. But that time grows with every later fill, and each earlier file would have to be marked again.
Ranks avoid that: rank 0 holds 250 ms of work, each later rank as much as all before it, and the keeper sweeps them in turn. A file's time then never depends on what is opened after it.
By that rule a pack of 2 GiB costs two or three calls to its manager, and its writers wait 2 to 4 s more after a death.
Without ranks, a mapping of 10 GiB showed an old byte for 1.3 s after another machine's `fsync`. With them it showed none.

The rate is a constant, half as slow again as measured, and the time is doubled. The design has each node measure it, but a node has nothing to measure before its first lapse.
A machine that is three times slower than this one can overrun. [sweep-times.md](sweep-times.md) has the ranks and rates that replaced these.

## The bar
I first left it out, as the contract asks. Three tests then failed: `sendfile` and `copy_file_range` at a file's old end returned 0 on a paused node, seconds after another machine's save.

| Option | Verdict |
|---|---|
| Raise each size at the lapse | It must be lowered again, which showed zeroes in the prototypes. |
| Mark with fanotify, never read the events, and close the group to let all go | `copy_file_range` cuts its length *before* the event, so it would still return 0. |
| **Mark, and admit each call after a `statx` of its file** | Chosen. A `copy_file_range` of a file that has grown meanwhile gets `EPERM`, the only error that older kernels can give. |

On a stopped node the bar must refuse, or a copy would report the old end. That gave `EPERM`, where every other call gives `ENOTCONN` (K51). `process_access_response` in `fanotify_user.c` takes an error from Linux 6.14, from a group of the pre-content class, and only from a short list that lacks `ENOTCONN`. So it is now `EIO` there.

Marking asks the mount for the root's attributes, and reading an event opens its file. The keeper answers both itself.

I began with two fanotify groups, as in the prototype. Linux allows a user 128, so only 64 nodes on one host would have had a bar. One group does, with a mask that ignores its events while the bar is lifted.

Under stress a `copy_file_range` still returned 0 once, just as a pause ended. I found two ways by reading, and closed both without knowing which it was: only growth by other machines was noted, and a call
could take the old size and then lose its core until the bar had gone. The bar now stays for 250 ms more if any file has grown. A call that stalls for longer still meets the old end.

## The keeper's own death
It keeps nothing but in shared memory, and the node has the same descriptors. So the node starts another when its socket closes, or when it is 0.5 s late. A frozen keeper that wakes sees that it has been replaced.
At first each restarted node also started a fresh keeper. With the bar, that would fail every copy that the old one was holding, so a node now keeps the one it finds.

If both are frozen or killed, `read` and `stat` still stop at the deadline, since no timeout is longer. Mappings go on showing old pages. That took three processes before and takes two now, but the keeper stands where
the reserve stood: in its own session, under its own name, and under systemd in its own service.

## Errands
A drop that waits for a page cannot be killed. A node with such a thread stays a zombie until somebody answers that fill, systemd does not start the successor until the zombie has gone, and `exec` waits too.
Moving the errands into the keeper would need a message for each kind, and would let a frozen keeper stall recalls. Instead their threads are a second process that shares the node's memory, made as `posix_spawn` makes its child.
This was reasoned from the kernel's source, and no test forces it. `ps` shows it as a second `larkfs node`.

That had a cost which I missed: with only that process stopped, the node kept its lease and answered no recall, and another machine's save took 24 s. The node now wakes it, and the save takes 0.2 s.

## Stopping
A stop saves, empties the caches, saves the stores that this has brought in, and only then gives the lease back. At first a write that arrived in between waited in the node, and the successor had to call it in doubt: a planned restart gave a busy logger `EIO`.
Now the node begins no change after its first save, and leaves those requests in the spool.

## The mount point
A stopped node's mount point read as an empty directory, and `rsync --delete` believed it.

| Option | Verdict |
|---|---|
| Unmount, and cover the directory | The bare directory shows in between. Swapping mounts atomically needs Linux 6.5. |
| Keep a cover beneath every mount | Each `umount` in every script would need a second. |
| **Never unmount: the keeper refuses calls** | Chosen. Descriptors, working directories and containers' bind mounts then outlive a stop too. |

Where no keeper is left, the new mount goes on top of the dead one, and at most one stays beneath.

## What is left
- **A `copy_file_range` can get `EPERM`** at the bar. [holes-and-padding.md](holes-and-padding.md) says why, and what had made copies end early.
- **Sleep.** `before-sleep` is a lapse. A program that then waits for a page cannot be frozen, so by the kernel's source a machine that is busy on larkfs will refuse to sleep. No real sleep was tried.

## What the operations manual must say at the switch
| Now | Then |
|---|---|
| Linux 6.6, with kernel stacks | Linux 5.14, with `CONFIG_FANOTIFY_ACCESS_PERMISSIONS`. A container must allow `fanotify_init`, `fanotify_mark` and `open_by_handle_at`, and should have `/sys` writable. |
| A stop unmounts | The mount stays, and gives `ENOTCONN`. **A script that then removes the directory must `umount` it first,** or run `protect-mount-point --undo`. |
| A mount in the table is ready | It is there from the start. Calls wait for `boot-wait`, and then fail until the node has joined. `stat -f` tells. |
| A crash breaks open files | Calls wait for 60 s, and then fail until a node is back. A file with unsaved writes, and a change that was under way, give `EIO`. |
| So does a restart | `systemctl restart`, or `SIGUSR2` and a new start, only delays programs. |
| A node run by hand is as fast | On a machine that can sleep it gives the kernel no timeouts, since nothing tells it of a sleep. |

`packaging/new-mount.conf` then becomes part of `larkfs.service`, the reserve guard's units go, and so does the `tmpfs` beneath the mount point's cover.

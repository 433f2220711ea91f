# Twins: small writes without a request

**State: unfinished, and off.** The rules hold in the model of Linux, and a real mount has twins with `LARKFS_EXPERIMENTAL_TWINS=1`. That switch breaks promises: see [What is left](#what-is-left).

## The problem
Real programs save in calls of 4 to 13 KB, and each is a round trip ([write-behind.md](write-behind.md)). A prototype on `0b44131a` passed new files through to a *twin* on a hidden mount with the write-back cache.
It took a call of 4 KiB from 48 µs to 4.5, and halved the p99 of saves. But it gave a wrong size beside another writer, zeroes in a mapping, and old bytes on a frozen node, since it kept the twin coherent for every kind of use.

## What Linux allows
From `fs/fuse` of 6.12.

| Fact | Where | So |
|---|---|---|
| While one open file of an inode is passed through, all must be, to the same file. | `fuse_file_io_open` | A second opener cannot be given the ordinary path. |
| `FOPEN_DIRECT_IO` overrides that for reads, writes and `splice`, but not for `mmap`. | `fuse_file_read_iter`, `fuse_file_mmap` | Only a mapping must use the twin's pages. |
| A write that is passed through has the visible inode's lock, and raises its size. | `fuse_passthrough_write_iter` | That lock says when no write is under way. |
| With the write-back cache, a write first asks for expired attributes, before the twin's lock. | `fuse_cache_write_iter` | They are a gate for writes, and a waiting writer holds up no `fsync` of the twin. |
| A write to a setuid file goes through, if whoever registered the file lacks `CAP_FSETID`. | The same | A handle can leave the cache, although it cannot leave the twin. |

## The scope
| Option | Verdict |
|---|---|
| Any handle that creates or empties, as in the prototype | An `O_RDWR` handle reads and maps the twin, whose size no answer can change. Every cure for sizes and pages would be needed twice. |
| **A write-only handle of a new file, until its first `close` or until anybody else touches the file** | Chosen. It cannot read, so the twin is only a buffer. It leaves out programs that save through `O_RDWR`, as `mkstemp` does. |
| Give a second opener another vnode | It would get the ordinary path. But the writer's name would show as deleted, and `inotify` on the file would miss its writes. |
| Have a second opener wait for the `close` | A program that opens its own file would hang. |

## The rules
They are in `vfs/twins.rs`. Each was taken out by itself, and the last column has how many of the twelve tests in `lab/kernel/tests/kernel/twins.rs` then failed.

| Rule | Failures without it |
|---|---|
| A commit ends only at a *cut*, which is the twin's `FSYNC`. Cuts come each second, and before every look or save. | 1 |
| A recall, another open, a truncation, a hole, a setuid mode, a lack of room and a `close` each *retire* the twin for good. The gate is shut, and the write that has passed it is waited for. | 5, without that wait |
| After the last cut the twin is made setuid, and each write is a direct one. | 6 |
| The end of a lease retires it too. Its pages count as old ones, so the file's writes stay stranded at their version until the last has come. | 1 |
| Until it is retired, the visible file is given no answer that the kernel could keep, since only the kernel knows its size. | 3 |

While the gate may be open, the client keeps the token and the mark, and notes unsaved writes for a crash. No test covers the crash.

## What failed
- **Setting the setuid bit in the gate's answer.** Shutting the gate voids that very answer, and the write would then go into a cache that nobody empties. Found by reading. An errand's `fchmod` sets it now.
- **The model chose between cache and request under the twin's lock,** so the wait for a write that has passed the gate seemed needless. Linux chooses before it.
- **A cut at `close`, and no more.** The commit could not give the token back, and the next reader had to recall it.
- **A gate that stayed open until the deadline.** A quota was enforced late. It is now open for 100 ms.
- **Cuts are not always atomic.** The first test of prefixes failed in five seeds of eight, with pages sent one by one. See the third row below.

With twins on for all 156 tests of the model, only the two that found the third and the fourth of these failed.

## On a real mount
It compiles, and has **never been run**. `lab/bugs/scripts/kernel/twins.py` is written for that, and with `plain` gives the times without twins.

## What is left
In the order in which it should be done. Each of the first seven breaks a promise.

| What | Harm today | Plan |
|---|---|---|
| The keeper lacks the hidden device. | A restart fails the writer. A gate that was taken in late outlasts a lapse, and the keeper's own opens of such a file fail. | Hand it the device and the backings' numbers. It need serve nothing: it shuts the gates, and requests wait in the kernel. `FUSE_NOTIFY_RESEND` gives the next node those that were read. A clean stop retires all twins first. |
| A second opener can map the file. | It sees old bytes (`a_mapping_here`), and its stores are taken for whole pages. The model does not have this. | Make a retired twin the inode whose pages `Kernel` drops and fills. Its size can be raised by a notice, and a fill past the true end refused. |
| A cut can have more pieces than one commit, or more bytes than the buffer. | The first is committed out of order (`so_it_is_if_they_are_scattered`). One huge call overdraws memory without bound. | Join pieces by writing the gaps again, under the token. For the huge call, shut the gate and cut without the lock. Or let a manager stage a commit. |
| A whole page counts as written. | After an absence, another machine's save of other bytes in it has the writes dropped with `EIO` (`nor_does_one_of_saved_bytes_in_a_dirty_page`). | Send only what differs from the page before. That is exact here, unlike for stores: the gate puts each write before that save, so a write of equal bytes may lose. |
| A second opener's reads are direct. | They pin their buffer, which widens the limit L13. | Once the second row is done, let them use the twin's pages, for which its size must be true. |
| Appends by `fcntl` or `RWF_APPEND` aim at the twin's size. | After another machine's write, one with `RWF_APPEND` can land in the wrong place. | Have `appends` go by the twin's size. |
| A write that goes through bears the node's rights, and one that is cached the time of its write-back. | Users' shares and setuid bits are handled wrongly, and `mtime` is up to a second late. | Go by the handle's opener, and by the twin's own `mtime`. |
| `O_TRUNC` and `O_RDWR` get no twin. | Only speed. | Emptying needs a look at the opener's call. `O_RDWR` needs all of the second and fifth rows. |
| The twin is made after the manager has answered, and one thread polls each for growth. | Small files pay for that. Not measured. | Keep a few ready. |

It may be turned on only when the checkers, the differential test and the stress pass with it on new seeds. The model's stress has no twin in it yet but for its set-up, and that model knows no death of a node beside one.

# A write that has been seen stays in sight

## The problem
One buffered `read` may mix two versions, as on ext4 ([K11](bugs/K11-a-read-mixes-two-versions.md)). But the order of writes has no exception. A recorder of a million calls had 112 finds that it had filed under that rule (N177).
In all 44 samples, a reader on the writer's machine saw new bytes of a write that had not returned, and later the old bytes again.

The model of the kernel gave four ways to that. Each has a test in `lab/kernel/tests/kernel/order.rs`, which fails if its cure alone is taken out.

| Way | Cure, in `vfs/writes/order.rs` |
|---|---|
| A cached write is in the pages while it waits for its token. They are dropped, and filled again from the client, which lacks it. | The unanswered write is laid over each fill. |
| A buffered read shows that write, and a direct read then asks the client. | A direct read first lets the inode's lock pass, if the file has a cached writer here and may have pages. |
| The client has a direct write, and its old pages have yet to go. A direct read shows it, and a mapping then does not. | The pages go first, with no fill begun, and the write is laid over the fills from then on. |
| The keeper drops the pages of a write whose thread stands still before its request. | After a lapse, a `read` waits at its gate until some request has had the inode's lock. |

The third was a surprise: direct handles were expected to end the bug for `O_WRONLY`, and would only have changed its form.
On real nodes at `0b44131a`, the scenario `once_a_write_has_been_seen_...` fails at once in the second way. Which way the recorder had met was not traced. Random programs in the model met none in eight seeds, so the forced tests carry the weight.
Two runs of that recorder with the cure, of 237,000 calls, had no such find. But neither had two on `0b44131a`, of 144,000, so they prove nothing of it.

## Options for the fill
| Option | Verdict |
|---|---|
| It waits until the client has the write | It has its page locked meanwhile. A cut waits for that page, the write for the cut, and another machine's truncation for both. Readers would also wait for room on a full cluster. |
| It is refused | A `read` would fail, and a mapping give `SIGBUS`, with no fault. |
| Keep the pages until the write is taken | The recall that drops them may be ahead of the write's own token. |
| **Lay the write over it** | Chosen. The page shows what it would have shown had it stayed, and nobody waits. |

A write that may be an append is left out, since it may land elsewhere and the size has hidden it. A fill waits only for a write whose bytes have been spilled to a disk.

## What is left, and why it is a limit
`fuse_fill_write_pages` copies into a page, marks it up to date and unlocks it before any request is sent.
- **A write that then fails** has been seen. Its pages are swept before it returns ([N90](bugs/N90-a-refused-write-is-seen.md)).
- **A drop that takes no pause, while the thread stands still before its request.** Those are the keeper's sweep, and Linux's own for a new modification time or the mapping of a direct handle. The node does not know that there is a write.
  `filemap_fault` and `sendfile` pass no gate, and their fill cannot wait for the inode's lock: the writer may be waiting for that very page, as its next one. Nothing tells the two cases apart. `so_it_is_through_a_mapping` shows it.
  The gate waits only after a lapse, and not for a caller that cannot be seen, which may be an `lseek` that has the lock.

## Cost (reasoned)
A direct write over pages that may be cached has them dropped twice. A direct read beside a cached writer on its machine takes one errand, and waits for that writer's call.

## The tests of the old rule
| Gone | In its place, in `contract.py` |
|---|---|
| `one_read_of_up_to_1020_kib_sees_one_version` | `a_direct_read_shows_no_write_without_an_earlier_one` has the same buffer and writes, with `O_DIRECT`, for both kinds of writer, and on both machines. |
| `known/long_read.py`, for one `read` of 2 MiB | `once_a_write_has_been_seen_no_later_read_lacks_it_or_an_earlier_one` has the same two places, 2 MiB apart, and holds each later read to what any earlier one has shown. |

## Drops that the node knows of (N213)
The gate had waited only after a lapse. Two forced tests in `order.rs` showed `read` giving new, old and new bytes: beside another machine's change of mode and time, and beside the mapping of a direct handle.

- **One rule for every drop.** The gate stays shut, and each `read` waits until some request has the inode's lock, while a drop is under way or can come unasked, and after one that ended with the lock in unknown hands.
  By reading, a `stat` could open the gate after a lapse before any `read` had waited. It no longer does.
- **A `read` can be past the gate already,** so the two drops that can be avoided are. New rights come with the kernel's own `mtime` if the file has a cached writer, and the open of a direct handle that can be mapped waits for the write that is in the pages.

What is left is the limit above. `fuse_cache_read_iter` asks once, before `filemap_read`, so a `read` that has passed the gate is as a fault is. The drop must then be one that cannot wait for the lock: a lapse's, or one that ends a circle.
A caller that cannot be seen is still let by, since it may be an `lseek` that has the lock.

**Cost (reasoned).** While one machine has a file open both with `O_RDWR` and with `O_RDWR` and `O_APPEND`, each cached `read` there takes a request and an errand.
**Not forced:** a cut that does without its pause. A test of another machine's truncation passed without the cure, since the write went first, and was not kept.

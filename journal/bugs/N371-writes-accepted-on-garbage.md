# N371: `write` accepted bytes on the strength of garbage that never came free

Found on real nodes, by an attempt to break [the rule on accepted bytes](../accepted-bytes.md). Five stores of 128 MiB and two caches each wrote 6 MB/s, and one store was cut off at a quarter free.
Up to five of the six healthy machines then got `ENOSPC` from `close`, and each lost 0.5 to 2 MB that `write` had accepted. It showed in 2 of 4 runs here.

## Wrong guesses
| Guess | What showed it wrong |
|---|---|
| Stripes of 2+2 cost more than the 3+2 that is reckoned with. | That is a fifth more, and a node accepts only a quarter of its share. A simulated cluster with large writes alone lost nothing in 40 runs, at three speeds and on three sizes of disk. |
| The glimpse lags, since it fades by the answer and not with time. | We made it fade in 20 ms, and the second real run lost writes again. That was taken out. |

## Cause
The logs showed machines buffering 1.2 MB each, two seconds after their saves had begun to borrow from the reserve. By their share, they took over 30 MB to be free. Nothing but reported garbage can have been that.
Two of the writers made small files, whose mirrors count as garbage because the cleaner can repack them. The cleaner was winning that room and saves were taking it, while the count stood still, as it does while shards fail over.
When the saves were refused, the count had fallen to 3 MB, and the whole reserve had been borrowed.

## Fix
A node now also accepts no more than its share of what the stores would take at this moment, with their reserves and without any garbage (`empty_disk_bytes` in `log/space.rs`).

| Option | Verdict |
|---|---|
| Count garbage only while its count is whole | It leaves the seconds between two whole counts. |
| Subtract what has lately been freed | It leaves the slack that cannot be won while a store is down. |
| Accept nothing while saves wait for room | A large cluster that is busy cleaning would save each write by itself. |
| **Count only room that exists** | Chosen. It needs no forecast to be right. |

**Cost,** reasoned. Only disks that garbage has all but filled are affected. Five stores of 1 GiB then let a machine buffer 0.25 to 2.5 MB between commits, and the studio's 600 machines 28 MB or more each.

No healthy machine lost a write in four real runs after this. The one that was cut off still did in three, which the manual allows: it had buffered more than the part that is kept for such bytes.

**Test:** `what_all_nodes_may_accept_has_room_although_the_reported_garbage_never_comes_free`, with the planted bug `writes-are-accepted-on-garbage`.

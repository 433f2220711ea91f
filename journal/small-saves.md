# What a small save waits for

**Problem.** A scene of 300 small layers, `cp -a` of 1,700 small files and `rm -rf` of them were all slower than on MooseFS, which makes no sync for any of them. The aims were two thirds of its time
for the first two, and one and a half times for the third. **All three were missed.**

```
scripts/bench-small-saves --rig lab/rig/rig --link 10gbit --systems larkfs,moosefs
```

## Counting first
Each step below waits for a sync on other machines. A round of Raft is five syncs, of which it waits for three, and a small segment is three.

| For one file | Steps before | Steps now |
|---|---|---|
| A scene that is written, given its mode, closed and renamed | create, segment, commit, mode, rename | create, segment, commit with the mode, rename |
| `cp -a` | create, segment above 4 KiB, commit, times, ACL | create, segment above 4 KiB, commit with the times, ACL |
| A USD layer | create, mode, segment, commit, mode, rename | The same |
| `rm` | recall, remove | remove |

USD sets one mode before it writes, and the other after it has closed the file, so neither has a commit to share.

A trace of the kernel's requests on a quiet machine showed where the time goes. These are medians, with 12 nodes on one disk.

| Request | µs |
|---|---|
| `CREATE`, `SETXATTR` or `RENAME`: one round | 1,020 to 1,100 |
| `UNLINK` of a file that another node has cached | 1,420 |
| The `GETATTR` after each `UNLINK` | 280 |
| `MKDIR`; `RMDIR` | 2,310; 5,520 |
| `LOOKUP` from the node's cache | 26 |

We had expected the kernel's many requests to matter. They are a tenth of `cp -a`. The rest is rounds, and a lone sync on such a machine takes only 230 µs of a round's 1,020.

## What was removed
- **A change of mode or times shares the commit of the writes before it** (`Writer::commit_writes_then`). The change had to wait for that commit anyway, and `close` then has nothing left to do. No promise changes.
- **A node that saves by rename now holds its directory's listing.** The predictor took each rename for another node's change, so every new name cost a question.
- **A manager recalls ahead of `rm -r`** (`manager/emptying.rs`), 64 names at a time.
- **An `unlink` no longer leaves its directory's gate closed** ([mount.md](mount.md)). The next walk waited for the guard to expire a name that the kernel had already dropped.

## Results
The code before these changes (`ea0bc0a`), the code after them and MooseFS ran in turn on one quiet machine, with 12 nodes at 10 Gbit/s on one disk. The tree has 110 directories, and another node reads it before it is removed.

| Seconds, in three runs | Before | After | MooseFS | After, over MooseFS | Aim |
|---|---|---|---|---|---|
| 300 layers | 3.28, 3.27, 3.39 | 3.10, 3.00, 3.09 | 2.00, 1.79, 2.14 | 1.5 | 0.67 |
| `cp -a` | 10.7, 10.3, 10.3 | 8.6, 8.4, 8.9 | 4.7, 4.8, 5.2 | 1.8 | 0.67 |
| `rm -rf` | 4.01, 3.89, 4.05 | 3.21, 3.06, 3.29 | 0.73, 0.73, 0.80 | 4.4 | 1.5 |

A layer now asks 1.0 questions instead of 3.0, a copied file takes 3.5 rounds instead of 4.5, and a removed file 0.35 recalls instead of 1.2.

In the peak of 24 nodes at 1 Gbit/s, with 5 MB saves and a slow link for the last of its 8 s, the mean time in `chmod` fell from 35.7, 33.4 and 34.2 ms to 30.8, 30.7 and 31.6.
**The whole save shows no gain,** because the time in `write` varied by more than that. Its p99 was 280, 289 and 269 ms before, and 269, 288 and 343 after.

## What was not built
A change of attributes could become durable only at `close`, as long as others still saw it at once. That would take one more round from `cp -a` and from a layer. We found no way that is both right and much quicker.

| Option | Why not |
|---|---|
| The creator keeps the change, and others recall it. | It costs no message. But if the creator is paused or cut off for longer than its lease, others see the old mode after `chmod` has returned. `ls -l` would also wait for a dead writer. |
| The manager answers from memory, and logs the change later. | Its successor would show the old mode until the writer had sent it again. To prevent that, reads of such files must wait for the writer, which needs a durable mark on each. We estimate a gain of a tenth. |
| Answer once a majority has the entry in memory. | It is right through any one fault, but spares only the sync, and `close` then waits for that. We estimate a gain of 8% on `cp -a`. |

| Other options | Result |
|---|---|
| Files of up to 16 KiB in the inode, so that a layer needs no segment | Layers took 2.92 and 2.95 s against 2.91, 3.05 and 3.69, and `cp -a` 8.1 and 8.4 against 8.1 to 9.4. That is within the noise, and it would put four times as many bytes in the shards. |
| New subdirectories in their parent's shard, so that `mkdir` is one round | Copying a project in would put all its artists on one manager. Not built. |
| A removal that is proposed while its recall is under way | A successor could show the removal while a holder still showed the file. Not built. |

**What is left** is the time of a round itself, most of which is threads being woken in turn ([small-files.md](small-files.md)). `rm -rf` cannot take less than one round for each file while names are durable when the call returns.

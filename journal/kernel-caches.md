# The kernel caches under tokens, and a model of it finds the races

This is about reading and names on the new mount. [keeper.md](keeper.md) has the lapses.

## The problem
The old mount trusts none of the kernel's caches. Each 8 KiB `read` is a request, so warm reads run at 130 to 290 MB/s where MooseFS gives 1,800, and each name in a path is
another. Letting the kernel answer is easy. The trouble is that FUSE has no way to change its caches atomically: a notice waits for page locks, an answer takes effect whenever its
caller next runs, and mappings and `sendfile` never ask. The old mount's rules for this were each found by racing real programs for minutes.

## The rules
1. **Attributes are the gate.** Linux asks for expired attributes before it walks through a directory or reads a file. Expiring them never waits, so a recall is answered at once, and what is stale behind the gate is put right before it opens.
2. **Only the node's own threads change a size or a right.** A program's answer can be thrown away, or taken in late. The node's thread can look afterwards.
3. **Programs never get a name's timeout,** since no notice voids one that is on its way. The node looks a popular name up itself.
4. **No size rises over padding that somebody may hold.**

## A model of Linux
`lab/kernel` has inodes with versions and timeouts, names, pages, and Linux's locks in Linux's order, in 1,900 lines. One step in 16 is preempted, for up to 40 ms. A seed makes 60 changes
against six readers in 0.3 s. The rules had been written from two prototypes that passed 33 million real calls. They failed at once under the model. The last two rows are from tests that were written after real nodes had shown the fault.

| What it found | Seeds | Cure |
|---|---|---|
| Two machines both won one `rename`. Linux looks an existing target up twice, and the second lookup forgot the first. A lent name was overlooked too. | 200 of 200 | Remember two different names for each thread. |
| Padding showed. `mincore` says "absent" of a page whose fill has been answered but not taken in, and that passed for an eviction. | 2 of 8 | See the page present first. |
| A read failed after a truncation elsewhere. Lowering a size locks every page, and a fill that waits for its token has one locked. | About 20% | Lower a size only under the Map token, and go on serving fills until that has ended. |
| A fill was answered while the size had yet to rise, since the node counted it as risen when it sent the notice. | 1 of 60 | Count it once it has been seen. |
| A padded fill overtook the answer to a truncation on the same machine. | 2 of 80 | Look at the kernel's size first. |
| A `SETATTR` answer that was taken in 20 ms late lowered the size again, and cleared the last page. | 1 of 400 | Wait until its caller has let go of the inode's lock, and lend it priority. |
| A sweep went round a write's last page, although a fill had it, which then stayed. | 2 of 150 | Try to drop such a page first. |
| Appends here and truncations elsewhere failed loads. A write went ahead while the size was being lowered, and the kernel would have cleared it. | 24 of 24 | Lower the size between two writes, under the inode's lock. |
| A directory's `rename` had two winners, if another thread found it under its new name between the two lookups. | 2 of 100 | Go by what the renaming thread itself has found. |

The real stress met the first and, by its signs, the fourth, in the same half hour. It gave a count; the model gave a trace.

**What the model missed,** and real kernels found: everything that needs a lock to be busy. Its changes came one at a time.
- A stream of writes voids every `GETATTR`, so new rights never arrived. They now also come by an empty `fchownat`, which waits its turn at the lock.
- Linux only *tries* the locks when a lookup moves a directory. The old mount holds back other callers until the locks are free, and reads their stacks to know whom it may hold. Now the node repeats the `rename`
  on its own mount, and answers that itself. That waits its turn, and took 25 lines.
- A notice that raises a size can come late, after a write has raised it and a truncation has lowered it. That is inferred: waiting for the notice, and one more check in a fill, took `append_races_truncation.py` from 2 bad copies in a run to none, in one run.
- A restarted node can have a lease before it has a map. It took the cluster for unfounded, and showed an empty tree. Only a mount that outlives its node is asked that early.

## A directory's times
They lagged by up to 750 ms in a busy directory ([why](directory-times.md)), so Python missed 34 of 40 modules that had just been published.

| Option | Verdict |
|---|---|
| Recall the times before every change. | A save in a shared directory would wait for any dead node that had walked through it. Not built. |
| With no token, ask the manager at each `GETATTR`. | Two more round trips for each create, and one for each walk. Not built. |
| **Ask only if the caller is in a `stat`,** by one look at its `syscall` in `/proc`. A node that asks 16 times in a burst gets the token. | Built. A hundred opens through a busy directory ask nothing, and a hundred `stat`s ask under 20 times. |

## Speed
These are rough. The build was unoptimised (`opt-level = 1`), all nodes and the program shared four cores, and the host's load was 150 to 560. The local disk's own times varied by a factor of three.

`scripts/bench-peers lab/rig/rig larkfs moosefs --nodes 5 --link 10gbit`, with `--calls` (one run each) or `--programs` (three runs, and one of MooseFS):

| | Target | New mount | MooseFS |
|---|---|---|---|
| Cold reads in 8 KiB calls; through a mapping, MB/s | 1,000 | **449; 530** | 396; 381 |
| Warm reads, likewise | | 1,278; 1,304 | 1,127; 1,198 |
| A warm texture cache, over a local disk's time | 1.2 | 0.9, **1.4**, 1.2 | 1.1 |
| A warm USD scene of 300 layers, likewise | 1.2 | **2.0, 1.4**, 0.9 | 1.6 |
| Python's imports, warm, likewise | 1.2 | **2.0**, 1.0, **3.0** | 1.3 |
| A deep `stat` from Python, µs | 5 | 2.6, 3.2, 1.9 | 77 |

At the plain peak, with 12 nodes at 200 Mbit/s and in turn, the slowest 32 MB pack took 1.85, 1.85 and 1.83 s, against 1.87, 1.94 and 1.80 s on the old mount. The links are the limit there.

By the code, a small file's second use still costs four requests that its program waits for: `LOOKUP`, `GETATTR`, `OPEN` and `FLUSH`. That is the likely gap for imports and layers.
`FOPEN_NOFLUSH` would save one, but a `close` would then leave `fcntl` locks held. A name is [now lent](names-and-marks.md#second-uses) once its file has been read.

## What is left
- **A thread that truncates, and then gets no core,** can clear the last page after another machine has appended to it (W25, `starved_truncation.py`, one round in four at a load of 500, and none at a normal one). The node waits for it only 250 ms once the size has fallen.
- **Padding rests on time when eviction fails,** which it does if the last page is mapped or in a pipe. The node then lends priority to the file's last 64 readers, and waits 100 ms. A reader that it has never
  seen, and that loses its core within a few instructions for that long, can still get zeroes (W15). Each such growth costs its writer the 100 ms. Migrating the page with `mbind` would tell a mapping from a reader; it was not built.
- **A fill can be refused** if a call here is overtaken by another machine's truncation (W10). [holes-and-padding.md](holes-and-padding.md) has that, and what became of the zeroes.
- **Two machines that each move a directory in which the other works** each hold the lock that the other's kernel needs. One must return first, so `getcwd` can be old for that moment (W13). They give way after 100 ms.
- **A mount on a directory is detached** if a program looks up its old name during a move (W41). Only `EINTR` and `ENOMEM` stop Linux from doing that, and both would reach the program.
- **A load from past the old end gives `SIGBUS`** on a machine that is away. Linux asks nobody.

# What a cached write does to pages before the node hears of it

## The problem
The new mount's stress gave foreign bytes in a growing file in 3 rounds of 66, each time as the reader's node came back from a lapse. Once those had gone, it gave zeroes in two further ways. One of them lost saved data.

All three come from the order of steps in `fuse_cache_write_iter`. The node hears of a write last.

| Step | What Linux does, under the inode's lock | What can go wrong |
|---|---|---|
| 1 | It places an append at its own size. | |
| 2 | It asks for `security.capability`, if it has taken attributes in since the last write. | The call waits here through a lapse. |
| 3 | If the write begins past its size, it zeroes the rest of the last page. It waits for that page's fill. | Another machine has saved bytes there. |
| 4 | It copies the bytes into the pages. It unlocks each that is whole, or was filled. | Readers see an append at the old end, once the size has risen. |
| 5 | It queues the request, whose bytes are taken from the pages when the node reads it. | A lower size has cleared the last page meanwhile, and zeroes are saved. |

Bytes that steps 3 and 4 put in the wrong place are **strays**. `lab/posix/scenarios/old_ends.py` forces them in seconds.

## Appends at an old end
**Wrong guess: that the append's pages were there before the node came back,** so that a sweep before raising the size would do. Nearly all forced failures needed a `stat` before the lapse. Those calls were waiting at step 2, and had copied nothing yet.
Nor did it take a fault. Two machines that appended to one log and followed it saw 6 wrong pages among about 900.

| Option | Verdict |
|---|---|
| **Give direct I/O to `O_RDWR` handles that are opened to append.** | Chosen, from Linux 6.6, where such a handle can be mapped. By itself it took the forced failures from 6 of 24 files to none. It cannot help `RWF_APPEND`, or an `O_APPEND` from `fcntl`. |
| The same on older kernels. | A shared mapping would give `ENODEV`, and ordinary Python programs map files that they have opened with `"a+b"`. Not built. |
| Give every writable handle direct I/O. | That brings L51 back, and uncached reads for databases. Not built. |
| Buffer a cached append with no token, so that its call always ends before a size must rise. | By the code, a recall would strand it, and it could then fail with no fault. Not built. |
| **Raise the size only between cached writes** (`vfs/writes/strays.rs`). | Chosen for the rest. By itself it took the forced failures from 7 to 10 of 24 files to 1 or 2, all in the mapped page of the old end. |

An append that has further pieces may be waiting for the token of the very machine whose save waits for the size. That save then returns, and the bar holds copies until the append has ended. A load from past the old end gives `SIGBUS` meanwhile.
This is done only if the file has a reader on that machine.

Reads through an `"a+"` handle are now uncached, and share the limits of direct I/O (L13, L51, B17). Their speed was not measured.

## Zeroes at an old end
A plain `pwrite` at the true end is past the kernel's end after a lapse. Step 3 then zeroed 3,996 saved bytes in the cache, and they stayed there.

| Change | By itself |
|---|---|
| A write sweeps the page of any former end that it has passed. | It keeps the zeroes from lasting. It was run only with the next row. |
| After a lapse, step 2 is answered only when the kernel has the true size, unless the caller is known to append. | A mapping saw zeroes only if no `stat` had come since the last write. |
| After an `fsync` the node gives the kernel attributes, so that the next write takes step 2. | With the next row, no file of 24 failed in four runs. It costs an errand for each `fsync` of a file that is being read. |
| If a cached writer may be waiting for the old end's page after a lapse, that fill is refused. | For cached appends, no file of 48 failed in three runs. A mapping may get `SIGBUS`, and a copy `EINTR`. |

Queuing a drop behind the writer, so that the page went at once, did not keep a mapping from seeing the zeroes. It was in d0158045, and went in f59829ef.

## Zeroes that were saved
With no fault, a `pwrite` of 191 bytes was saved with zeroes from byte 131, which had been the size. By the code, the node had been late in lowering its size. That errand goes on to clear the rest of the last page, and had begun before the writer's `open`, so no pause covered it.

The model could not show this, since it sent a write's own bytes. Once it sent what the pages held, 3 runs of 64 saved zeroes. Now a writer's `open` waits for a cut, and a cut keeps its pause until it has ended (`vfs/writes/cuts.rs`).
A pause can be missed. A write that then has a zero in the cleared range gets `EINTR`. In 400 runs of 60 writes, none saved a zero and one was refused. It was racing with the truncation. This was never forced on a real kernel.

## Mistakes on the way
- Each try at raising the size swept the write's pages. That renewed the padding's 100 ms, for which the write was waiting, so neither ended, and each try left two threads. The node reached 16,000. A write is now swept once. **Nothing bounds such errands in general.**
- The mark that lets a save return early outlived its call. By the code, a later save could then return before a healthy node had its size, which is `SIGBUS`. One round of the stress looks like that. No test forces it.
- The size at first waited for any unknown holder of the inode's lock, even a direct writer. In that build one round of 57 (seed 16311020) kept a node's size too low for minutes. **That was not traced,** and the wait is now only for writers that can make strays.

## What is left
- **W52, which the old mount does not have.** The size rises all the same if the lock's holder sends no request for 250 ms. A handle's first append after `fcntl` passes for a plain write at step 2. A restarted node has forgotten which writers append.
  Only direct I/O cures this wholly, and a handle cannot be given that after its `open`.
- **A program's own `stat` can lower the size of a closed file.** If its thread then stalls before it clears the last page, the node knows of no cut. No test shows that.

# J2, L13: direct input into a mapping was lost in silence

J2 was found by reading the journal against the manual. An audit of the limits then showed that L13's argument proves only that Linux drops pinned pages, and not that the loss must be silent. **J2 is mostly fixed, and L13 is open for an absence.** [The former mount's L13](L13-zeroes-are-saved.md) is another story.

## How it showed
A direct read of 64 KiB into a mapping was held with its pages pinned, while one other thing happened.

| Meanwhile | Before | Now |
|---|---|---|
| Another machine writes, cuts or lengthens the file | `EIO` | `EIO` |
| This machine lengthens it | All arrives | All arrives |
| This machine shortens it, behind the buffer | Nothing arrives, with no error | `EIO` |
| A descriptor with `O_WRONLY` writes one byte of the buffer | That page is lost, with no error | `EIO` |
| Another machine writes, and the input lands 6 s later | Nothing arrives, with no error | `EIO` |
| The node is away | Nothing arrives, with no error | The same |

## Cause
[Witnesses](../dirty-pages.md#direct-input-into-a-mapping-l13) were called only before the node's own sweep of a whole file, and were let go after 5 s. After a truncation, and from 6.6 before a direct write, Linux drops the pages by itself, and the node does not know beforehand which are dirty.

## Fix
All of it is in `vfs/writes/witnesses.rs`.
1. **Every drop waits for the write-back of a dirty page,** and a pinned page has been dirty. So while Linux may drop pages unasked, a write-back is answered only once its pages are in a pipe. That is from a truncation's answer until its lock has passed, during a sweep of a range, and while the file has a direct handle.
2. **Pages that have been cleaned already** are called before that answer, or at that handle's `open`.
3. **A witness can thus still be the file's page,** and be stored to. So each has a fate, its checksum follows its write-backs, and only one that has gone is heard.
4. **Those that have gone stay until a program's next `fsync` or `close`** after the 5 s, for up to ten minutes, within 64 MiB for the node.

## What failed
The last page was first held like the rest. In the model, a lengthening's caller then cleared that page late, a recall got in between, and a store gave `SIGBUS`. Only a recall now calls a page that is not whole.

## Cost
A write-back of pages that have not been called takes one errand more while its file has a direct handle. A shortening of a file with `O_RDWR` handles and pages takes one, and up to four if it has stores. No other call has more to do. No format changes.
These are medians in ms, of three runs in turn, of a development build on three cores of a host with a load of 300. The noise hides the difference.

| | Before | After |
|---|---|---|
| `msync` of one page, beside a descriptor with `O_WRONLY` | 11.3, 5.8, 7.0 | 9.6, 6.5, 5.1 |
| The same of 32 MiB, once | 643, 439, 389 | 462, 587, 299 |
| `ftruncate` beside 16 dirty pages | 21.8, 11.4, 15.5 | 24.7, 13.2, 9.2 |
| A write through `O_WRONLY` over a dirty page | 4.8, 3.1, 0.5 | 4.0, 2.3, 6.3 |

## What is left (L13)
- **An absence.** The keeper drops the pages, and the node may be frozen or dead.
- More than 16 MiB of written pages, the last page, input that comes after the witnesses have been let go, and the `mmap` of a direct handle, which sends no request.
- A stranger's kill dismisses the witnesses of a file that has had a cached write, since the killed bytes would pass for input.

None of these cures for an absence was built.

| Cure | Why not |
|---|---|
| `EIO` whenever a dirty page goes without a witness | Every mapping with unsaved stores would lose them in every absence and restart, which P18 forbids. |
| The same, only if the page has not changed | So it is after clearing a new mapping, or taking and freeing a mutex. A pinned page with an earlier store would be missed. |
| The same, only if `/proc/vmstat` counts a pin | A graphics card or a ring's buffers keep pages pinned for good, and older kernels do not count a direct read's. |
| The keeper reads write-backs by `splice`, and keeps those pages | Before 6.16 it would get copies. It does not know the pages that were cleaned earlier, and each `fsync` would have to ask it. **This is the one to try next.** |

## Tests
`kernel/input_into_dropped_pages.py`, whose `cut`, `written` and `late` showed the bug before. The model of Linux now keeps witnesses too, so all its tests would meet a false alarm, and `lab/kernel/tests/kernel/witnesses.rs` forces both. `kernel/direct_input_during_a_lapse.py from_elsewhere` is expected to fail.

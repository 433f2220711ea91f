# Reads that hung, or showed zeroes, after a lapse

**Problem.** When an answer changes the kernel's size of a file, its caller goes on to clear the cached bytes past that size. We call that unfinished work a trim,
and no larger size is given while there is one ([sizes-and-pages.md](sizes-and-pages.md)). At a lapse, however, the guard inflates the size without asking anybody.
Afterwards a fill waited for the true size, that size waited for the trim, and the trim's thread waited for the fill's page.

The first cure read the thread's kernel stack, to see whether the thread had in fact gone on to another call. It worked only as root, depended on the names of
kernel functions, and had no test, because we believed that the circle needed two lapses and luck.

**One lapse is enough, and no luck.** The node looks at a trim's thread only when it wants to raise the size, so a trim can be seconds old. `lapses.py` now builds
the circle step by step, in three forms:

| The thread that waits for the page | Without reading stacks | Now |
|---|---|---|
| Has called `fstat`, and is now in `mmap` | Readers hang | Right bytes |
| Has called `utime`, and is now in `mmap` | Readers hang | Right bytes |
| Is still in `ftruncate`, and really is about to clear the page | **Readers get wrong bytes** | Right bytes, perhaps after `EINTR` |

The third row was a surprise, and reading stacks does not help it. We had reasoned that it would hang. But if the file has grown past the fill, the fill needs no
smaller size. It was answered once the growth had stopped waiting for the trim, and the truncation then cleared the new contents in sight of the readers.

## Options
| Option | |
|---|---|
| Deflate to the size that was last given, which no trim can harm | Wrong. Another node's append has returned by then, so a copy would stop short |
| Give a size that ends on a page boundary, since the kernel then clears nothing | Rounding down makes copies stop short for a moment, and rounding up shows padding |
| Look at the thread soon after each answer | The circle that was seen formed within a millisecond of the answer |
| Fail the fill whenever the thread is blocked | Programs that merely call `fstat` and `mmap` would get errors after most lapses |
| **Let only callers that can be followed take in a new size** | Chosen |

1. An answer to a *question* may change the size of a file that is open for reading only if the guard has asked. Others' answers are voided, and `stat` has the guard
   ask first. A thread of the guard makes no other call, so it cannot be mistaken. The price is one trip to the guard for the first `stat` after another node has
   shortened the file. Growth costs nothing, because it arrives by a notice.
2. A caller that *changes* the file holds the inode's lock until it has finished. So any later request that is made under that lock proves that it has. When a fill
   seems to be deadlocked, the guard makes such a request: it removes an extended attribute that cannot exist. This also clears a former writer of suspicion.
3. What remains is a thread that really waits to clear the page, under a size that is already larger. No answer with contents is safe then. The fill fails, which
   frees the page, and the kernel asks again by itself. A reader sees the failure only if it locks the page again before the waiting thread does.

Voiding answers without having `stat` wait for the guard would have been simpler. But each void answer also voids the guard's, so a few programs that call `fstat`
in a loop could have kept the kernel's size wrong for ever (reasoned).

## A trap in the test
The third form needs a caller that has been answered and gets no core, so a real-time thread takes its core. On the last core the truncation was never answered
at all: that core took the disk's interrupts, and the managers' `fsync` waited for it.

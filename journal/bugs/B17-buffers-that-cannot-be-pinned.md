# B17: `read` and `write` give `EFAULT` for memory that Linux cannot pin

**Found by** a tester of the clients. It is open.

**How it showed.** With no fault, every `preadv` and `pwritev` gave `EFAULT` if its buffer was an area of `memfd_secret`, or the ring of a performance counter. The same calls worked on a local disk, and on larkfs with ordinary memory.
[semantics.md](../../docs/semantics.md) did not list that difference.

It may matter to a program that reads a texture straight into a buffer which it has mapped from a graphics card. Drivers commonly map those by page numbers (`VM_PFNMAP`), and Linux pins no such memory. No graphics card was tried.

**Cause** (by Linux's source, and not traced). Every file is opened for direct I/O, so that no read is answered from the kernel's cache. FUSE then pins the caller's buffer before it sends a request, and fails the call if it cannot.
The node never hears of that call. A local disk copies to the buffer, which needs no pin.

**Why it is open.** No cure was tried. Reads through the page cache would avoid it, but they gave wrong answers and were removed ([W1](W1-cached-reads.md)).

**What to do.** Read into ordinary memory, or map the file, and copy from there.

**Test.** `programs/buffers_that_cannot_be_pinned.py` is expected to fail. It has the mark `race` because not every kernel offers such memory.

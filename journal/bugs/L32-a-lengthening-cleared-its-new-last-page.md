# L32: a lengthening had zeroes saved over another machine's write to the new last page

**Found by** a tester of the fixes for mappings.

**How it showed.** One machine lengthened a mapped file by several pages, with `ftruncate` or `fallocate`, while a fill of its old last page was slow. Another saved 2,000 bytes to the new last page, and a program on the first stored one other byte there.
All 2,000 bytes became zeroes and the store was lost, in 12 rounds of 12. If the new size ended on a page, only the store was lost. With no delay it did not show in 1,400 lengthenings.

**Cause.** After the answer, newer kernels have the caller clear everything from the old size to the new one. That cuts a page at both ends, and discards the pages between them with their stores.
The fix of [L31](L31-a-lengthening-cleared-another-machines-write.md) guarded only the old last page.

**Fix** (`fuse/copies/gaps.rs`). If the file is open for reading, a notice now always raises the kernel's size before the answer. The caller then finds no change of size, and touches no page.
So no fill waits for a lengthening any more. A program may have stored past the old end, so the old last page is dropped first (`Pages::drop_old_last_page`).

**Test.** `kernel/new_last_page.py`. Three of its four cases failed in every round before, and the fourth is a control.

**Cost.** Such a lengthening takes a trip to the guard, and waits for as long as the guard is slow. With a dirty last page it took 15 ms where it took 5 ms, on a busy host.
Where programs stored to each new part and another machine wrote it at once, a round with `ftruncate` took 0.3 s, where it took 0.05 to 0.09 s. That was not traced. By the code, the answer fetches the size again, which waits 250 ms for dirty pages.
No format changes.

## What is left
*By the code.* Nothing is done for a file that is not open for reading when the call is answered. A program would have to open it, map it and store to it before the caller has finished. That is listed under [L33](L33-stores-into-a-new-hole-were-lost.md).

## Review
A reviewer lengthened mapped files on real nodes by `ftruncate` and both kinds of `fallocate`, about 500 times, while programs on two machines stored and wrote to each new part. None of some 2,300 bytes was lost, where the old code lost 12.
Stores past the old end were cleared in 90 rounds of 90, and sizes up to 2^62 were right. Under that load a `ftruncate` took up to 1.4 s, and up to 1.6 s before the fix. Nothing new was found.

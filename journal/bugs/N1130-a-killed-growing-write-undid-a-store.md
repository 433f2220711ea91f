# N1130: a killed write that would have lengthened its file undid a store

Found by an independent test of the fix to [N974](N974-a-store-saves-part-of-a-killed-write.md), which had brought it. It was never released.

## How it showed
A program had an unsaved store. Another wrote over it and past the file's end, and was killed while it waited for its token. Those bytes went back to what had been saved, and `msync` succeeded, in 12 kills of 12.

## Cause
That fix first sweeps the write's pages, passing over its bytes, and then takes it as stores if one was dirty. Stores cannot lengthen a file, so this write was not taken, and nothing was reported. We had seen that the second step can fail, and wrongly took that for no worse than [N1071](N1070-N1071-what-a-failed-write-does-to-stores.md). But the purge had kept the write's bytes there.

## Fix
The write is taken up to the file's end. If that sweep has met a dirty page and the write is not taken, for any reason, the file's stores are dropped, with `EIO` (`vfs/writes/kills.rs`).

## Cost
Such a write leaves a prefix, as a killed one can on a local disk. The error needs a killed write to a page with unsaved stores, and also a recall or a wait of 0.25 s for another machine. It comes even if those stores were to other bytes of the page.

## Test
`it_does_so_up_to_the_end_of_a_file_that_it_would_lengthen` in `lab/kernel/tests/kernel/kills.rs`. No test forces the error.

# N694: listing a busy directory was slow, and held its writers up

Found by an independent run of 600 nodes with uneven traffic, at 40c8c4e3.

**How it showed.** 100 machines listed and `stat`ed directories of about 300 frames every 5 s. A listing took 3.7 s at the median and 46 s at worst, and the p99 of publishing a frame went from 2.1 s to 8.8. In one directory, 158 frames stood still until a browser's lease had ended.

**Causes.**
1. A listing asked once or twice for every name, one after the other: 273 questions for 200 names, against 3 in a quiet directory. Each `stat dir/name` makes the kernel check `dir`, which the node must take for a `stat` of the directory, so it asked for its times (`vfs/attributes.rs`). And a page of under 256 names brought no tokens for them (`manager/ask.rs`).
2. Those questions counted as bursts, which earned the browser the directory's Times and Listing. Every change then had to recall them, so one slow browser stopped every writer.
3. Each `unlink` recalled its file from every browser that had seen it.

**Fix.** A browser of such a directory holds no tokens. It goes by a glance, during which the manager holds changes back for a time that ends by the clock. [lulls.md](../lulls.md) has the design, the figures, the costs and what is left. It needs level 9. Where the manager's link is thin, listings still take seconds, which is open as N930.

**Tests.** `browsers.rs` in the model of Linux counts a listing's questions and a frame's recalls, with 100 and 1,000 names. `browsers_of_a_busy_directory_see_nothing_old` checks each answer amid changes and cuts.
On real nodes, the two cases of `frames_are_listed.py`.

A prototype's wrong answer, which this entry used to list as a lead, was [N870](N870-two-errands-lent-one-name.md).

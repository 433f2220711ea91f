# W19: a part of a file gets a new name while its writer is away

**How it showed.** In [the fourth check of the promises](../promise-checks.md), at c70d9e9, one node had unsaved writes to a file when it was paused, cut off or killed. Another renamed or linked the file to a free name, which succeeded,
and read only a part of it. D35 says that a file which is renamed into place is whole, whether it was closed first or not. No saved data is lost.

**Cause.** It is the price of the partial cure of [B9](B9-refusals-where-nothing-was-lost.md). At 555469e those calls gave `EIO`, but so they did for files that had lost nothing. A `rename` over another file is still refused.

**Open.** No fix has been tried. Refusing again would bring back B9 for every name, and waiting for the writer would let one dead machine stall others.

**Test.** `outside/half_a_frame.py`.

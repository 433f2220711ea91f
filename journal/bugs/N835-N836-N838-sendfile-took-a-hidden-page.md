# N835, N836, N838: after an absence, `sendfile` gave old bytes from a hidden page

Found by an independent test of the fixes to mappings. 40c8c4e3 has N835. N836 came with 5421e252, the fix of [N630](N630-N632-a-truncation-failed-and-was-made.md).

**How it showed.** A node is away with unsaved stores, and another machine saves other bytes of such a page. A `sendfile` that began after that save waited for the node, and then gave the old bytes with no error. In N835 the mapping's descriptor is closed, so the page is the file's anchor. In N836 a truncation holds the page back. Loads and `read` were right. Linux 6.1 did not show N835.

**Cause.** The keeper cannot drop those pages, and hides them: they are locked and unmapped. But they stay up to date, and `splice` takes such a page without its lock. The bar let the call go as soon as the node had answered a `statx`, while the page's write-back was still waiting for its save.

**Fix.** The keeper knows which of its drops wait at hidden pages (`keeper/hidden.rs`). A copy from such a file waits at the bar until all of those have ended. The bar also stays set until then, since the node can have caught up earlier, and a later copy would pass unseen.

**Why it should not hang.** Those drops wait only for the node's answers to write-backs and truncations. A call at the bar holds no page and no inode lock. The node's only own `splice`, for witnesses, is given up as soon as the bar is set. If the node has gone for good, the keeper answers the write-backs itself.

**Not chosen.** Counting every drop of the sweep would be simpler. But one can be left behind at a page whose read waits for lost data, and would keep the bar set for all files.

**Cost.** A copy from such a file now waits for the save of its hidden pages, as a load does. Meanwhile all reads on that machine still pass through the bar, and sweeps call no witnesses. That time was not measured. Nothing changes outside a lapse.

**N838: a successor did not know of those pages.** It was found by reading, and then shown by killing the keeper in both forms of the case below (`replaced`). A keeper that starts under the bar now begins a drop of its own for each write-back that is still unanswered, and one of the whole file for each truncation (`Hidden::inherit`). Copies wait for those as for the first keeper's.
It would miss the pages behind a truncation that the node answers in the milliseconds before the keeper starts, if their write-backs have not been read yet. That is by reading.

**Tests.** The case `copy_of_a_hidden_page.py`, with and without `anchor`. Each form failed in three runs of three before the fix.

Both forms were also tried once with the node killed while the copy waited. After a new start, the copy gave the other machine's byte. With no new start it gave `EIO` after the keeper's minute.

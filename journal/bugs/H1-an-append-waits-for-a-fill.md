# H1: an append and a page fill waited for each other for ever

**Found by** the first outside check of the promises.

**How it showed.** One machine appended to a file and sent its end, while another lengthened and truncated it. An append never returned, and the guard gained a thread with every attempt to find out why.

**Cause.** The kernel drops a write's pages before it sends the request, as well as after the answer. So an appender can block on a held fill in its next write, of which the node has not heard.
The node took that for the last write not having finished, and voided every answer to the guard for as long as that lasted. The fill was waiting for one of those answers to be kept.

**Fix.** No write waits for a page that lies past its own end, so held fills of such pages no longer count as a reason for its thread to be blocked (`copies/extensions.rs`).
Fills before its end still do, because the kernel clears pages from the old end of the file on. The guard keeps one thread at most waiting for each inode's lock (`guard/renewal.rs`).

The fill's loop has been given no limit. Its only way out would be to fail the fill, which is `SIGBUS` for a mapping.

**Tests.** `record/append_hangs.py` in `lab/bugs`. It used to hang within a second, and now makes about 12,000 appends in 100 s. The bound on threads has no test of its own.

**Cost** (reasoned). In this race the fill and the append wait 200 ms, which is how long a blocked thread takes to count as having moved on. No format changes.

## Review
The script was run for 50 s on eight files, with appends of up to 300 KB, writes at scattered offsets, and up to four senders whose fills were at four places. Some 5,000 writes all ended, and none failed.

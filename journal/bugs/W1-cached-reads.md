# W1: reads through the page cache were short, stale or padded with zeroes

**Found by** the first audit of the code, in its part on security, and by the first outside check of the promises. The guides had already admitted a part of it.

**How it showed.** With `--cached-reads`, a `read` could return fewer bytes than the file had, old bytes after a freeze, or zeroes past the end.
A reader that got no processor time also held up another machine's save for 24 s.

**Cause.** The kernel served such a read page by page without asking. A change therefore had to find the reads in progress through `/proc`, and wait for a user's threads.
A node that had lost its lease was not asked at all. [cached-reads.md](../cached-reads.md) says why those gaps cannot be closed.

**Fix.** The option is removed, with all that only it needed: the mount's drains, the guard's read-ahead, the manager's queues, and the package's hook for sleep.
Every `read` comes to the node again. **The last commit that has the option is `d214d2e`.**

**Tests.** `the_option_for_cached_reads_is_refused` shows that a node which is still given the option says so, and does not start. The tests that went with the option are listed in
[checking.md](../checking.md#changes-to-tests-since-d214d2e).

**Cost.** Nothing for a node that had the default. One that had the option gives up this, as measured at `ea94f31` on 12 nodes at 10 Gbit/s (one run with the option, three without):

| | With the option | Without |
|---|---|---|
| Reads of 8 KiB, cold; warm | 1,012; 2,928 MB/s | 147 to 172; 152 to 162 MB/s |
| A mapping, cold; warm | 890; 3,049 MB/s | 602 to 651; 604 to 637 MB/s |
| A texture cache on a 1 GB pack, cold; warm | 4.37; 2.60 s | 22 to 28; 21 to 25 s |

Before Linux 6.6 the option also gave read-only shared mappings, which such kernels now never have.

**Formats.** `Token::Contents` is gone, and so is the `Purpose` of a query that asked for it.

## Review
The code, the packaging and the documents were searched for the option and its parts. Only three comments in the lab still spoke of it or of timeouts, and they have been corrected.

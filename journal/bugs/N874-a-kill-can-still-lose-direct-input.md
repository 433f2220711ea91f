# N874: a killed program can still lose another's direct input

The author of the fix to [N812](N812-N873-a-purge-dropped-pinned-pages.md) found it by reasoning, as what that fix leaves. **It is open.** It was first put under the limit L13, but the drop is the node's own, so it is a bug.

## How it shows
A job reads with `O_DIRECT` into a shared mapping of a file that also takes writes through `O_RDWR`. Another program on its machine is killed with a request in the queue, and a purge follows.

| Form | What is known |
|---|---|
| The killed program was writing to a pinned page. | On Linux 6.1, `read` and `fsync` succeed, and 61,440 of 65,536 bytes arrive. On 7.3 all of them do. |
| Before Linux 6.5, the read faults its pages in during the purge. | It is reasoned, and has not been shown. |

## Cause
Before Linux 7.3, a failed write leaves its page unfilled. The purge drops such pages whether or not they are pinned, and the input then lands outside the file.
Before 6.5 there is no `cachestat` to find them, so it drops all ranges that have no filled page. A read can fill and pin one of those during the drop.

## What was tried
N812's entry has the options. Fills are held until their readers stand still, which narrows the second form. To leave those ranges alone would bring N500 back, which takes much less. Nothing has been built for the first form.

## Test
`kernel/kill_beside_pinned_pages.py same_page` is expected to fail. It emulates Linux 6.1, and so runs in `make test-long`. No test shows the second form.

## A second look
Since [N974](N974-a-store-saves-part-of-a-killed-write.md), a killed write that the node has in hand drops its pages on any kernel. Those that are dirty become [witnesses](J2-L13-direct-input-was-lost-in-silence.md), but a pinned one that has been cleaned does not. That is by reading.

We looked for one rule to end N811, N874 and N751, found none, and built none of these. All three need a request that Linux takes back, and `request_wait_answer` does that for any that has not been read.

| Cure | Why not |
|---|---|
| N874: a witness of the unfilled page | No call reads or splices such a page without having it filled. |
| N874: fill it where it is, and do not drop it | The pin survives, but input that lands between the write-back and the fill is wiped out. It would only narrow the bug, and let its case pass. |
| N811: purge the files whose capabilities Linux has asked for | That question is taken back too, and in a pause it is always the request that waits. |
| N751: answer the fill from a mapping of the page itself | That copies the page onto itself, and loses a store that comes meanwhile. |

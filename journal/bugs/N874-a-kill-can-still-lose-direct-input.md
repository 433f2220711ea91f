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

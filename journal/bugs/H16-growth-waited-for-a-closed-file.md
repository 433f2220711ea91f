# H16: Every call on a file hung for ever, after it was closed while it grew

**Found by** a full run of the tests, in the scenario `zeroes.py`. The records do not say who ran it.

## How it showed
With no fault, one full run of the tests hung in `lab/posix/scenarios/zeroes.py`. A program was waiting in `lseek` for the node, and was being held by the guard.
The same scenario then hung once in about a hundred runs of 12 s on busy cores. With readers that close the file after a few milliseconds, it hung on all four clusters that were tried, within three runs each.

From then on no lookup or `stat` of that file was answered on that node. It also answered no recall for the file, so its lease was ended.

## The cause
A notice of growth waits until no truncating caller can still clear a page, and until the pages that may have been cleared are gone (`Pages::await_trims`).
It kept the record of the open file that it had found at first, but asked for drops and looked at callers by the inode's number. After the last `close`, these reach no record, or a new one.
So nothing changed the old record again, and its caller seemed to be waiting for a core for ever, which is the one case that has no limit of time.
Whatever shows a file's attributes waits for its notices. A dump of the hung node's tasks showed the notice in that loop.

The other waits that keep such a record were then read, and one more could hang. A drop goes round the fills that are being held, which it finds in its record.
One that outlasted the last `close` could stick at a held fill for a later handle, while that fill waited for the drop. That was never seen on real nodes.

## The fix
The notice looks the file up each time. A drop is given up at the last `close`. Both are safe because the next `open` makes the kernel drop all of the file's pages.

## The tests
`growth_that_waits_for_a_truncation_goes_on_when_the_file_is_closed` and `a_drop_is_not_waited_for_once_the_file_has_been_closed`, in `machine/fuse/src/pages/tests.rs`, always fail without the fix.
`nor_do_they_hang_a_file_that_is_closed_again_and_again`, in `zeroes.py`, runs the race on real nodes. It needs luck or a larger `ZEROES_SECONDS` to meet it.

The scenarios' harness used to wait an hour for a hung scenario. It now waits eight minutes, prints the kernel stack and the tracer of each thread of the scenario, the nodes and their guards,
and takes everything down. `hung.py` tests that.

## The cost
None.

## Review
Every other wait that keeps an open file's record was read, in `pages.rs`, `pages/` and their callers. Each is either ended by the end of a drop, which the last `close` now brings about,
or only cuts short another wait that ends by itself, or belongs to a request that keeps the file open. No further hang was found.

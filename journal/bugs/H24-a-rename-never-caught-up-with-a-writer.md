# H24: a `rename` or `fsync` never caught up with another machine's steady writer

**Found by** a tester of the clients, on real mounts.

## How it showed
One machine wrote a file without pause, over a link that was busy or slow. On another machine, a `rename` or `fsync` of that file did not end for as long as the writer went on. Nor did a `rename` of a directory above it. No data was lost.

## The cause
Such a call asks each of the file's other writers to save what it has ([L2](L2-unsaved-files-replaced-saved-ones.md)). The request was given up after 2 s, and made anew.
But a new request also covers the writes that have come since. So if the writer's buffer of 128 MiB stayed full, and took over 2 s to save, no request was ever answered in time.

## The fix
The requests are repeated as before, directly and through a relay, and the list of writers and their leases are looked at as often. But the earlier requests now stay open, and the answer to any of them will do (`client/writer/others.rs`).
That is sound because each of them was sent after the call began. One longer limit would have been simpler, but a lost request, or a writer whose lease has ended, would then have held the call for that long.

The call still waits for the earlier writes themselves, which is over 5 s on such a link. A request stays open for ten minutes, or 30 s through a relay.
So by the code, the old fault remains for a writer that cannot save its buffer in ten minutes, which is less than 2 Mbit/s, or in 30 s if the two machines also cannot reach each other.

## Tests
`an_fsync_beside_a_steady_writer_on_a_slow_link_ends_once_the_earlier_writes_are_saved` and the two tests after it, in the client's `other_writers.rs`. Without the fix, none of the three calls ends within 30 s.
They then cut the writer off, and check that all its earlier writes had been saved.

It was also run on four real nodes, with the writer behind a link of 200 Mbit/s. Without the fix, an `fsync` was still waiting after 45 s. With it, an `fsync` took 10.9 s and a `rename` 11.4 s, while the writer went on.
That script is not in the repository, since it judges by the clock, which a busy host can upset.

## Cost
Reasoned, not measured: a waiting call keeps up to about 300 small requests open for each writer. No more of them are sent than before. No format changes.

## Tries to break the fix
A tester used five real nodes, with a steady writer behind a link of 300 Mbit/s. Each case ran once, and found nothing.
- An `fsync` ended in 5.6 s, a `rename` by a machine that could not reach the writer in 5.5 s, and a `rename` of the directory across a pause of 1 s in 8.7 s. The writer's node was then killed, and every earlier byte had been saved.
- If that node was killed, restarted, cut off or paused for 6 s while the call waited, the call gave `EIO` within 3 s of the fault.
- Several such calls on one machine seem to take turns, as Linux locks a file for an `fsync`: four at once took 22 s, and a hundred had not all ended after a minute.

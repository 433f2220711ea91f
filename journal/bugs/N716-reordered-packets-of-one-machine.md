# N716: one machine whose packets are late and reordered stalls the others

**Open.** No fix has been tried.

**Found by** an independent test of bad disks and networks.

**How it shows.** Each packet to and from one of six machines is late by a random 0 to 1 s. Single calls of `mkdir` on the others wait 7 to 12 s, until that machine is quarantined after up to 40 s.
With 0 to 0.3 s the waits were as long, and it was not quarantined in that time. A constant 0.5 s gave at most 4.1 s, so it seems to take the reordering.

**Cause, guessed and not traced.** Its TCP connections crawl while its pings and its lease get through, so it stays a manager. `group/steering.rs` then only abdicates, which waits for a successor to catch up over that very link.

**A cure to try.** Resign if an abdication for lag has not succeeded in about 2 s, and stay unwilling while the lag lasts.

**Test.** `lab/bugs/run N716`.

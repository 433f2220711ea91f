# N629: an `open` waits for as long as another machine goes through a mapping

An independent test of real programs found it.

**How it shows.** A program keeps storing to a mapping of 200 MiB whose descriptor it has closed, as `numpy.memmap` does. Another machine's `open` then waits 16 to 59 s on links of 1 Gbit/s, where the whole file takes 3 s.

**Causes.** Such a handle *lingers*, so an opener has its stores saved first, and each write-back is answered only once it is saved. One traced wait of 21.7 s showed three things.
1. **`sync_file_range` follows the program.** It waits for pages in their order, and by the end of each save the program has had further ones written back. So it ends only when the program reaches the end of the file. That took 1 to 4 s each time.
2. **The collection then waits for up to four more saves,** which took up to 5.6 s. From Linux 6.16 it needs none of them, since that call has waited for the answers.
3. **A new drain began every 6 s.** That fits an opener which gives its question up and asks again, so that it ends only when one whole drain is quicker than that. `may_wait` in `fs/session/calls.rs` leaves an open's question out. This cause is inferred.

**Fix** (`drain` in `vfs/writes/collections.rs`). While write-backs are waiting for their saves, the file is written back in up to 16 pieces at once. Their bounds lie 1, 2, 4 and more MiB ahead of the latest write-back, so the piece that follows the program ends soon.
The call and what it guarantees are the same. From Linux 6.16 the further rounds are gone.

Seconds for each `head -c 100` beside 200 MiB on links of 1 Gbit/s, with debug builds in turn on three busy cores:

| Before | After |
|---|---|
| 1.8, 7.3, 18.2, 21.9 | 1.5, 4.4, 1.7, 10.1, 4.1, 5.4, 2.7, 4.5 |
| 1.2, 3.6, 13.1, 7.1, 19.3 | 2.1, 3.5, 10.5, 3.8, 5.0, 6.7, 9.0 |

With two such clusters and a suite of scenarios on those cores, it was 12.9 s before and 18.6 s after, in one run each.

**Cost.** Up to 16 threads for one, and only beside such write-backs.

**What is left** is the third cause, as N1081. A question is sent anew after 6 s, and then after 24. An `open` could begin with the 24, but that copy is also what ends circles among a shard's waiting requests, so it was not changed.

| Option | Verdict (reasoned) |
|---|---|
| From Linux 6.16, let an opener wait for nothing. | An exit does not always wait there ([L12, L41](../../docs/limits.md#a-program-can-end-before-its-stores-are-saved)), so a wait would become old bytes. |
| Drop the pages, which stops the program. | A mere reader would then lose direct input to the mapping (L13). |
| Wait for pieces of the file, from the last to the first. | It meets such a program only once. But each piece costs a save beside scattered stores. |
| Begin the write-backs without waiting. | It never follows the program. But Linux then passes over all pages once 65,535 requests are waiting, and holds new ones back unseen during another thread's `fsync`. An unlock would save too little. |

**Tests.** `an_open_does_not_follow_another_machines_program_through_a_mapping` in `lab/kernel`, whose model now waits for pages as Linux does. `programs/open_beside_a_storer.py`, which showed it in two runs of three.
Its program used to be faster than the links, so that an `open` could reach the end of the file just by waiting for earlier stores. It now stays within 256 pages of what is saved.

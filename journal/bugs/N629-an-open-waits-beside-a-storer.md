# N629: an `open` waits for as long as another machine goes through a mapping

**It is open.** An independent test of real programs found it.

**How it shows.** A program keeps storing to a mapping of 200 MiB whose descriptor it has closed, as `numpy.memmap` does. Another machine's `open` then waits 16 to 59 s on links of 1 Gbit/s, where the whole file takes 3 s.

**Causes.** Such a handle *lingers*, so an opener has its stores saved first, and each write-back is answered only once it is saved. One traced wait of 21.7 s showed three things.
1. **`sync_file_range` follows the program.** It waits for pages in their order, and by the end of each save the program has had further ones written back. So it ends only when the program reaches the end of the file. That took 1 to 4 s each time.
2. **The collection then waits for up to four more saves,** which took up to 5.6 s. From Linux 6.16 it needs none of them, since that call has waited for the answers.
3. **A new drain began every 6 s.** That fits an opener which gives its question up and asks again, so that it ends only when one whole drain is quicker than that. `may_wait` in `fs/session/calls.rs` leaves an open's question out. This cause is inferred.

No cure has been built.

| Option | Verdict (reasoned) |
|---|---|
| From Linux 6.16, let an opener wait for nothing. | An exit does not always wait there ([L12, L41](../../docs/limits.md#a-program-can-end-before-its-stores-are-saved)), so a wait would become old bytes. |
| Drop the pages, which stops the program. | A mere reader would then lose direct input to the mapping (L13). |
| Wait for pieces of the file, from the last to the first. | It meets such a program only once. But each piece costs a save beside scattered stores. |
| Begin the write-backs without waiting, until `cachestat` counts no more of them than the node has in hand. | It never follows the program. It needs proof that such a call leaves no dirty page out. |
| Skip the further rounds, and let an open's question wait. | Both are small, and would leave one pass through the file. The second changes how every `open` notices a silent manager. |

**Test.** `programs/open_beside_a_storer.py` shows the first cause, and did in six runs of six. On a host with a load of 300 it showed in none of five, two of them before writers had turns, although the `open` took 0.8 to 4.6 s.

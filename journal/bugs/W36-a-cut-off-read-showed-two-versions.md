# W36: a long read on a machine that was cut off showed two versions

**Found by** a tester of the core.

**How it showed.** The machine that managed a file was cut off just as a program there began one `pread` of 30 MiB. Another machine saved the file's first mebibyte, and then its last.
After healing, the read gave the old first mebibyte with the new last one, in three turns of three.

**Cause.** A long read fetches all its bytes before it shows the first, and gives that up once writers have overtaken it eight times ([W12](W12-long-reads-and-removed-directories.md)). But every failed fetch counted as such a try.
With the stores out of reach and the manager at hand, all eight were spent in a moment. The first parts then came from the cache, and the rest were read afresh after the cut.

**Fix.** If the next plan still needs a segment that was missed, no writer has overtaken the try, and it is not counted. The read waits for those bytes as a plain read does, and then plans again (`client/reader/long_reads.rs`).
If they turn out to be lost, it goes on without fetching beforehand, as it did. So it still gives what lies before them, and then `EIO`.

**Tests.** `a_read_that_begins_as_its_machine_is_cut_off_shows_one_version` fails without the fix. `a_long_read_gives_what_lies_before_lost_bytes_and_then_fails` shows that the waiting ends.
The tester's script, run again on real nodes, showed one version in all three turns.

**Cost** (reasoned). At first a read that waited kept its share of the machine's 128 MiB for such reads, which caused [W43](W43-waiting-reads-took-the-room-of-others.md). A long read finds out twice that bytes are lost, which takes a quarter of a second more, or some ten seconds if every node must be asked. No format changes.

## What is left
A read that meets lost bytes is not fetched beforehand. So, like the others that W12 lists, it can show two versions if the file is overwritten meanwhile. No test shows that form.

## Tries to break the fix
Another tester found that it had caused [W43](W43-waiting-reads-took-the-room-of-others.md), and also met the older [H30](H30-a-long-read-crawls-after-a-pause.md). The rest held, on real nodes:
- Five machines made 1,179 reads of 24 MiB beside writers, while managers were cut off wholly or in part, and three nodes at a time were paused. None showed two versions. Nor did any of 964 after the fix for W43. This load was not run without the fix.
- A read that waited for three stopped machines took almost no processor time, and could be killed at once. Another gave the right bytes within a second of their start.
- Reads of 60 MiB over links of 30 to 100 Mbit/s took as long as before. A long read that began at lost bytes, or reached them, gave `EIO` in a quarter of a second.

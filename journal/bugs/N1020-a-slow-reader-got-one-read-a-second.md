# N1020: a reader that computes got one read a second

Found by an independent test of [turns](../turns-at-a-file.md), which made it. It was in no release.

**How it showed.** One machine added 2 MB a second to a file. Another read bytes that had long been saved, and worked for 30 ms on each piece. Each read took a second.

**Cause.** Readers give a file up after a rest of 20 ms, and an endless writer then had a whole new turn.

**Options.**
| Option | Verdict |
|---|---|
| Readers keep their share through any rest. | Eight reads in 1.25 s, and each save beside a crowd would wait 250 ms. Not built. |
| An endless save has one turn. | A long save beside 400 readers would then be sliced as in N693. Not built. |
| **Its later turns last three times as long as its last wait for the token.** | Built. A lone reader costs the writer milliseconds, and so waits milliseconds. A crowd costs it a third of a second, and waits as before. |

**Cost.** A writer beside a lone reader commits more often, and loses up to a quarter of its time.

**Test.** `a_reader_that_computes_gets_on_beside_an_endless_writer` in the model took 34 s for 32 reads, and may take 6.

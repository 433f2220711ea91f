# J31: a writer could take most of a core in real time

**Found by** a reading of the journal for what it admits. It had no test.

**How it showed.** A program wrote one byte, computed for 100 µs, and wrote again. In 5 s it ran for 3.46 and 3.44 s at real-time priority, ahead of every other user. With the fix it runs so for 1.29 and 1.33 s, of which one second is what had been saved up.

**Cause.** A loan lasted for as long as a write came in each half millisecond, and one loan followed another without end.

**Fix.** A machine's loans have an allowance: half of the time, of which a quarter of a second can be saved up (`mount/streams.rs`). A writer beyond it is an ordinary thread, and gets a loan of 20 ms in each 40.

**Rejected.** Demanding more writes in each interval only makes the program write more often, and it keeps the rest of the core. An allowance for each user bounds nothing on a machine with many.

**Cost.** The allowance was first an eighth, with a second in hand. We had reasoned that a node at the peak spends 6% of its time in saves, but the benchmark's artists spend over a quarter.
On a quiet machine, three runs of the peak then had a p99 of 197, 222 and 202 ms, against 120, 147 and 183 before, and only the saves in small calls were slower. That build also had the saving of `sync`, so the two were not timed apart. Half is what an ordinary thread gets beside one other.
With half, the p99 was 178, 256 and 125 ms, against 211, 186 and 136. The host was noisy, and each figure follows the time that the machine lost to it, so this shows only that no large cost is left.
A save in small calls that lasts for over half a second loses half of what the loan gains it. One program can use the allowance up for all on its machine.

**Test.** The scenario `a_writer_that_computes_between_its_writes_gets_at_most_half_a_core_in_real_time` allows 1.7 s. The figures above are those of its loop, run by itself. On cores that are full already the older program lent less, 0.4 to 1.9 s, so there the test could miss the bug.

# J31: a writer could take most of a core in real time

**Found by** a reading of the journal for what it admits. It had no test.

**How it showed.** A program wrote one byte, computed for 100 µs, and wrote again. In 5 s it ran for 3.46 and 3.44 s at real-time priority, ahead of every other user. With the fix it runs so for 1.29 and 1.33 s, of which one second is what had been saved up.

**Cause.** A loan lasted for as long as a write came in each half millisecond, and one loan followed another without end.

**Fix.** A machine's loans have an allowance: an eighth of the time, of which one second can be saved up (`mount/streams.rs`). A writer beyond it is an ordinary thread, and gets a loan of 20 ms in each 160.

**Rejected.** Demanding more writes in each interval only makes the program write more often, and it keeps the rest of the core. An allowance for each user bounds nothing on a machine with many.

**Cost,** reasoned and not timed. A save of 20 MB in calls of 4 KiB takes 0.15 s, and a node at the peak spends about 6% of its time in saves, so neither meets the allowance. A save in small calls that lasts for over a second goes on at nearly the speed that it had with no loan, which is up to twice as slow. One program can use the allowance up for all on its machine.

**Test.** The scenario `a_writer_that_computes_between_its_writes_gets_little_of_a_core_in_real_time` allows 1.7 s. The figures above are those of its loop, run by itself. On cores that are full already the older program lent less, 0.4 to 1.9 s, so there the test could miss the bug.

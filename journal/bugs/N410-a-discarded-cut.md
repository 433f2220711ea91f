# N410: a cut whose answer the kernel discarded was not made again

**How it showed.** The scenario `the_kernel_knows_of_a_truncation_as_soon_as_it_has_returned` failed once on busy cores. In a loop, about one round in 500 left `FIONREAD` with the old size of a file
that another machine had emptied, and it stayed so until a call asked the node. It was always a cut to nothing.

**Wrong guess:** that the new priorities of threads had starved an errand. The code before them failed as often.

**Cause,** from a trace. The errand that was to lower the size got its answer, and then waited 8 ms for a core. Meanwhile the errand that watches it looked the file up, and Linux discarded the earlier answer as overtaken.
A size that cannot fall at once is left to whoever is in the way, such as a fill or a writer. Here nobody was. A cut to any other size is made twice, as a growth and as a shrinking, which hid this.

**Cure.** A cut whose errand has ended without effect is repeated before the recall is answered, if the file is not being changed here. With a writer, it is left to the writer's next pause, as before.

**Test.** `a_kernel_that_discards_the_answers_of_a_cut_has_its_size_when_the_truncation_returns` in `lab/kernel`.

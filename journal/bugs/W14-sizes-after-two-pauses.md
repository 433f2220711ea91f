# W14: `lseek(SEEK_END)` gave a size near 2^63 after two pauses

**Found by** the second outside check of the promises.

**How it showed.** A node was paused again and again while another machine wrote its open files. Now and then `lseek` gave the inflated size.

**Cause.** Before an answer about a size is written, the node checks that no lapse has come since it began to make it. It told lapses apart by the deadline that each had missed.
But a lease that has ended gives the deadline zero. So after two lost leases the last missed deadline was the same as after one, and an answer that had been under way since the first was taken for good.
For the same reason, a lease that was lost before its deadline could have gone unnoticed, though the guard inflates files then (reasoned).

**Fix.** Missed deadlines are counted (`lapses.rs`).

**Tests.** `kernel/second_pause.py` begins the second pause while a hundred calls from the first are being answered. Before the fix, 16 of them gave the inflated size in its first turn.
`outside/end_of_file_amid_pauses.py`, which found the bug, shows it only now and then.

**Cost.** None, and no format changes.

## Review
Read only, with its tests run again. Nothing was found.

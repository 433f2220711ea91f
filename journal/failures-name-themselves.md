# Why CI failed now and then, and failures that name themselves

## The problem
CI refused six changes of eight, one of them after two clean passes on the same commit. An independent study ran the likeliest cases 658 times, and put the odds of a failed run of 40c8c4e3 at one in seven.
So two clean passes are seen three times in four, and prove little. All that one refusal had left was "a case has broken its mark".

## The causes
| Case | How often | Whose fault | Cure |
|---|---|---|---|
| L12 `many_look_after_exits`, which refused c22deff8 | Once in CI; 2 of 10 when aimed at | The product's: old bytes in a mapping | [N810](bugs/N810-hiding-outlasted-the-margin.md) |
| L47 `linked_names_return.py` | 3 of 38 | The test's. It stopped nodes 3 to 8, and hoped that the council and some file's shard were lost with them. | It asks where the seats and replicas are, and chooses who stays. So does `lost_shards.py`. |
| W18 `contested_end.py` | 2 of 24 | The product's: a second `EAGAIN` | See W18 among [the bugs](bugs/README.md). |
| N53's margin | A wait of 6 to 12 s in 5 of 18, of 20 allowed | The product's | [N705](bugs/N705-an-exited-mover-kept-its-turn.md) |

Three of the four were the product's, so none was a case for a retry.

## The next likeliest
The study ranked seventeen more by reading. None had failed by itself in 14 to 20 runs.

| Case | What was done |
|---|---|
| L18 `lost_shards.py` | It chooses its victims, as above. |
| N15 `restored_file_has_a_wrong_count_of_blocks.py` | It waits until another machine sees the new size, where it slept 50 ms. The truncation has still to return by then, and the case says so. |
| L2 `rename_after_a_crash.py`, N18 `late_write_over_a_save.py` | Nothing. They fail only if the script stands still for a second between a `write` and the next line's signal. Cutting the node off first would make the write wait, which is another case. |
| L34 `later_backup_of_one_map.py` | Nothing. It needs two copies of one map, and repeating its setup until it has them is a retry. |
| N73 `killed_restore_makes_saves_fail.py` | Nothing. Its signal has the time of 300 files. |
| H19, N154, B12, N76, N4, H4, N36, N1, L7, W10, N64 | Nothing. Each has a limit or a margin that is the promise itself, so a failure there is a find. |

## What a failure now says
- Each case is reported as a test with its own name, such as `L47::linked_names_return`.
- The last lines of a failed run give each failed case with its outcome, its last words and its log, each failed scenario, and a drill's faults, seed, verdict and directory.
- An exit with 2 says why. About a hundred said nothing, so `not_set_up` prints the exception in hand, or the condition that has led there. A sentence of its own for each would go stale beside that condition.
- `lab/bugs/run --repeat 50` admits a case. Twenty runs each of 28 suspects had found two faults that three whole passes missed.

A harness of our own for the cases was considered, so that Cargo would list each. It would have to repeat the runner's order, parts and marks, for the same lines of output.

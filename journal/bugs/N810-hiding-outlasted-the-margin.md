# N810: hiding dirty pages took longer than a lapse's margin

Found by CI, which refused c22deff8 for it.

**How it showed.** In `many_look_after_exits`, 3 of 16 mappings on a paused machine showed old bytes after another machine's save. That commit had not touched the keeper, and the case had passed there many times.

**Cause.** The keeper [hides](../dirty-pages.md) one write-back of each such file, with two threads a page, so 8,192 threads for these sixteen. It has 0.5 s. We had bounded those threads, and never timed their start.
The standard library maps and guards two stacks for each thread. That takes the process's one lock on its memory, and interrupts its other cores, so more cores made it slower. The first thread of each page does most of the hiding, which is why the case mostly passed.

| Starting all 8,192, by sampling the keeper's count of threads | Before | After |
|---|---|---|
| 32 cores | 0.95 s | Under 0.1 s, twice |
| 3 cores | 0.35 s | Under 0.1 s |
| Runs with an old byte, two clusters at once on a busy host | 2 of 10 | 0 of 10 |

**Fix.** Those threads take their stacks from one allocation (`mount/keeper/crew.rs`).

| Option | Why not |
|---|---|
| Allow only 4 MiB of dirty pages | Scattered stores are 20 times slower under that limit, and it would begin at five files. |
| Have the files' writers wait longer, as for a slow sweep | It needs a call to the manager at each such `close`, and the time stays in the inode. |

**Wrong guess.** That the host had run out of process ids, for which the keeper would leave pages in sight too. That remains possible (W2), but the times alone explain it.

**Cost.** A few lines of `unsafe`. It is still a race against the clock, as all of K10 is, but with five times the time that it needs.

**Test.** `anchors_are_hidden_in_time.py` looks at the pages that are hidden last. It shows the bug only now and then, since nothing can slow the keeper's threads by a set amount.

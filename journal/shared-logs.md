# A shared log with followers on its writers' machines

## The problem
Four machines append a line and save it about 20 times a second, and a program on each reads the new lines. They made about 400 appends in 20 s, where the mount that went made 1,400 (N182).
Many took just over 100 ms. That is no timer that breaks a circle, which was the first guess. It is the grace for padding: Linux drops the last page before and after a direct write, whoever holds it, and the size must then wait for such a reader (W15).
Only a page that the node has evicted first spares that. So each start of a grace was logged in the model of Linux, and traced back.

## The four ways in which a page was still there
Appends in 10 simulated seconds of `followers_of_a_shared_log_hold_up_no_append`, for seeds 0 to 5. Each row adds to the one before. With no wait at all, the rests would allow about 790.

| Way | Cure | `read`, three seeds | `sendfile`, two | Mapping |
|---|---|---|---|---|
| | As it was | 477, 279, 502 | 484, 228 | 189 |
| A reader that came back to the same size was taken for no follower, and kept the page. | Not within a second of a write here. | 574, 282, 567 | 519, 243 | 189 |
| An append that landed behind another machine's swept the page without trying to evict it, since the kernel's size had risen already. | It counts as a growth. | 656, 413, 656 | 665, 321 | 190 |
| A write got the inode's lock between the fill's pause and the eviction's. | The one is kept until the other has begun. | 655, 540, 652 | 659, 502 | 193 |
| A fill was still waiting as the append was answered, and its caller then dropped that page. | The answer waits for the fill and the eviction. The caller would have waited for that fill anyway. | 654, 657, 662 | 657, 660 | 207 |

The fourth and fifth rows differ in history too: without its cure, the fifth row's build gave 661, 486, 664 and 670, 460.
The last two cures had been tried by themselves, and given up for gaining only 12 to 30% ([inode-lock.md](inode-lock.md)). The first two ways had hidden most of their gain.

**The cost.** A program that keeps reading the last page of a file that its machine is writing directly now has that page filled each time.

## What is left
- An append that begins between a fill's answer and its pause still meets the page. The longest append in those seeds took 29 to 184 ms, so the target of 0.1 s is missed.
- A mapped page cannot be evicted, so a follower that keeps a mapping gains nothing.

All of these figures are from the model. Neither the real workload nor the real cases of appends have been run with these cures.

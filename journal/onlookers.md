# A save need not wait for a dead onlooker

`70d3bd73` first had this, and `941db205` took it out until the mount's wrong answers were ended. It is back with the same rules. In the model of Linux, with five nodes and a silent victim,
the save after a lister's death takes 4.6 simulated ms and that after a reader's 4.2, where both took 1,804 (`lab/kernel`'s `onlookers.rs`). The figures of the later sections are those of `70d3bd73`.

On real nodes, `scripts/bench-saves silent` ran three times in turn with `4048c2be`, and with this, [residents](residents.md) and [late fragments](late-fragments.md). Each role's save needs only one of the three.

| A small save as a machine goes silent: median (slowest), ms | Before | After |
|---|---|---|
| A lister | 1,799, 1,714, 1,903 (1,911) | 45, 30, 28 (60) |
| A reader | 1,768, 1,681, 1,884 (1,886) | 52, 33, 36 (64) |
| The directory's manager | 1,821, 1,728, 1,927 (1,947) | 516, 537, 545 (548) |
| A stranger | 38, 35, 26 (316) | 42, 29, 35 (72) |
| Pack p99, which shows what readers pay | 2,810, 2,783, 2,681 | 3,021, 2,722, 2,852 |

### Saves in place, and an artist's death
A scene that is saved with `O_TRUNC` changes no name, so a browser still held its attributes, and its save waited for that browser. One save in four of the peak is such. A file whose truncations have had to recall on two occasions is now watched as a directory is.
By itself, that takes the model's save in place from a lease's wait to under 100 ms (`nor_does_a_save_in_place`). It was not timed alone on real nodes.

With all four changes, the row `silent-writer` ran three times in turn with `08f42743`. Its victim is an artist, and so has a browser.

| | Before | After |
|---|---|---|
| The slowest save, ms | 1,951, 1,758, 1,692 | 183, 177, 191 |
| The most that the death added to an artist's slowest save, ms | 1,775, 1,592, 1,522 | 18, 36, 33 |
| Save p99, ms | 172, 178, 177 | 167, 155, 170 |
| A small save as its directory's manager dies, median ms | 1,922, 1,679, 1,712 | 464, 489, 468 |
| A save's `rename`, mean ms | 8.1, 6.4, 7.4 | 5.3, 4.8, 5.5 |
| **Showing an artist's directory,** median (p99), ms | 25 (65), 36 (90), 31 (68) | **46 (90), 46 (87), 47 (84)** |
| **Queries to managers** | 12,346, 14,287, 14,567 | **19,661, 18,471, 19,302** |
| Recalls | 4,023, 4,039, 4,062 | 3,103, 2,998, 2,981 |
| Packs read, MB/s | 1,542, 1,534, 1,507 | 1,529, 1,505, 1,505 |
| Pack p99, ms | 2,579, 2,861, 2,852 | 2,752, 2,718, 3,040 |

So browsers pay about 15 ms for each look, and managers answer a third to a half more queries. Every save of the slowest hundredth now spends most of its time in small calls of `write`, so no cure of a death can bring the p99 to its target of 130 ms.

## The problem
A change first recalls the tokens that it makes false, and waits for the lease of a holder that has died. So a save waited 1.9 s if the dead machine had merely listed its directory, or read the scene.
That does not shrink as the cluster grows, and the peak's p99 hid it: a death holds up one save of each artist, among a thousand.

### Making the benchmark show it
Each artist's machine now runs a file browser. That alone gave a save of 2 s in six runs of ten, since artists who save back to back soon recall whatever a browser holds. Real artists pause, and would meet it every time.
So the meetings are arranged (`lab/bench/src/workloads/peak/encounters.rs`). Each artist has a small scene for each role of the victim, saves it every 3 s, and once more as soon as the victim is dead.

## Options
| Option | Verdict |
|---|---|
| Tokens of 200 ms, timed from the request | It alone bounds the wait for every holder. But it changes the answers' format, and each gate, loan and use of `Token::Inode` as `Token::Map` would have to know the time. Not built. |
| Clients give back idle tokens after 100 ms | A browser that polls twice a second would still hold them for a fifth of the time, and the kernel's use of a token is unseen. Not built. |
| **The manager withholds what the next save will need.** | Built. Withholding is always safe, so it is only a policy, and changes no format. |

A directory is *watched* once changes there have had to recall from another node on two occasions, at least 2 s apart. For 20 minutes after its last change, the last 32 tokens that changes there made false are refused to other nodes that only look. Three rules bound the cost:
- A node that is refused 64 times in one burst gets them all the same.
- `open` always gets the file's tokens, since every `read` would otherwise ask. The client gives them back at the last `close`.
- A subdirectory's name is never withheld. One walk in 128 through a directory without its times asks the manager, so that a node which walks without a break makes a burst.

## What it gains
Three runs each against its parent, in turn, with an idle node killed at the peak. The parent's first run was the machine's first, which is always slow.

| | Before | After |
|---|---|---|
| A save as a lister dies: median (slowest), ms | 1,846, 1,935, 1,897 (1,945) | **30, 35, 31 (43)** |
| As a reader dies | 1,817, 1,908, 1,872 (1,913) | **31, 36, 28 (40)** |
| As an unrelated machine dies | 24, 32, 40 (42) | 24, 35, 30 (41) |
| As its directory's manager dies | 1,855, 1,961, 1,911 | 1,742, 2,040, 1,841 |
| Save p99, ms | 240, 173, 187 | 178, 165, 154 |
| A save's `rename`, mean ms | 7.4, 6.4, 6.8 | 4.8, 5.3, 5.1 |
| Showing an artist's directory, median ms | 41, 38, 44 | 47, 48, 51 |
| Nine renders open 3,000 layers, s | 3.2, 3.2, 3.3 | 3.1, 3.2, 3.3 |
| A deep `stat`, µs | 3.4, 4.2, 3.4 | 3.7, 3.5, 3.3 |

The suites `fs`, `kernel`, `simulated` and `mount` passed with it, and so did 160 seeds. `scenarios` was cut short with no failure, and the cases of `lab/bugs` were not run.

## Wrong turns
- At first any holder of `Token::Map` was exempt, and one save still waited 1.96 s. The likely cause, which was not traced, is a loan's errand that looked the file up just as it was closed. Only holders of `Token::Size` are exempt now.
- One walk in 32 asked at first, which broke the test that a hundred opens in a busy directory ask nothing.

## What is left
- **The first two saves** in a directory that has been quiet for 20 minutes still wait. So does a save over a scene that the dead node had open, or had asked about in a burst. So does a save in place over a scene that it had read, and any overwrite that does not truncate.
- A browser that is slow, and not dead, lacks the same tokens. That has not been timed, and nor has repair after a death among hundreds of nodes.
- **A dead manager** has [an entry of its own](residents.md).

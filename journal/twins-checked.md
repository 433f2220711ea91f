# The existing tests, with twins on

**Outcome: twins stay off.** The suites nearly passed with them, and that said little. [twins.md](twins.md) has the design and the decision.

## The problem
[Twins](twins.md) were to be on by default once the checkers, the differential test and the stress had passed with them. `make test` had never run so.

## The suites as they are
All ran once, at `4f3068ff`, on 32 cores that had a load of 200 to 350.

| Suite | Outcome |
|---|---|
| Unit tests, nine tests of drills, the differential test, `operations`, `cluster`, `bad_input`, `bench`, `loopback` | Passed. |
| 599 fixed cases | Two took the node to have one child, and the hidden mount adds a second. They now reckon with both. |
| `mount` | One scenario counted those children too. |
| `scenarios` | One waited for an escort, which a twin's writes do not need, and now writes to a file that was there before. The scenario of `git` ran out of its 480 s, and took 106 s under less load. One found N470. |
| Twelve new seeds of the differential test | Passed. |

On that very code, `fsync` did not save the stores to a new file's mapping (N460), and a hole beside a reader kept its old bytes in 127 of 150 tries (N505).
**Most tests never meet a twin.** They make a file, close it, and open it again. The drills do meet them, but only one of stencils alone showed N505 here: `check --nodes 3 --workers 4 --mix 0,0,0,0,0,0,0,0,0,0,0,0,0,1`.

## A twin for every open
A retired twin must behave as the plain path does, in every state. So a trial build gave a twin to the first open of any file, and retired it at once unless the file was new or emptied.
That takes ten lines in `offer_twin`: leave out the tests of the flags and of runs, sweep the visible pages, and await `retire_twin`. It ran with the cures of N460, N470, N481 and N505, on eight overloaded cores.

| What ran | Outcome |
|---|---|
| Nine new seeds of the differential test; one drill of seven faults | Passed. |
| 15 files of scenarios, with the stress | 144 scenarios passed, and two failed. |
| The 412 fixed cases of `kernel`, `writes`, `programs`, `record`, `outside`, `newmount` and `known` | Four failed. |

Each failure of an answer was then tried with only a twin that a program gets in the ordinary way.

| Failure | With an ordinary twin |
|---|---|
| `store_writes_zeroes.py` | Two bugs. With the twin on the reader's machine it is N471, which showed after 526 reads. With the twin on the machine that stores, it is N473, which showed in a second. |
| `readers_before_a_writer.py` | N472. The readers waited about 55 s, and about 5 s without twins. |
| `a_log_is_followed_to_its_end_without_asking_for_its_size` gave zeroes in five of six files. | None in 26 files. We think that it takes a twin whose file has never had a cached handle, and an owner's always is one. |
| `mixed_appends.py` ran out of time in its third part, twice. All three take 26 s without the trial's twins. | Not tried. Its appends through io_uring were waiting at the twin's gate. |
| `sqlite_killed_writer.py` ran out of time, and passed with fewer cases beside it. The scenario of the escort had a twin again. | Neither is a bug. |

## The bugs
| Id | What happened | Cause |
|---|---|---|
| N470, fixed | A date that `fstat` had shown later went back by up to 3 ms. | Each gathering of pages worked it out anew, from two readings of the clock. It is now the twin's own date and one tick, which is the same each time. |
| N471, open | A read gave zeroes past the end of a file that another machine had cut. | If the file had grown again, the visible size fell and the twin's did not. That way is closed, but it still shows in some runs. On the plain path a short fill lowers the size, but not with the write-back cache. |
| N472, open | After a crash, loads wait behind a cut that is stuck. | Not traced. The log has "a page was refused" again and again, with a kernel's size of 104 and a true one of 100. |
| N473, open | Another machine's confirmed append reads as zeroes, on a machine that has no twin. | Not traced. The zeroes start at the size to which the file is being cut, so a write-back probably brings bytes that a change of the twin's size has cleared. |

## Wrong guesses
- **That a random test of one writer would find more.** It made every kind of edit beside readers of every kind, through pauses and restarts. With N505 cured, none of 1,768 files was wrong. The three later bugs all need a size that another machine or a crash has changed.
- **That N471 was cured,** since 1,556 reads on starved cores then gave no zeroes. It showed again in four of nine further runs.
- **That drills with half of their nodes plain were needed** (`d3022386`). With twins off, every test but their own runs the plain path, so that option is gone. It is the way to keep both paths under test if they are ever turned on.

## The plain path afterwards
The cures changed files that the plain path shares, so it was run again with twins off, on eight overloaded cores. Nothing failed.

| Code | What ran |
|---|---|
| With the cures | Six of `make test`'s drills; 24 new seeds of the differential test. |
| Also with the changes for a dead manager and for N482 | Those six, one of them twice; twelve new seeds; a minute of the stress; other people's suites, with `fsx`; 38 fixed cases of `newmount`, `metadata` and twins. |

## What stands in the way
N473, N471 and N472. Then run the trial build again, also with what it has not met: `fsx`, the long stress, the other drills, and the cases of `operations` and `history`. `LARKFS_TWINS=true make test` runs all suites with ordinary twins.

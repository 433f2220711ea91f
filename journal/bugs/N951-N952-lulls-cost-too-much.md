# N951 and N952: lulls cost writers and a lone browser too much

Found by an independent test of [lulls](../lulls.md), which made both. They are open, and cost time only. The causes are from reading the code.

**N951.** A program moves a file between two directories of 1,000 names, each of which two machines browse. It is held for 68 to 72% of its time, where a third is documented, and 14% was measured before lulls. Each directory has its own cycle of a lull and a writers' turn, so the program spends one's turn in the other's lull.
A cure would count the writers' turn from the held change's commit, or have a node say that it has just been held.

**N952.** One machine runs `ls -l`, and one other changes 5 to 10 names a second.

| Names | The listing before lulls, s | With them | The writer's longest call before, s | With them |
|---|---|---|---|---|
| 300 | 0.05 | 0.05 | 0.01 | 0.05 |
| 1,500 | 0.11 | 0.72 | 0.02 | 0.21 |
| 3,000 | 0.25 | 0.83 | 0.01 | 0.21 |

A listing that outlasts one lull sleeps through the writers' turn, although the one change that was held took 3 ms. A cure would end that turn once no change has waited for some milliseconds.

Neither cure has been tried, and they pull against each other: a mover that is held in one directory is idle in the other, whose turn would then end at once.
Undoing lulls was weighed. It would bring back the writers that stand still for one slow browser, which is worse than either. The figures are of b605d911, on loopback.

**Tests.** The cases `lulls_add_up.py` and `lone_listing_is_slower.py`.

# L36: a clean stop gave up on writes that were being saved, and exited with 0

**Found by** a tester of the operator's tools.

**How it showed.** With no fault, a program wrote 120 MiB on a node behind a link of 50 Mbit/s, and kept the file open. The node was told to stop. After 20 s it logged that the cluster was out of reach, and exited with 0. Only 50 MiB were saved.

**Cause.** The 20 s were meant for a cluster that is away, but bounded the whole flush. Its failure was only logged.

**Fix.** The 20 s now count from the last commit that succeeded (`Node::save_all`), and the node asks systemd for more time meanwhile. A stop that gives writes up ends with status 1.

**Test.** `operations/stop_behind_a_slow_link.py` fails without the fix.

**Cost** (reasoned). A stop, and so a shutdown, lasts as long as its writes take to save. That is bounded by about ten minutes, since a program can go on writing one file while another is out of reach. A second signal still ends it at once. systemd shows the unit as failed after a stop that lost writes. No format changes.

**Tries to break the fix.** A tester who did not write it made 37 trials of stops on real mounts, and none lost an accepted write with status 0. They had programs still writing, appending, locking and storing to mappings, one node dead, the cluster away or full, or all nodes stopped at once.
Behind links of 10 to 50 Mbit/s everything was saved, in up to 110 s, also from a mapping and from 20 files. With the cluster away, a node with unsaved writes ended with 1 after 22 s, and one without ended with 0.
When all four nodes were stopped at once under load, the last was left without a cluster, gave up some stores and ended with 1. So end the jobs first. Neither systemd's extension of its limit nor the bound of ten minutes was tried.

## What is left
A link or disk so slow that no commit succeeds in 20 s is still taken for out of reach, though now with status 1. No test shows that.

A `write` that is under way as the node ends its mount gives `ECONNABORTED`, but its bytes can be saved all the same. That befell 10 of 24 writers in six stops, with and without `O_DSYNC`.
`operations/failed_write_at_a_stop.py` shows it. It was not traced, and no cure was tried.

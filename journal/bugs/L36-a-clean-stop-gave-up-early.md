# L36: a clean stop gave up on writes that were being saved, and exited with 0

**Found by** a tester of the operator's tools.

**How it showed.** With no fault, a program wrote 120 MiB on a node behind a link of 50 Mbit/s, and kept the file open. The node was told to stop. After 20 s it logged that the cluster was out of reach, and exited with 0. Only 50 MiB were saved.

**Cause.** The 20 s were meant for a cluster that is away, but bounded the whole flush. Its failure was only logged.

**Fix.** The 20 s now count from the last commit that succeeded (`Node::save_all`), and the node asks systemd for more time meanwhile. A stop that gives writes up ends with status 1.

**Test.** `operations/stop_behind_a_slow_link.py` fails without the fix.

**Cost** (reasoned). A stop, and so a shutdown, lasts as long as its writes take to save. That is bounded by about ten minutes, since a program can go on writing one file while another is out of reach. A second signal still ends it at once. systemd shows the unit as failed after a stop that lost writes. No format changes.

## What is left
A link or disk so slow that no commit succeeds in 20 s is still taken for out of reach, though now with status 1. No test shows that.

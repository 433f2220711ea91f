# H17: the runner of the scripted cases aborted other tests' mounts

**Found by** a run of the scenarios and one of the differential test, in each of which a node exited. The records do not say who ran them.

**How it showed.** On a host where many tests ran at once, a node twice exited with "somebody has unmounted the file system", 4 ms and 14 ms after it had begun to serve. One was in the scenarios, and one in the differential test.
In the same minutes, some scripted cases said that their cluster did not start.

**Cause.** The node was right: it also gives that message when its connection has been aborted. After each case, `lab/bugs/isolate.py` aborts that case's connections by their numbers in `/sys/fs/fuse/connections`.
Those numbers are the whole host's, and the next mount gets the lowest that is free. A descriptor of `/dev/fuse` goes on naming its number after its file system has gone, and a number could also be freed between the listing and the abort.
So the runner could abort a mount that had just been made by another test.

That the runner counted such numbers is shown by the test. That it caused those two exits is inferred: nothing else in the project aborts by number, and both victims were new mounts.
The other suspect was the node's watch on the mount table. Beside three processes that mounted and unmounted without rest, none of 3195 reads of `mountinfo` missed a mount.

**Fix.** A descriptor counts only while it is connected. Each `abort` file is opened first, which ties it to its connection, and is written only if the number is then still the case's.

**Test.** `outside/runner_spares_other_mounts.py`.

**Cost.** None. The node has not changed.

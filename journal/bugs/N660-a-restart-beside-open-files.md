# N660: a restart beside 10,000 open files stalled the machine

Found by an independent test of load and size, at 40c8c4e3.

**How it showed.** A job has 10,000 files open for reading, and its node is restarted, or killed and started. In 7 runs of 7 the machine stood still for over 80 s. The node lost its lease nine or ten times and took up to 1 GB, and another user's lock went to a waiter. With 500 files a restart took 0.5 s.

**Cause.** `may_await_others` (`vfs/writes/pauses.rs`) copied and scanned all open files, and each waiting file called it every 20 ms. It had 95% of the new node's samples, under the node's lock.

**Fix.** `Pages` keeps the set of files that have an unanswered fill, and only those are looked at. The drops after a new lease go 64 at a time ([thousands-of-files.md](../thousands-of-files.md)).
An inherited file that nobody writes gets no committer, and one task follows all sizes. Those two halved the new node's memory, from 312 to 158 MiB. The search for a repeated request's takers, which walked all vnodes, has an index.

| Files | Another user's longest save | `larkfs restart` | Memory |
|---|---|---|---|
| 10,000 | 1.0 s | 4.5 s | 158 MiB |
| 45,000 | 9.7 s | 41 s | 571 MiB |
| 60,000 | 9.9 s | 33 s | 886 MiB |

Each is one run of a debug build, on six cores of a host whose load was 100 to 300. The command waits for the new keeper, which comes once every file has been settled.
In the five runs of the case, which shared those cores with other tests, another user waited 1.4 to 2.7 s.
The profile at 45,000 is flat, with no function of the node over 3%. The time is that of about five settlings for each file. At 60,000 the node lost its lease once, and no lock. At 45,000 it took 1.3 s from joining to serving, most of which is probably the one step that inherits the notes.

**Tests.** `a_restart_costs_no_more_for_each_of_ten_times_the_files` in the model of Linux, and the two cases of `restart_beside_open_files.py`, with five clean runs each.

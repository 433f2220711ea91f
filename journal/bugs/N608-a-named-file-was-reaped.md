# N608: a file that was saved by `O_TMPFILE` was deleted under its reader

Found by an independent record of clients' requests.

**How it showed.** With no fault, a machine saved a scene by `O_TMPFILE` and `linkat`, and opened it some seconds later. Another machine replaced it, and the open descriptor gave `ESTALE`. It showed in every run.

**Cause.** Such a file is an orphan at first, so the manager listed it, and a second later asked who had it open. The answer "not I" took it off that node's open list, since an orphan is opened only by asking.
But the file had a name by then, and the node had the right to open it unasked. When it became an orphan again, nobody was asked.

A second form was found by reading. The file stayed in the round while it had a name, so if it was opened and replaced while the round waited for a slow node, that same round deleted it.

**Fix.** An answer about an orphan holds only while it has no name. A round leaves out the files that have one as it begins, and any file for which a node is later given the right to open. What has gone on an open list since the round began stays there.

| Option | Why not |
|---|---|
| The node gives up its right to open whatever it has called closed. | A node of 40c8c4e3 would not, and the second form stays. |
| Look at the link count when the answer comes. | The file can be opened and replaced between the answer and the look. |

**Cost.** None. The round read those inodes anyway, and now does so a step earlier.

**Tests.** `unnamed.rs` among the client's tests, with several timings and with the reader on either machine, and the case `open_file_is_reaped.py`. Both failed before. No test forces the second form.

# Restarting under running programs

## The problem
The keeper let a node's programs outlive it, but only the same build could read their shared memory. So every upgrade broke the open files of its machine, and a farm had to be emptied of jobs for it.

We took this for a matter of a version number. Four more things were in the way: contested locks, half-done writes, the keeper's held calls, and the time that a large store takes to open.

## Who starts the new program
| Option | Verdict |
|---|---|
| The node ends, and its supervisor starts another | That is `systemctl restart`. It needs a supervisor, and a mistake in the options is found when the old node has gone. |
| Start the new node beside the old | Both would need the port, the data directory and the lease. Not built. |
| **The node stops cleanly, and calls `exec`** | Chosen. The process id stays, so no supervisor notices. If `exec` fails, the node becomes its old program again. |

The path is the node's `argv[0]`. `/proc/self/exe` leads to the deleted file, and has links resolved, which would defeat a link such as `current`.
The errands' process stays a child across `exec`, so the new node reaps it.

## Refusing before anything stops
Only the newer build knows what it can read, and only the old one can still say no. So the node first runs the other program with its own arguments and a description of itself.
That one parses the options, and checks the mount's layout, the disk's format and the cluster's level. It also greets the running node, which tests the key file and the wire format at once.
It must print its agreement, since an empty script exits with 0 too. What only a real start shows, such as a new port that is taken, is still found late.

The shared memory begins with a version, and an assertion at compile time ties that to its sizes. It cannot notice a new meaning for an old field. There are 256 spare bytes, so that most changes need no new version.
Notes are encoded like stored records, so a release [pins](pinned-formats.md) them. Two unreleased builds must have the same fingerprint.

## Locks
A lock ends with its lease, and is given back only if nobody has taken it meanwhile. A waiter on another machine takes it at once, and its first holder then gets `EIO`.

| Option | Verdict |
|---|---|
| The new process goes on with the old lease | It would inherit tokens and changes in doubt that it knows nothing of, and every recall would wait for it. |
| Keep every lapsed lock for a few seconds | Each death would cost that much more. |
| Tell the managers, in memory | Shards move during a restart: away from the node, and back. |
| **A flag in the map** | Chosen. A call that would displace such a node's lapsed lock waits. |

It waits and is not refused, because the lock may be one that its program has just given up. The new node clears the flag when it has its locks back, and the chair does after 10 s if that never happens.
That costs two commits of the council for each restart. None of the other three was built.

## A stall of 4 s, and half a write
In the first twelve restarts under the checker, two had a call of over 4 s. In the one whose records we kept, the stop took 4.3 s, and other machines saw the first page of a write for all that time.

A stopping node leaves new changes to its successor. Such a request keeps its inode's lock, and the node's rules know nothing of it. A recall then waited its full 4 s for that lock, and the stop waited for the recall.
Only the rest of an *append* was let through. Now the rest of any call is, and once the keeper has emptied the kernel's caches, the stop waits for no recall: giving the lease back answers them all.
The two changes were not timed apart. Every clean stop had this fault ([turns.md](turns.md)).

## The keeper
A new keeper fails the calls that the old one holds at the bar, and during a restart the bar is set. So the new node works with the old keeper until the bar has been lifted and empty for 200 ms, and only then starts another.
The same happens after any start whose keeper runs another program.

## A large store
Our test clusters' stores open in milliseconds. One of 2 TiB took 5.6 to 13 s ([store-index.md](store-index.md)), and the mount was served only after that.
But the client needs the store only as a short way to its own disk. So after a planned restart it starts first, and reads and writes round that disk as the others do.
With a sleep of 8 s put before the opening, four restarts paused programs for 0.19 to 0.41 s, and no call of 90,550 took over 0.61 s. Any other start still waits for its store, so that a node which cannot open it never serves.

## Handles that the kernel never got
The checker twice saw a `flock` hang for good after a stop. The logs named a lost lock, which was a false trail: other nodes' calls showed that the new lock had been granted.

A handle is noted before its open is answered, so that no lapse misses it. If the process ended in between, the next inherited a handle that nobody would release. The file then gave `ETXTBSY`. Once the kernel had forgotten the inode, no errand could take its lock, so the recovery never ended, and every lock waits for that.

| Option | Verdict |
|---|---|
| Give up settling what the kernel lacks | It ends the hang, but keeps the handle, with its tokens and marks. Dropped. |
| Match handles with the unanswered requests | Exact, but the keeper may have refused those long before. Not built. |
| **A second note, from the open until its answer** | Built. It covers a stop, where opens wait in just that place. |
| **Release an inherited handle whose inode the kernel lacks** | Built, for a crash between erasing that note and sending the answer. Until the kernel forgets the inode, that file counts as open. |

## Figures
Five nodes of a development build, on four cores of a busy host, under the checker, which excused the restarted node nothing. The pause is from the log's "stopping" to its "serving".

| Run | Restarts | Pause | Calls | Failed or wrong |
|---|---|---|---|---|
| `larkfs-lab check --faults restart` | 16 | 0.30 to 1.23 s, median 0.45 | 166,284 | none |

One run before the cure of the stall also had wrong bytes in a read, four seconds after a restart. That read overlapped its own machine's append, which was racing another machine's. We did not trace it.

[mixed-versions.md](mixed-versions.md) has the runs with two builds, and [turns.md](turns.md#figures) those at the peak.

## What is left
- **The kernel's caches are emptied,** at 170 ms for each GiB of open files ([keeper.md](keeper.md)). With over about 8 GiB the pause misses the 2 s, and programs then fetch their pages again.
- A real store of terabytes, and a large database of metadata, were not timed. The node still waits for the second.
- If the cluster goes away between the last check and the stop, the writes of that moment are given up as at any stop. The command then exits with 2.

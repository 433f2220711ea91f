# A new name for a file that may lack writes

## The problem
A dead writer's file could be linked, or renamed to a free name (N128), against P7. The former mount refused that, and also searched the whole tree at each move of a directory. That search gave a recorded check 114 needless errors in a million calls.

## The rule
| | Marked | Reported by an `fsync` | Emptied, rewritten or touched |
|---|---|---|---|
| Replaces another file | No | No | Yes |
| Gets a free name | No | Yes | Yes |
| Its directory moves | Yes | Yes | Yes |

The check is a step of the transaction, in the file's own shard, so it costs no call. It is of level 8. Below that the client asks first, which costs a round trip and can miss a file that takes the old name just then.

## What it uncovered
A job that was run again in place, just after its first machine had died, never mended its file. Its `open` came before the end of that lease, and so did not count as an opening after the loss.
That had shown only in a `rename` over another file. An `open` for writing now waits for the holder of the Write token to answer or to lose its lease, as the job's first write would.
If that machine was the file's manager too, the `open` waits for the new manager's roll call; `second_run_through_a_mapping.py` showed that.
A writer with a sick link still answers, so its second run needs an `fsync` or an emptying. To have the writer save at the `open` would cure that, but a slow writer would then hold up every `open` (N123).

## Copies (W19)
A refused `rename` is remembered without a time limit, where it had been ten seconds. To make or empty a file is refused if two of three things hold: it is that `rename`'s target, the part is open on this machine, and the refused thread has opened it since.
That stops all six ways of `copies_that_still_publish_a_part.py`.

To refuse the part's `open` would need no signs. But then nobody could read a dead job's log after a failed `mv`, or open it for the `fsync` that accepts it.
A program that copies without trying a `rename` is a reader like any other.

## The loser of two equal renames (N28)
Linux says `EEXIST` by itself if the second lookup of a `RENAME_NOREPLACE` finds anything. If the name is called absent, the manager judges instead. For the *first* lookup it would be a wrong `ENOENT`, and no request says which is which.

| Option | Verdict |
|---|---|
| Go by the thread's previous lookup | That may be from an earlier call. |
| `ESTALE`, for a second try | The kernel's own repeat of a lookup cannot be told from that try. |
| **Read the paths from the caller's memory, and walk to their directories** | Chosen (`mount/linux/claims.rs`). It happens only when a `rename` finds a file that has just moved. |

**Wrong guess.** That this is always safe for the second lookup. With the name absent, Linux goes on to checks that come after `EEXIST`, and the differential test got `EINVAL` and `ENOENT` in 2 seeds of 12. So the old name must have gone too.

If that walk needs a lock of the caller's, it is given up after 2 s, and the call fails as before.

## A guess that was too wide (N210)
At first a copy under any name was refused too, if the thread whose `rename` had failed had opened the part, and the part was open. But a job that merely reads such a file could then create no file at all.
The differential test met that with seed 40369, and a drill with seed 16363255532598253886, as `EIO` for a new draft on a healthy node. So only the name that the `rename` wanted is refused now. Two ways of W19 are open again, as they were at 0b44131a.

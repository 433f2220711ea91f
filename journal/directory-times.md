# A directory's times lag by less than a second, whatever fails

## The problem
A directory's times and size may lag by a second on other machines. The manager used to make a change first, and recall the directory's attributes
half a second later. Only the manager knew that it owed that recall. If it stopped in between, readers learned of the change from its successor's roll call,
up to 2.9 s later. The differential test met this twice in fourteen million calls. A reader that was cut off showed the old times until its lease lapsed, too.

A bound on staleness that holds through faults has to be timed by the reader, or else the change has to wait for the reader.

## Options
| Option | Verdict |
|---|---|
| Readers ask again for every directory each second. | The kernel asks for a directory's attributes in every permission check, and that looks just like `stat`. Every path would cost a round trip for each component after a second's rest. Not built. |
| Send the recall with the change, and do not wait for its answer. | It narrows the gap and does not close it: a paused manager may still have the recall in its queue. Not built. |
| Recall the attributes before every change, as for any other token. | Many nodes that save frames into one directory would recall each other on every create. Not built. |
| **Recall before the first change. While the directory stays busy, let readers time their copies.** | Built. |

`Token::Times` is granted with a directory's inode, and recalled before a change like any other token, except from the node that makes the change. After a recall it is
withheld from each node until no other node has changed the directory for 30 s. Without the token, a node uses the attributes for 750 ms from when it asked.
The manager's timer, its list of lagging directories and the `stamped` effect are gone.

## What it costs
- The first change in a quiet directory that another node has looked at waits for one recall. If that node has just died, it waits for the lease, as it would for a listing.
- A node that uses a busy directory asks for its attributes every 750 ms. It used to be recalled every 500 ms, and then asked.
- A quiet tree, and a directory that only one node uses, cost nothing more.

The tests are in `protocol/node/tests/simulated/failover.rs`.

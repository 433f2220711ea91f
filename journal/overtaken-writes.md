# Writes that another machine has overtaken

## The problem
A node that was away with unsaved writes lost all of them if another had changed the file at all (N86, N18, N44). Two machines that filled alternate rows of an image could not survive a pause.
0.2.0's mount kept such writes, and the shard still has its record of which bytes were saved beside an absent writer (`shard/overwrites.rs`).

## Options
| Option | Verdict |
|---|---|
| Ask whether the bytes are untouched, and then ask for the token | Rejected by reasoning. A steady writer commits as it is recalled, so the answer would always be out of date. |
| Take the token first, and then check | Rejected by reasoning. The token marks the file, so a refusal would blame a second run that had made it whole. |
| One new call that checks the bytes and grants the token | Not enough. The kernel hands over old dirty pages afterwards, and waiting for the last would deadlock with a write-back that waits for its save. |
| **Each commit has the check, and takes the file from the others itself** | Chosen (`fs/writer/overtaken.rs`). A refused commit leaves no mark. It needed no new call, since a manager already makes way for any change with `Handover::Take`. |

The check costs nothing unless the plain request for a token has been refused.

## Stores
[Copies of pages](limits-of-mappings.md#copies-of-pages) have since made this exact, for the pages that have one. Without, the node finds stores by comparing a page with the committed bytes. That is right for every page that no other machine has touched, so stores are checked by whole pages.
[N44](bugs/N44-live-mapper-dies-after-a-cut.md) had weighed this, and feared that other pages would be compared with the wrong version. They are, but those are just the pages that the check refuses.

## What failed
- **A store that repeats the old bytes left no record,** so the absentee's older write landed on it. The test of L23 caught that; it is N98, which the whole-file check had cured by the way.
  Such pages are now named in the commit (`Write::Restate`). That is of level 8, so below it every overtaken write is still dropped.
- **Stores past another machine's truncation were left out in silence,** and their commit gave the file a new time. The commit now demands the size.
- By reading: a restore was recorded as a hole. Once the record had joined its old ranges, only true holes would have refused a write. It is now recorded as restated.

## What is still dropped, with an error
| Case | Why |
|---|---|
| Stores to a page that has no copy, and in which another machine has changed any byte | The node would have to keep one of every page that any `O_RDWR` handle has read. |
| A file with both unsaved appends and stores | The appends land further on than the kernel's pages show them. |
| Half of an append | Its rest could not follow in the same commit. |
| Writes that find no room | Reads of the file wait for the verdict, and must not wait for room. |
| The other writes of the refused commit, and all later ones | One machine's writes appear in order. |

## Tests
`other_bytes.rs` in the client's tests; `writes/interleaved_tiles_are_dropped.py`, `writes/late_write_over_a_save.py` and `programs/live_mapper_dies_after_a_cut.py`.
`lab/check` still excuses a failed save if another node has written anywhere in the file, as a cluster at level 7 needs.

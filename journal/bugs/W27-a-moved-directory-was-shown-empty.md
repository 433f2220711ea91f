# W27: A directory that had been moved was shown empty on one machine

**Found by** a tester of the clients.

## How it showed
One machine called `rename("new", "out")` just as another ran `mv out old`. Both succeeded, rightly. From then on the first machine listed `old` as empty, its files gave `ENOENT`, and `cp -a` copied nothing and exited 0.
That lasted until its kernel forgot the directory. It needed no fault. `rmdir` did the same, if a new `out` had been made in time.

## The cause
When `rename` or `rmdir` succeeds, Linux marks as dead (`S_DEAD`) the directory that it had looked up under the name: the *victim*. It never clears the mark, and answers for a dead directory without asking.
The request has only names, and the manager acted on whatever they led to by then.

## The fix
- The node notes what each thread's last lookup found (`fuse/src/victims.rs`). If that is a directory, the change names it, and the manager refuses unless it would remove that very one.
- After a refusal the client looks at the victim (`client/src/changes/victim.rs`). If somebody else has removed it, the mark will be true, so the change is sent again with no condition.
- If it lives, it has been moved, and its name was free for an instant during the call. So `rmdir` gives `ENOENT`, as a local disk would have at that instant.
- A `rename` would have succeeded at that instant, so no error is right. It is answered with `ESTALE`, and Linux walks again, but only once. In that walk the victim is a double, whose death harms nothing, so the second request cannot miss.

To give every victim a double would need no change to the wire. But the kernel then drops the real name first, even if the call fails. That detaches whatever is mounted there, and makes `getcwd` fail inside for a moment.

## The rest of the family
| What the kernel changes | What keeps it right |
|---|---|
| The count of links of a file that `unlink` or `rename` had looked up | The node raises it first (`copies/links.rs`). It went by the name's last lookup by any thread, and now goes by the caller's own. That race was read, and not run |
| The place of the directory that `rename` had looked up as its source | A repair follows every such `rename` ([W13](W13-old-paths.md)) |
| The victim of a `rename` of a name onto itself, if the name was given to another directory between the two lookups | That removes nothing, so it is refused as above |
| Both inodes of `RENAME_EXCHANGE` | The flag is refused with `EINVAL` |
| The inode of `link`, `chmod` and the like | Those requests name the inode itself |

## The tests
`kernel/moved_victim.py cut_off` and `racing` both fail without the fix. In the second, a repeated `rename` often misses again, and no call may give `ESTALE`.
`no_change_succeeds_whose_victim_has_been_moved_away` covers the client and the manager.

## The cost
By reasoning: each lookup makes one more entry in a bounded table. A call that loses this race takes up to two more round trips. `getcwd` can fail for a moment in a directory for which a double was given, if the repeated `rename` then fails.
**Format.** Wire: `victim` in `Change::Remove` and `Change::Rename`. No byte on disk changes. The record of the disk format lists that type only because another has the same name.

## Review
A tester had several real nodes replace, move aside, move back and remove the same directories, with `rename`, `rmdir`, `mv -T` and `rm -rf`, as root and as another user. One run had twelve pauses, cuts and kills.
No call gave `ESTALE` or hung, none of 658 `rmdir` calls gave `ENOENT` for a name that was only replaced, and no live directory was taken for removed. Without the fix, nine were in 25 s.
A program that worked inside a victim which kept leaving and returning had no failure in 11,812 calls of `getcwd`, and 590 right listings. Without the fix, 393 of its 473 listings were empty. A node that cannot see its callers was not tried.

## What is left
Only a caller that is seen in `/proc` to be renaming gets a double. So on a node that cannot see it, which takes `--risk-wrong-answers`, a `rename` that misses twice gives `ESTALE` and changes nothing (reasoned).
An `ESTALE` on the way to the two directories does not use up the repetition, because Linux repeats that part separately. That was tried with a link in another file system that is stale once, and six calls of six succeeded.

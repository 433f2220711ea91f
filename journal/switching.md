# The switch to the new mount

## The problem
There must be one mount in the end, and the new one may become the default only once it passes [its gate](new-mount-gate.md). It does not yet.
But the old one is woven through the program, the checkers, the scripts and the manual, and some of the new one's failures show only in tests that name the old one.
So the switch was made ahead of time, to see what it would break.

## Where it is
Commit `b9e39ecd` is the whole switch, and `e5a1fdd5` takes it back. **`git revert e5a1fdd5` makes it again.** It does the following.
- It deletes `protocol/client`, `machine/fuse` and the option `--new-mount`, with some 40,000 lines of code and tests.
- It deletes what managers did only for the old client: holds on sizes, the search of trees, inquiries after killed writers, and stamps. Stored types keep their fields and variants.
- It merges the two lists of cases. The checker loses its excuses for short copies and refused links, and the differential test its allowance for a directory's lagging times.
- It rewrites the semantics, the changelog and the known issues. The last become a table, with each bug's trigger, harm, likelihood and remedy.

## What it showed
| What ran on it | Result |
|---|---|
| The simulator's suites, the core's and the model of the kernel | All passed, with the same seeds and limits. |
| `make test`, on the tree of af230c55, beside other work | Five failures. Two were scenarios of sizes, one was a killed program that did not end, and two were the host's (below). |
| The 345 cases that were marked `fixed`, on the tree of fadc4867 | 340 passed. |
| The planted bugs that name a test, moved to the new client | `refused-writes-stay` and `writes-need-no-token` were missed. They were rewritten, and not tried again. Those that need real mounts were not tried. |

The commit itself, which is later, has been linted and no more. `make test-package` has not run on it.

## What to do when it is made again
- Check the table of known issues against the gate's record. It was written before the last cures, and lacks what the gate has found since.
- Have somebody else judge its changes to tests. Four cases become `fixed` on the evidence of a few runs, and `new_acl` is deleted as a part of the contract.
- Record the old client's tests as gone. [write-tokens.md](write-tokens.md#the-old-clients-tests) says what became of each.

## Wrong guesses
- **That a short copy under load was a race.** The host had 200 mounts, and Linux allows a user 128 fanotify groups. The others ran with no bar, and only their logs said so.
- **That a load average of 2,000 meant a busy host.** Most of it was threads that waited for a mount. And each idle node added one, because a thread waited in `vfork` for the errands' process. It now waits on a futex.
- **That a branch could wait for the gate.** It was rebased six times in two hours, and each time had conflicts. Make the switch in one step, as soon as the gate allows.

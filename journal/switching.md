# The switch to the new mount

## The problem
There must be one mount in the end, and the new one may become the default only once it passes [its gate](new-mount-gate.md). It does not yet.
But the old one is woven through the program, the checkers, the scripts and the manual, and some of the new one's failures show only in tests that name the old one.
So the switch was made ahead of time, to see what it would break.

## Where it is
It has been made twice, by `b9e39ecd` and `8d8d78bb`. `205dfdbf` took the second back, so **`git revert 205dfdbf` makes it again.** It does the following.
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

## The second attempt
This time all work was done on the switched tree, so that the gate would judge exactly what was to be released. That cured each failure that had been traced, and release 0.2 still has the old mount.

| Option | For | Against |
|---|---|---|
| Release the new mount | It is faster at the peak, runs on studios' kernels, and cures losses that the old one has. Its last 150 rounds of stress had shown no wrong byte. | One of the last 57 rounds hung (two more seemed to, but their readers may only have been starved), and two gave `SIGBUS` inside a file. Each batch of cures had been followed by a new kind of failure, once a loss of saved bytes with no fault. |
| Cure those, and run the gate once more | Sixty rounds might have been clean. | Several failures had come once in 30 to 60 rounds, so one clean hour on code that was minutes old would have shown little. |
| **Keep the old mount** | It is what the gate prescribes, and its bugs are known. | Users keep those bugs, and go without `.snapshot`, restarts under programs and Linux before 6.6. |

After that choice, 30 rounds on a later commit were clean. But one before them had again found a moved directory in its old place, and nothing had been done about that in between.

Nearly all of the late failures have one shape. A file's size changes on one machine, while another's kernel copies into, clears or pads the page at its own old end, without asking.
Each cure ordered one more pair of those events, which is fixing case by case again. The cure that held best took the page cache out of the matter: descriptors that append now have direct I/O.
The next attempt should go further that way, before it adds another rule to `settling.rs`.

## What to do when it is made again
- Level 6 is released with the old client's requests. A node of the next release must answer them until the level rises, so the managers' part of the deletion has to wait for one release.
- Take the table of known issues from `new-mount-issues.md`, and add `larkfs restart` and the need for `/var/tmp` to the manual.

## Wrong guesses
- **That a short copy under load was a race.** The host had 200 mounts, and Linux allows a user 128 fanotify groups. The others ran with no bar, and only their logs said so.
- **That a load average of 2,000 meant a busy host.** Most of it was threads that waited for a mount. And each idle node added one, because a thread waited in `vfork` for the errands' process. It now waits on a futex.
- **That a branch could wait for the gate.** It was rebased six times in two hours, and each time had conflicts. Make the switch in one step, as soon as the gate allows.
- **That working on the switched tree would spare those conflicts.** It only moved them to the way back, where 27 files had them.

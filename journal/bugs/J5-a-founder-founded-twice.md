# J5: a founder with an empty disk founded a second cluster

Found by an independent audit of the limits, which showed that this one had a cure.

**How it showed.** The manual has the first machine set `new = true` in its file. If that machine got an empty disk while the others were off, it founded a second cluster, and showed an empty tree.

**Cause.** All that told of the first cluster was on the disk that had gone.

**Options.**
| Option | Verdict |
|---|---|
| Refuse `new` in a file, and make founding a command. | It breaks every script that follows the manual, and one that runs the command on each new image founds twice all the same. Not built. |
| A note beside the key, so that the flag `--new` is covered too. | Several nodes of one machine share a key, and beginning again is the usual thing in a trial. Not built. |
| **A note beside the configuration file,** as there is for the data disk. | Built. |

**Fix.** Once a second machine has joined, a founder with `new` and no `join` writes `larkfs.conf.founded` (`node/founder.rs`). With that note and an empty disk, it waits until a member calls at its address, and then joins. A first try that nobody joined leaves no note.

**Cost.** To begin again on purpose, an operator removes the note with the data. The node's log says so.

**What is left.** A new image of the whole machine wipes the note, and a node with no configuration file has none. Nothing on such a machine differs from a first start, so only `join` can tell.

**Test.** `operations/founder_with_an_empty_disk.py` shows it at 41b98ee4.

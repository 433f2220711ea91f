# N172: draining or adding a healthy machine gives `degraded`

Found by a trial of an operator's tasks, at `0b44131a`.

## Cause
No redundancy is lost. Several parts count a fragment as missing for a moment, mostly one of a segment that the cleaner has just replaced. The test showed one after another, as each was cured.

| What is counted | Cure | Kept |
|---|---|---|
| A slot that a join has added to a group, until its audit | A slot that is made under its owner's eyes has missed nothing (`repair/keep.rs`). | Yes |
| A stray whose slot has moved once more, so that the node asked no longer owns it | That node says that the asker's map is old. | No |
| A segment that has died during the copy, until its manager says so | Amid a copy between nodes that are up, it counts only on the manager's word. | No |
| The other fragments of such a segment, which the audit has rebuilt | A few partial segments in a listing go to their managers, who remind the owners of the live ones. | No |
| The same, by the routine check on a new fragment's neighbours | That skips a group whose slots have moved since. | No |
| A stray that has died since its copy, and is handed in again | The first round after a move only asks its shard. | No |

With all six the test still failed, in its third round of eighteen. Five special cases in the code that finds missing fragments were too high a price for that.

**Wrong guesses.** We first blamed the check on neighbours alone, and then segments that were still being written. A second listing a second later changed nothing.

## The cure
All six had one root: repair took one look at the stores for proof. A segment is whole before it is live, and dead before it loses a fragment. So a fragment is missing exactly if no holder has it between two moments at which its shard calls it live.
`repair/absence.rs` asks just that: the shard, the holders, and the shard again. The audit, the check on neighbours and the handing in of strays use it before they count anything, and a copy that fails asks the shard before it reports a loss. The test passed at the first try.

One question to the shard, as was first planned, would not do (reasoned): a save that is listed half-way and then committed is live, and so is a segment that dies just after the answer.

**What it keeps.** Nobody is asked about a group with a node down, or in an audit that counts something already, so a real repair does not wait. A shard that does not answer counts as "live". A writer's own word that a save is short still counts at once.
An audit still fetches or rebuilds a fragment that it does not count. The check on neighbours counts an uncommitted segment too, since its writer may commit it and die.

**The cost** (reasoned): nothing while no gap is seen. A true gap on healthy machines counts three round trips later than it did.

## Tests
`no_fragment_counts_as_missing_while_a_machine_joins` and `nor_while_a_healthy_one_is_drained_and_taken_back`. They watch every node's report, which is stricter than status.

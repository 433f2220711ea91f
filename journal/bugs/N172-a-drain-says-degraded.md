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

## What to try
The root is that a segment's death is told only to the present holders of its slots, and that repair takes any fragment for proof that its segment lives. Let a node ask the shard before it counts or rebuilds anything that it has only heard of from a peer.

## Tests
`no_fragment_counts_as_missing_while_a_machine_joins`, and `nor_while_a_healthy_one_is_drained_and_taken_back`, which is expected to fail. They watch every node's report, which is stricter than status.

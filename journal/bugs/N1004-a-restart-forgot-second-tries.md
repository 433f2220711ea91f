# N1004: a restart gave `ESTALE` to a move of a directory

**Who found it.** An independent record of calls, during an upgrade. 40c8c4e3 has it too.

**How it showed.** Three machines each moved a directory of their own, which all of them listed. After 1 to 33 restarts of one node, its `rename` gave `ESTALE`, and was not made.

**Cause.** A mover that is in another's way is sent back with `ESTALE`, and Linux tries once more. Only the node's memory knew of that. The next node took the second try for a first, and sent it back again.

**Fix** (`vfs/move_turns.rs`). A second try has a note until it is let through its gate, and the next node takes the whole tree's turn for it. None is let through in a lapse. A node that is stopping finishes those that it has let through, as it does the pieces of a write.

**Other cures, reasoned only.**
- A note alone would leave a second try that has its locks without a turn. It could then only fail, or go ahead and let another machine's move return before this kernel has followed it.
- To stop only once nobody has been sent back may take for ever among busy movers.

**Cost.** A stop may wait for one more `rename`. If that thread stands still, it is 3 s. A second try that has been let through when its node crashes can still give `ESTALE`, as any change that is under way can then fail. So can one that 40c8c4e3 has sent back.

**Tests.** `a_second_try_outlasts_a_restart` in `lab/kernel` kills the node at each step of a move, and fails without the fix. `record/restart_fails_a_move.py` failed at its first restart before, and was clean in 5 runs of 40 restarts. Only it covers the stop's wait.

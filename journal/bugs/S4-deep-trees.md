# S4: a deep tree cost a node its lease, and stalled all moves of directories

**Found by** the first audit of the code, in its part on security.

**How it showed.** With 6,000 sleeping processes in a chain of 8,000 directories, their node was held for 2 to 5 s at a time, and lost ten leases in 38 s.
One process that moved a directory to and fro at depth 4,000 made an unrelated `mv` on another machine take 3 to 21 s.

**Cause.**
- The survey of working directories walked up from each of them in one step, and started a repair for every name on the way. Each new lease began it again.
- A move held the cluster's one lock on the tree while it looked at each ancestor of its new parent in turn, and each look was a Raft round.
- Found on the way: the guard's list of working directories had to fit in one packet. Beyond about 8,000 it was cut short and read as empty, so nobody's `getcwd` followed a move after a lapse.
  The list of `O_PATH` descriptors had the same limit.

**Fix.** There is no new bound on depth, since a `rename` of a subtree would get round one. Instead, no step that others wait for grows with it.
- A survey visits each directory once, level by level, and gives way between steps. It confirms 64 names at a time with plain lookups, and only a wrong name becomes a repair.
  Each user has his own survey, and they take turns (`fuse/tree/confirm.rs`). A call in a directory confirms the names above it in the same way, for 250 ms at most.
- A move first climbs with nothing held and no quorum, which gives a guess. With the tree held, it has all those parents read again at once, and so holds it for one round (`manager/ancestors.rs`).
  The climb ends at the old parent. One of over 4,096 levels was always refused, and now gives `ENAMETOOLONG` in place of `EINVAL`.
- The guard's results may take several packets.

**Tests.** The three cases of S4 in `lab/bugs/cases`. The node is now held for 0.03 s at most, and the other user's slowest move takes 0.3 s, both on a busy host.
`many_working_directories.py` is new, and fails without the fix. In the client's tests, `moves_in_a_deep_tree_hold_up_no_other_move` and `a_move_to_a_depth_that_no_path_can_name_says_so` fail without it,
and `of_two_moves_that_would_make_a_loop_one_is_refused` shows that the guess is not believed. The planted bugs are `moves-climb-with-the-tree-held` and `moves-believe-their-guess`.

**Cost** (reasoned). A move between directories sends one more message for each level, and waits for one Raft round in place of one for each level.
The mover still climbs while his kernel holds its lock on renames between directories, so those of his own machine wait for that. A move at depth 4,000 now takes 0.1 s, measured, where it took 3.3 s.
Wire format: the methods `GuessAncestors` and `ReadParents`, and `Peek` always has a name.

## Review
The climb and the surveys were read, and no new attack was run. One user's working directories can still delay other users' `getcwd` after a lapse, since the guard lets all go together, for ten seconds at most ([W13](W13-old-paths.md)).

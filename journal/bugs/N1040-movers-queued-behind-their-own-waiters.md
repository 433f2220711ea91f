# N1040: after a failover, directories moved once in 6 s

Found by an independent test of [a manager's bounds](../a-managers-bounds.md), which made it. It was in no release.

**How it showed.** Thirty programs on each of three machines moved directories of their own, 50 times a second in all. After one kill of the root's manager they made one move in 6 s, for as long as they went on. Status said `ok`.

**Cause.** The failover failed all their calls, and so narrowed each node's window to its least. A wait for a turn kept its place in that window. The mover that had the root's turn then asked for the next, and queued behind those who were waiting for it.
Only the relief of standstills let it pass, after 3 s. So every answer was late, and the window never widened.

**Fix.** A wait for a turn takes no place in the window, as a wait for a lock takes none, and a call with no place does not count as late. At the manager, the three kinds of turn have gates of their own, since the same circle could close there.

**Cost.** A node sends as many of these waits as it has movers. The manager's own bound still holds.

**Not done.** All the calls that one failover fails still narrow the window, each by a quarter. It widens again with the next answers.

**Test.** `many_movers_keep_their_pace_after_a_failover` in the model made 341 moves before the failover and 1 after. It passed at first, since each machine had made its own directories: a mover is sent back only if another kernel must follow it.

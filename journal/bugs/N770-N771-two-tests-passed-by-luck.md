# N770 and N771: two simulated tests had passed by luck

Found by the project's own tests, when the history's new reports changed their timing.

## N770: a drain gives `degraded` for a moment
A new owner tried to copy a fragment of a segment that the cleaner was still writing, and failed. The segment was committed before its shard was asked, so it counted as live and missing.
[N172](N172-a-drain-says-degraded.md) says that one question cannot do, and had left this place with one. A copy that fails is now tried again after the shard has first called the segment live. That costs a second try for a segment that is really lost.

`nor_while_a_healthy_one_is_drained_and_taken_back` showed it, in its first seed. With the cure, 4 seeds of 29 still failed, all in the round in which the cleaner begins to fill the links.
There a save had left a fragment late, which is truly missing and rightly counted, and the test began to watch while that lasted. It now lets its saves settle first, and 44 seeds pass. We first blamed saves amid a move, and waiting for the move changed nothing. No test forces the race of N770.

## N771: a steady writer goes on into the stores' reserve
A save may borrow while the live data fits, which it judged by the council's sum, a second old. It now also goes by the stores' latest answers.
Over 22 runs on six disks of 48 MiB, one writer saved 101.1 to 104.9% of what `df` had offered, and now saves 99.5 to 101.7%. What it borrows would come out of the room that a deletion makes.

`a_steady_writer_does_not_go_on_through_the_reserve` allows 104%, which 3 of those 22 runs had exceeded.

Its own seed then still gave 105.6%. Writers even the disks out more strictly near the limit, and did not know that the history's reserve had moved it. So some disks filled early, and the last stripes were narrow. They now go by the room that is not withheld.

**What is left.** That run also showed a guess feeding itself. Room that has lately come free is taken for a sign of more deletions, but the cleaner's widening of borrowed stripes frees room too. That is bounded by the stores' own limit, and was not changed.

# K26: `df` showed an empty cluster after a cold start

Found by an independent test of the fix of B3. Two wrong texts of status had this id too, and are corrected.

## Cause
A seat gives no sum of the disks until all nodes have had time to report. A node that had heard none took them for empty.

## Fix
The default mount appears only once its node has heard a sum (`View::until_space_is_known`). If no serving store has opened after 5 s, it appears anyway, so that status can say so.

The wait was first put into `Node::start`, for both mounts. Three simulated tests then missed what they watch for in the first second after a cold start, so it was moved to the program.

An independent test of that fix still saw 0 MiB used of 80, for up to 0.4 s, with nodes started about 0.5 s apart. A seat that had heard from no open store gave an empty sum, which replaced another seat's real one. A node now ignores an empty sum (`council/renewal.rs`).

## Test
`lab/bugs/scripts/storage/df_after_a_cold_start.py` and `a_node_that_has_heard_how_full_the_disks_are_never_forgets_it`

## Cost
A mount appears about a second later after a cold start. A single restart hears the sum with its first lease.

## The trial mount
It serves before its node has started. So there a program's first `statfs` waits for the sum, with the same limit. The script runs on that mount in `make test-new-mount`, and showed 0 MiB on every node before.

Two gaps were left. The wait ran out after 5 s and showed an empty cluster; such a call now gives `EIO` after 10 s. And the first sum could have only the stores that had opened by then, which made the script a race.
A new seat now gives no sum until every node that is up has opened its store. After 3 s the rest count for nothing, as if they were down. `the_first_sum_of_the_disks_after_a_cold_start_has_all_of_them` tests that.

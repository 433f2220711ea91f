# K4: a real machine joins a trial of the backups

Found by the third review of [L18](L18-the-council-is-gone.md).

## How it shows
Backups are started on other machines with the real key, and founded anew with `--gone` for a machine that has none. If that machine starts while its peers are off, it joins the copy and gives up its metadata.
The test is `a_machine_that_a_copy_has_given_up_waits_for_its_own_cluster`.

## Why it was open
It [now waits](../two-histories.md#a-disk-that-missed-a-founding-k4) in both cases, if it has later changes.
It sees just what it would see after a real restore on new machines, when its disk turns up late. There it must join by itself, to bring its files back. Only the operator's intent differs.
The points that cured [K2](K2-a-later-disk-gave-up-its-saves.md) are the same in both cases. Clocks could show that the old council worked after the copy was founded, but not if the studio was off during the trial. Neither was built.

## What it takes
The test gives the real machine a `--join` that names a machine of the copy. With a real machine's address it waits, although the copy keeps calling it (`so_it_does_if_it_is_told_to_join_through_a_real_machine`).
That option is also the operator's only way to bring a late disk to a cluster that was restored at new addresses. To refuse it would leave such a disk's files unreadable for good, which is the worse loss.

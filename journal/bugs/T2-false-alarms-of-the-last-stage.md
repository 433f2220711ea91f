# T2: The simulator's last stage raised false alarms

**Found by** the first audit of the code, in its sweep of the simulator's seeds.

## How it showed
With `--stragglers 8000`, five seeds of about a thousand ended with "the files that survived a loss could not be read". Others lost their council, in a stage that was meant to keep it.

## The cause
Both were faults of the check, and not of the file system.
- `fsck` gives up on a manager after some seconds, and calls a file `unavailable` if an answer about it does not come. The stage took an error for a failure, and every file that was not called `lost` for a survivor.
- The stage empties the disks of a minority of the seats. If an earlier fault had damaged a third seat's disk, and nothing had read it yet, that made a majority.

## The fix
Where a scenario holds messages up for longer than `fsck` waits, the stage asks again until every file has a verdict, within the same limit of time. In all other scenarios the first answer counts, as before.
And the stage now waits for the scrub after a fault that damages disks, as the stage that takes two nodes down always did (`lab/sim/src/run.rs`).

## The tests
`fsck_is_run_again_only_where_messages_may_be_held_up_for_longer_than_it_waits` shows both sides of the first rule. `the_last_stage_reads_only_the_files_that_survived` has the five seeds,
but other fixes had changed their histories, and they passed before this one. The wait for the scrub has no directed test.

## The cost
Some runs last two scrub periods longer.

## Review
Both changes were judged sound ([checking.md](../checking.md#changes-to-tests-since-d214d2e)). Of 60 new seeds with `--stragglers 8000`, none raised a false alarm, and one found a real fault.
In seed 916000 the comparison of names after a cold start never ended, since each answer that was over 4 s late made it begin again. It now asks for that page again, for as long as the shard has its majority
and no new doubt has been raised. Test: `names_are_compared_although_some_answers_are_late`.

## Two later false alarms
Sweeps of new seeds found both. No data was lost in either, and only the simulator has changed.

**Three zones.** With `--zones 3`, the last audit of seeds 957007, 957058 and 957089 never ended. The stage took three of nine nodes down for good, and 12 of the 18 stripe groups had three members among them.
Parity covers two, and the loss of a zone is promised to be harmless only among six or more. So reads rightly waited. The seeds' own faults had all healed by then.
Among fewer than six zones, one that has over two members of a group, or half of a shard's replicas or of the council, now returns after a minute, and the audit must then end with the right bytes. It does in all three seeds, on the code on which they had failed.
Test: `reads_that_wait_for_one_of_three_zones_get_the_right_bytes_when_it_returns`. The other two seeds no longer reach that stage.

**A retirement that came back.** With `--disaster --retire`, seed 959013 ended `degraded`. One of five machines was drained and wiped amid the faults. Then all were restored from backups that had been taken during the drain.
Status rightly advised to stop that machine or to cancel the drain ([B14](B14-ok-with-one-of-five-drained.md)). The simulator's operator does cancel his own drain on that advice, but he forgot one that was over before the faults were. He now remembers it.
Test: `a_retirement_that_backups_bring_back_can_be_cancelled`.

# L18: Once most of the council's disks were gone, so was every file

**Found by** the simulator. The first audit of the code traced it, and reproduced it on real nodes.

## How it showed
Two machines of four, or three seats of twelve, got new images. Nearly all fragments and most shards were whole, but no node got a lease again, and `accept-loss` refused.
A cluster that was put back from backups of different ages ended the same way. In the simulator, a flipped bit lay unseen in a third seat while two others were emptied.

## The cause
Only shards could go on with a minority, and only a working council could order that. Only the seats had the map on their disks. And the scrub of metadata first slept for hours,
so a node that restarted more often never ran it.

## The fix
`accept-loss` now founds the council anew (`council/src/refounding`). The node that is asked finds all the others, stops their replicas, and takes the latest map and the longest
log of each shard, also from what was set aside. Every node sets its metadata aside and restarts, and each shard begins again with one voter. The first scrub comes within ten minutes.

| Option | |
|---|---|
| The surviving seats drop the others, as a shard's survivors do | It needs a survivor that is current. After a restore there is none, and the replicas do not agree on who the voters are. Rejected |
| The same, and a second way for backups | Two mechanisms for the rarest event. Rejected |
| **A new era, with a restart of every node** | No lease, token, lock or term outlives it, so there is little to reason about. Chosen |

- It refuses while any node that answers has a lease or hears most of the seats. The exception is a shard that backups have left with no copy that a working council can use.
- It refuses until every member with duties has answered, is up with an empty disk, or is named with `--gone`.
- Versions, and so the epochs of leases and the addresses of segments, leap by a random multiple of 2^32. The same backups may be restored twice, and a fixed leap would repeat. Node numbers leap likewise.
- Shards of different ages may leave a name without its inode. No user could remove such a name, so `accept-loss --yes` names it and removes it.

## What went wrong
- I first counted a chair's answer as a council that can be heard. An idle chair does not notice that its majority is gone, so the command refused for ever.
- A node that had missed its charter was vouched for by seats that had no map yet, was shut out, and restarted without end. A greeting now names its era.
- A random search showed that copies can form a council by themselves, and then wait for ever for a voter that has set its metadata aside. That now counts as a reason to found anew.

## Names and inodes of different ages
A file that was moved between two shards, after the copy of one and before that of the other, had both names or neither. With both, removing one destroyed the file. Nothing ever compared shards.

The map now says when names are in doubt: after a founding, after a write-off, and when a chair is elected that has had no lease since it started. The last covers snapshots, which no start can tell from a power cut.
The root's manager then compares all names with all inodes (`operator/src/names`), and no orphan is deleted until it has finished. [The guide](../../docs/recovery-details.md#names-after-a-restore) has what it does in each case.

| Option | |
|---|---|
| Changes of names wait until all is compared | One shard that is down would stop all the others, after every power cut. Rejected |
| Only `accept-loss` compares | A user can remove one of two names first, and snapshots start with no operator. Rejected |
| **Compare while users work** | Every change of a name raises its inode's `names_version`, so a count is exact if that is the same before and after. Chosen |

A directory, and a file outside its directory's shard, remembers its last name, so that most go back where they were and not to `lost+found`.
An inode whose names change during every one of several readings is taken to be sound. That takes a program that keeps moving the very file that a restore has harmed.

## A shard with no copy
It was never founded again, because a disk might yet turn up. Now a founding replaces it by an empty *placeholder*, and `accept-loss` founds anew for that even if the council works.
Only a census of all disks can show that there is no copy, and only a restart of all nodes lets a group of that name begin again.

That must not make the loss final. So a placeholder is given no inodes, not even if it has the root directory, and no fragment of its shard is ever swept. A node that comes back with a copy of the real shard
keeps it, and status asks for `accept-loss`, which puts it back. The placeholder had only names, and their inodes remember those.

## Both sides of a dead switch
Two sides that had given each other up never called each other again. If one had kept the council and only written the other off, it was of an earlier era, and would have lost its saves however large it was.

Every founding and write-off is now a *parting* in the lineage, with the number of nodes that it kept. Each chair calls every 5 s at the addresses that were given up (`council/src/contacts/rivals.rs`).
Where neither side knows the other's last parting, the one that kept fewer stops, as soon as it hears a node of the other that has a lease. So one stray machine stops nobody.
Its disks are not set aside by themselves, since that would have its saves swept. They wait as those of a fork do, and the other side's status names them until an operator takes them in.
`accept-loss --yes --gone` now writes the nodes off even if no file needs them, or there would be no parting to count.

**A rival that was named could be left out.** On a busy host, `operations/restores_and_gone_machines.py 4` once ran the command as soon as status named the smaller side. It founded nothing, and ended with `unavailable`.
The chair names a rival at its first answer to a challenge, but a node says what it holds only once it has opened its disk. The command asked once, found no rival, and went on as for an ordinary loss.
That run kept no logs of the nodes, so this cause is inferred: a slow disk gives the same result in the simulator. Now the command asks again every second while status names a rival, for up to a minute (`Node::refound`).
That also covers a rival that has yet to stop, and a call that fails. Test: `a_rival_that_is_named_while_it_opens_its_disk_is_taken_in`.
The cost (reasoned): just after a rival has been switched off, the command waits the 16 s for which it is remembered. No format changes.

## Machines that are still starting
On a busy host, `operations/lost_shards.py` once failed: `accept-loss --yes` said that all eight machines with new images did not answer. The script starts them, makes a dry run, and confirms.
The dry run succeeds whoever is awaited, and the confirmed run asked each machine only once. So both could be over before the machines listened, as they can for an operator who follows the guide.
That run kept no logs, so the cause is inferred. The script fails in the same words if those nodes start 8 s late, and did not fail in three runs on busy cores alone.

Now a confirmed run takes its census again every second, for up to 45 s, while any node is awaited. Nothing is frozen meanwhile, and it ends at once if the council comes back.
Test: `the_command_waits_for_machines_that_are_still_starting`. The cost (reasoned): the refusal for a machine that really is off comes 45 s later. A dry run still names it at once. No format changes.

**A machine that joined during the command.** On a very busy host, `operations/lost_shards.py` failed once more. The nodes' logs show why: a machine with a new image was admitted between the two censuses, by a council that was then frozen before it could give up the old disk.
The machine no longer answered as empty, so its old node was awaited, in every further attempt, until the frozen nodes restarted. A node that has joined since at the same address and under the same name now counts as an empty disk does.
Test: `a_machine_that_has_just_joined_with_a_new_image_is_not_awaited`.

## Several commands at once
A run that had frozen some nodes and then failed left them frozen for two minutes. And a frozen seat still answered its own renewals, so the next run heard a council and did nothing.
Now a frozen node restarts after 8 s without word from the run, and never counts as hearing a council. A run that is interrupted tries again by itself, up to five times.

## Files that the cleaner moved during the backups
A shard from after a move points to a new stripe, which the disks from before it lack. Those still had the old segment, but nothing pointed to it, so the sweep deleted it.

- A segment that the cleaner has filled now records where each part came from. If it is found to be lost, its files are copied from there, wherever that can still be read.
- Every start of the whole cluster has all segments verified, as a founding does. So a loss is reported also where backups or snapshots start by themselves.
- Nothing from before that start is swept from a shard until it has been verified, nor while it has an unreadable file whose loss has not been accepted. After that, only the origins of its lost segments stay.

In the simulator, ten rounds of running machines copied 3 s apart lost 22 of 1,200 small files without the records, and 5 with them. With half of twelve machines from before a packing, it was 63 of 120, and then 5.

## Files that were whole in no backup
Say that ten disks are copied one by one, and that a stripe of 8+2 is rewritten after the fifth. Five copies have a fragment of the old stripe, and the other five one of the new. Neither can be decoded.
The same befell fragments that were handed from machines that were copied later to ones that were copied earlier. A node cannot see that it is being copied, so the old place must always be kept for a time.

| Option | |
|---|---|
| The manager keeps moved segments on its dead list | They count as used, so every rule about room must learn of them, and one full disk must find the managers that could free it. Rejected |
| **Each store leaves the fragment in its file, and counts it as free** | Only the store knows of it, and it can give the room back with its next batch. Chosen |

- Such a *remnant* (`store/src/remnants.rs`) is out of the index, so nothing relies on it. A store that opens a copy of the file finds an ordinary fragment, which the rules above keep until the shard has been verified.
- It goes after an hour, or when remnants take over 12% of the disk's room, or when the disk is 80% full with them. Saves that might need its room wait for one batch, and are never refused for it.
- A shard notes from which segments the cleaner has moved bytes, and only those leave remnants. The sweep leaves them to the manager. Deleted files give their room back as before.
- Scraps are packed again and again, so the record of origins now also has the earlier places of bytes that were moved within the hour, up to 16.
- A shard may be copied between a move and the deletion. So after a start of the whole cluster, moved segments from before it stay until the shard has been verified, unless room is short. The origins of what it has lost stay in any case.

In the simulator, 32 rounds of 15 s to 4 min on 5, 8 and 12 running machines, with saves going on, lost 12 of 1,920 older files without remnants, and none with them.
Tests: `no_file_is_lost_that_moves_while_running_machines_are_copied_in_turn`, which has lost its mark; `files_that_moved_during_the_backups_come_back_from_their_remnants`;
`a_file_that_is_moved_several_times_during_the_backups_comes_back` and the two after it; and three tests of remnants in `store/tests/disk.rs`.

The cost (reasoned):
- A data directory takes up to 12% of `capacity` more for an hour after moves, though never more than `capacity`. Saves meanwhile fill holes, which is slower than writing over freed space.
- After a restart, remnants count as used until the sweep has been through, as fragments do that were deleted while a node was away. After a power cut that also takes the verification.
- Formats: the call `DeleteMoved`, the shard key `M`, and several entries for one offset under the key `m`.

## Long rounds, restarts, and machines that run on
Remnants still failed in four ways. The first two were known. The simulator's [disasters](../disasters.md) found the third, and the guide's procedure on twelve real nodes the fourth.

- **A restart ended them.** The store found them as ordinary fragments, and the sweep erased those. A node that was away during a move kept none either. Now the sweep leaves remnants of all that it finds dead,
  since nobody remembers why a segment died. That also removed the rule by which it left moved segments to the manager. Test: `and_so_they_do_if_nodes_restart_before_they_are_copied`.
- **An hour ended them,** and the record of earlier places too, by the wall clocks of two managers. A round of 600 machines takes far longer. Both limits are gone, so only the need for room ends a remnant.
  Their share of a disk is then usually full, so it matters which goes first, also after a restart. Each has its rank in its cell. A store that holds nothing else still lets them go after an hour, so that a drained machine gets its disk back.
  Tests: `remnants_stay_beside_other_fragments_however_long_a_round_of_backups_takes`, `the_oldest_remnants_go_first_also_after_a_restart` and `the_earlier_places_of_moved_bytes_are_remembered_however_far_apart_the_moves_are`.
- **Only a restart made them readable.** If some machines were restored and the council kept its majority, the others ran on, and a file was lost although they had its old stripe. Now a manager that salvages a lost segment
  has the stores take back their remnants of it and of its origins. The sweep then deals with those as with any arrival. Test: `and_so_they_do_from_machines_that_have_run_on`.
- **`accept-loss` named files that were being copied back,** and said to delete them: all 120 on twelve real nodes, of which 56 could be read a second later. A shard counted as verified once its losses were recorded.
  Now it first salvages them, and the command waits for that as it did for the verification. Test: `nor_is_it_named_as_lost_before_it_has_been_copied_back`.

The cost (reasoned):
- A data directory takes up to 12% of `capacity` more for good, and no longer for an hour. After each restart that much counts as used until it has been swept, and repair may meanwhile copy some of it in vain.
- Orphans, and files that were deleted while a node was away, now take room among the remnants. Leaving a remnant writes its cell, with one sync for each round of deletions.
- Each piece keeps up to 16 earlier places, at about 25 bytes each, however old they are.
- After a large loss the verification, and so `accept-loss`, also takes the time to copy what is readable in the lost segments.
- Formats: `rank` in a store's entry, and `Depth::Remnants`.

## Files that were named although they could still come back
`accept-loss --yes` could still call a file `lost` that was whole a little later, and an operator deletes such files. It took the end of its own wait for the end of the copying.
- While status was `unavailable` or worse, it gave up on the shards after a minute, and its report did not say so. A second run did not wait at all, if the first had accepted everything.
- A shard counts as verified even if a copy has failed, has found no room, or needs a machine that is off. It must, or a full cluster would never sweep again.
  In the simulator, twelve machines were restored and two were left off. No shard was pending, files were named as lost, and all of them could be read once those two had started.

Now a manager notes each lost segment of which nothing more can be copied back: every node that is up has answered, none that is away may hold a part of it or of an unreadable origin, and all that was readable has moved.
The note lasts for its term. Each round of acceptance counts the segments that lack it. The command waits for those too, and calls a file `lost` only if nothing was pending both before and after its walk.
Otherwise it lists the files as `unavailable`, and says to delete none. To wait without limit would have hidden the list for as long as a machine is off.

Tests: `nor_while_machines_are_off_that_it_may_be_copied_back_from` and `but_files_that_no_machine_has_are_named_at_once` in the simulator, and `a_file_is_called_lost_and_fit_to_delete_only_once_nothing_more_can_come_back`,
which judges the report and runs no cluster.

The cost (reasoned): one doubtful segment keeps every file from being called `lost`. While a machine of its stripe group is off and not named with `--gone`, the command takes a minute longer and ends with that doubt,
even if the machine could not help. A manager keeps the id of each lost segment in memory. Formats: `Acceptance.segments_unsalvaged`, and `files_may_come_back` in the command's JSON.
`fsck` and a dry run still call a file `lost` that is being copied back. The dry run says to delete none, and the guide says so of both.

## What is left
For a later backup that turns up after a restore of all machines, see [L34](L34-a-later-backup-stopped-a-restored-cluster.md).

Remnants have [since been deleted](../no-copies-in-turn.md), with the promise that the next paragraph is about.

**More moves than the remnants have room for** (forced). A stripe that is rewritten in the middle of a round is in the later copies only if its old place is kept, and a disk cannot know that a round is under way.
So to cover every round it would have to keep all that ever moved. To wait or to refuse instead means never to free room that a live byte has shared, and never to hand a fragment over: a cluster that is half dead bytes would refuse saves,
and no machine could be retired. Some bound is therefore forced, though its size is a choice: 12% of a disk, 80% of fill, 32,768 fragments, 16 earlier places, and an hour on a drained disk. `and_so_they_do_if_the_round_outlasts_those` is expected to fail.
A segment of many small pieces has room for fewer than 16 earlier places of each, and for only two if it has 2,048.

**Snapshots of most seats, or of two replicas** (forced). `machines_that_were_all_rolled_back_by_snapshots_give_no_old_answer` starts three machines of five twice from the same images, with the other two off.
The first time there has only been a power cut, and the cluster promises to answer with two machines down. The second time the other two have a later save. What runs has the same disks and hears the same silence,
and a later clock fits a long power cut. So any rule that answers the first time gives an old answer the second time. Only waiting for every machine cures it, and then one dead disk keeps the cluster down after every power cut.
Refusing is the same as waiting here: it would break the promise that the cluster comes back by itself with two machines down, in the far commoner of two cases that look alike. And if all five are rolled back, even that wait ends with the old answer.

## The tests
`protocol/node/tests/simulated/refounding.rs`, on 3, 4, 5 and 12 nodes: new images, backups of any ages, the same backups twice, all five seats gone, a council that was only
cut off, and a power cut at any moment of the founding. Its random test has passed 120 seeds, and runs 16. `a_node_scrubs_its_metadata_within_minutes_of_its_start`.
`restoring.rs` moves files at random during the backups, removes one of two names at once, and loses a shard and gets it back. `rivals.rs` has the dead switch, and four commands at once.
Planted bugs: `orphans-go-while-names-are-doubted`, `placeholders-sweep`, `rivals-go-on`, `spoilt-foundings-are-left`, `origins-are-forgotten` and `restored-bytes-are-swept`.
On real nodes: `known/council_gone.py`, `operations/lost_shards.py`, and `operations/backups_and_new_images.py` on 3, 4 and 12.

## The cost (reasoned)
- The founding restarts every node, so open files fail and unsaved writes are lost, as in a crash. Each node needs room for a second copy of the shards that it brings.
- For the first seconds a shard has one voter. Afterwards an epoch takes about eight bytes in place of two, in every record that names a segment.
- Formats: `era` in the identity, `Greeting` and `Admitted`; `AskHoldings`, `AskLatestMap`, `Charter` and `RemoveName`; the file `charter`; `council` in the command's JSON.
- After every cold start, all names and inodes are read twice, and the names again for any suspect, with one commit for each 512 records. The root's manager needs about 100 bytes of memory for each directory,
  for each file outside its directory's shard, and for each name in the 16 shards that it is reading, while that lasts. A new manager of the root begins again. Deleted files keep their room until it ends, and so for as long as any shard is down after a power cut.
- One more record for each directory, and for each file outside its directory's shard. One more byte in each inode.
- After every cold start, status says `degraded` until all segments have been verified. The cleaner's records take about 25 bytes for each piece that it has moved, and for each earlier place of that piece, for as long as the new segment lives.
- The fragments of a shard that was lost are never freed, unless it comes back.
- Each chair sends a small message every 5 s to each address that was given up and is not in use, up to 1,024. A node that starts asks eight of them.
- Formats: `names_version` in an inode; the shard keys `N` and `m`; `name` in `Step::Move` and `Newborn`; `started_at`, `names_doubted_at`, `parted_from`, `Lineage.partings` and `Shard.placeholder` in the map, and the council's keys `n`, `p` and `S`;
  `Kinship::Rival`, `Greeting.has_lease`, `Held.placeholders`, `Charter.sources`, `Report.has_missing_shard` and `Acceptance.are_names_pending`; the petitions `ConfirmShards` and `NamesAgree`;
  `StayFrozen`, `Challenge` (with `seats`) and the operator's methods 20 to 25, in place of `RemoveName`; `mended` in the command's JSON.

## Review
Tried in the simulator: two commands at once, one on each side of a dead switch, and stopped machines copied in turn while 120 small files were due to be packed. All three broke something.
Refounding on full disks and under busy mounts was only read.

- **Two commands at once made two clusters.** Each handed out its own charter, and a node took whichever came last. Now each run is an `Attempt`: a node answers none that is earlier than the last
  that froze it, and takes one charter, from that one. Test: `two_operators_at_once_found_one_council`. Formats: `AskHoldings` and `Charter`.
- **A round of backups lost files that had not changed:** 9 of 120 on five nodes. The cleaner now rests for ten minutes after any node with duties is stopped, so the guide's round sees no rewrite.
  Test: `files_from_before_a_round_of_backups_are_not_moved_during_it`. Formats: `was_stopped` in `Dossier` and `Admitted`.
  - A first version also rested after a crash, and however full the disks were. Saves were then refused at 85%, so it rests only after a stop, and up to 80%: `overwrites_go_on_while_nodes_are_stopped_in_turn`.
  - The cost (reasoned): where machines are stopped all day, small files stay as three copies, and partly dead segments stay, until there is a pause or the disks are 80% full.
  - Copies of running nodes, and rounds with longer pauses, are not covered. A cure for those must write a new stripe long before it is used, and keep the old one long afterwards. It has not been tried.
- **A command on each side of a dead switch left two clusters.** That has [since been cured](#both-sides-of-a-dead-switch).

## Second review
- **Four commands at once on seven simulated nodes,** in 24 seeds, always ended in one council, and the cluster recovered. But in five seeds the commands left nodes down, and running it again found nothing to do.
  That lasted for about two minutes, which is how long a node stays frozen, and a later run then succeeded. That has [since been cured](#several-commands-at-once).
- On real nodes, 120 files and directories that were made between three restarts of all had 120 inode numbers. A full cluster restarted, and could be read and emptied.
- Removed files gave their room back in 3 s while the cleaner rested.

## Third review
- **Trying the backups out could stop the real cluster.** Six backups of seven were restored on other machines, in a network of their own, and founded anew with `--gone` for the seventh. When the networks were joined,
  the copy's chair called at that address. Being of a later era, it won, and the real machine then showed the copy's files in place of later saves. By reading, the other machines are then told to restart, and are refused as clones.
  Now a later era or a rival counts for nothing if some node answers in both, at different addresses (`council/src/contacts/twins.rs`). Nobody gave such a node up.
  Test: `a_cluster_that_works_takes_no_notice_of_a_copy_that_was_founded_from_its_backups`, also with a restart and a power cut of the real one, and after it has given up machines of its own.
  - The cost (reasoned): if old machines turn up after a restore on new ones, and have most seats, they run as a cluster of their own, with a warning. Nothing tells that from a trial. Format: `Challenge.seats`.
  - A machine that the copy has given up, and that starts while all its peers are off, still joins the copy. That is what `--gone` means, so the guide says to give a trial another key.
- **No false mend was found.** In 80 seeds of four power cuts each, 10 or 14 users raced `create`, `mkdir`, `link`, `unlink`, `rmdir` and `rename` on 30 names, with deleted files open. The power failed in the middle of their changes,
  and a manager, mostly the root's, died during the comparison. `cold_starts.rs` runs six of those seeds.
- **A full cluster** of 3, 7 and 12 that starts with one or two nodes down frees what is deleted, and takes saves again. With a whole shard down it frees nothing, as the guide says.
- **Scale:** 184,000 names and a directory 4,000 deep, on three real nodes of a debug build and a busy host, were `ok` 3.7 s after mounting. No call took over 78 ms meanwhile, and no node over 80 MB.
  Millions were not tried. The claim about memory left out the shards that are being read, and has been corrected.
- **Three sides** become one: `of_three_sides_the_largest_goes_on`. Two were tried on real nodes, in `operations/restores_and_gone_machines.py`.
- The test of running machines that are copied in turn no longer showed its loss in its one seed. It now tries ten, of which five lose a file.
- Only read: the placeholder's numbers, rivals whose addresses all change (they find each other only through `--join`), and the argument about snapshots, which holds.

A fourth review only read `twins.rs`, and found no fault. A copy is known only while one of its seats, or the node that asks, answers on both sides. If all of those are down on the real side, the copy still wins, so a trial needs another key.

## Review of the wait for a rival
- **One rival of two was still left out,** if it opened its disk later than the other. The first was reason enough to found anew, and the map had given both up, so neither was awaited.
  Now a confirmed run also waits, for the same 45 s, for any node that answers but cannot say yet what it holds. That covers a lost node with the only copy of a shard too.
  Test: `and_so_is_one_that_opens_its_disk_later_than_the_rest_of_its_side`. The cost (reasoned): a node that is up and cannot read its disk delays the command by 45 s.
- Only read: a rival that is not running is left out, keeps its disk, and is named again when it starts. If a rival is still named after the minute, the command goes on as for an ordinary loss,
  and reports `unavailable` with that concern, so it claims no success.

## Review of the remnants
Two faults were found in the simulator. Both came from judging all of a shard's old segments by whether it had any record of a loss.
- **Accepting a loss could destroy files that the backups had whole.** `accept-loss --yes` accepts each loss as soon as it is found, and the manager then deleted the moved segments on its dead list.
  If the disks were slow, that came before the files had been copied back from those. Test: `even_if_its_loss_is_accepted_before_it_has_been_copied_back`.
- **An accepted loss made remnants permanent.** Its record lasts for as long as the harmed file is kept, and nothing from before the last start was swept meanwhile. So each power cut took the room
  of the last hour's remnants for good: 13 MB each time, beside 5 MB of new files. Test: `remnants_are_swept_though_their_shard_has_a_file_whose_loss_was_accepted`.

Now the dead list and the sweep both keep just those segments that a lost one may be copied back from (`cleaner/src/origins.rs`), however full the disks are. Until a loss is accepted, the sweep still keeps everything old.
The cost (reasoned): in a shard with records of losses, the manager reads those for each question about dead segments, and once a second while it keeps any on its dead list. No format changes.

Also tried:
- Clusters of 3 to 12 nodes with many remnants were given 97% of what `df` offered. No data directory outgrew its capacity, and without a restart no save was refused.
  When the same was saved two seconds after a power cut, three clusters of four refused its last part, against one without remnants. The remnants count as used then, also in `df`, until they have been swept.
  That takes saving a fifth of the cluster's room before the sweep is through. A shard with a loss that has not been accepted keeps them until the sweep after that, which comes within about six hours.
- A drained node that restarted was empty again in 4 s. Draining a node twice and taking it back, and then a power cut, left the same bytes in use, and every file outlived two more nodes.
- The planted bugs `origins-are-forgotten`, `restored-bytes-are-swept` and `remnants-go-at-once` are each caught by the test that they name.
- Only read: a remnant has the same bytes as any other copy of its fragment, and its own cell and range, so neither can harm the other. The wait for machines that are starting was read too, and no fault was found.
- With the cure above, 30 rounds of copies of 5, 8 and 12 running machines were restored onto slow disks, and each loss was accepted as soon as it showed. Seven rounds had such losses, and no file stayed lost.

The cure of those two faults was read by another reviewer, who found no order of verifying, accepting, reaping and sweeping that deletes an origin of a recorded loss.
A third then ran 12 seeds in which the loss was accepted as soon as it showed, on slow links, and the power failed three times within seconds. Every file came back. That was with the later changes to remnants.

## Review of the remnants that stay
Two ways were left in which `accept-loss` named files that were coming back, and said to delete them.
- **The sweep undid `take_back`.** It kept the origins of a lost segment only if they were from before the cluster's last start. So on machines that had run on, it made remnants of them again within about 8 s.
  A copy that had to wait for longer, for a slow link or for `background-rate`, found nothing to read, and each further try waited as long. At 1 MiB a second, the files came back only 75 to 175 s later, long after they had been named.
  Now the sweep keeps the origins of a recorded loss however young they are. Test: `even_if_the_rate_of_upkeep_is_limited`. The cost (reasoned): those that the sweep has met count as used until its next full round, within about six hours.
- **The command waited only a minute** for a shard, and copying back took 37 to 75 s in those small runs. Now it waits for up to ten minutes while every shard works, and then names nothing, and says why.
  That fault was found by reading. `files_are_not_named_while_a_shard_that_works_may_still_copy_them_back` judges the rule, and runs no cluster.

Five real nodes, each on an ext4 volume of 200 MB, were killed and started with their full share of remnants, with a `capacity` below the volume's size and above it. They mounted in about a second, and status was `ok` after three.
`df` showed 95 MiB free in place of 140 for about 11 s, and was right after 14. Filled after that, they took 152 MiB, and 148 with no restart. Filled at once, they refused saves after 104, and took more 20 s later. No volume ran full, and no byte was wrong.
Such saves [now wait](B3-enospc-beside-free-room.md#remnants-after-a-restart).

The documents did not say that a deleted file's bytes can now stay for good, and do now. `the_earlier_places_of_moved_bytes_are_remembered_however_far_apart_the_moves_are` fails with the limit of an hour put back.
Only read: a remnant keeps its cell and range until its erasure is durable, and a second copy of its fragment replaces it at the next opening, so it cannot be served for other bytes. A drain goes by the index, which has no remnants.

## Tests of narrower forms
Two tests in `old_disks.rs` are expected to fail. In `so_does_a_snapshot_of_the_last_half_second_however_long_they_are_away`, a saved name is gone after the other two replicas that had it were away for a minute.
In `nor_does_it_give_an_old_answer_if_it_still_has_the_option_new`, a lone founder says that a saved file is absent.
No test was tried for a machine that is rolled back with its memory, since the simulator can copy only disks.

## Review of the note that nothing more can be copied back
- **The note outlived the loss.** Three machines were given up and came back. Later the same segment was unreadable again, with one of its machines only off, and the same manager called that final. So `accept-loss` would have said to delete the file.
  Now the note goes when the segment is found readable. Test: `a_file_that_was_lost_and_came_back_is_not_called_lost_again_while_a_machine_that_has_it_is_off`.
- A loss was final at once after new images on 8, 14 and 20 nodes, after `--gone`, and after rot, also with a power cut. 360 new seeds with `--disaster` passed with an operator who waited for that, which the simulator's own does not.
- Machines that had been given up were started again, with the only origins of a lost file. In the six seeds that had such a file, no round was final until it had been copied back.
- If unsalvaged segments are left out of `is_final`, both tests that demand the wait fail. `but_files_that_no_machine_has_are_named_at_once` guards the other side, and passes either way.
- On real nodes, `council_gone.py`, `lost_shards.py`, `drained_replicas.py`, both cases with twelve machines, and `operations/loss.rs` each passed once.
- The two cures of the review before were read, and no fault was found.

A tester then tried the fix of that note on 14 real nodes, and found no fault. Three were given up with `--gone`, files were named as lost, and the three came back. Then all three were switched off in one run,
and in another one was off and two had empty disks. `accept-loss --yes` called four files unavailable and none lost, and all 42 read right once the machines were back.
Rot was not tried, and nor was a build without the fix, so these runs may not have met the old note.

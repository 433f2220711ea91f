# L34: One later backup stopped a restored cluster, and the advice then gave up all saves since

**Found by** a tester of the operator's tools, with no fault and only the guide's procedures.

## How it showed
All machines were backed up on Monday and on Tuesday, and then all were restored to Monday. Users worked on. Later one machine was restored from its latest backup, Tuesday's.
Within seconds every other node stopped, and none mounted again. The guide and the log both advised `accept-loss`, which went on from the one backup.
On three nodes, all 80 files that had been saved since the restore were gone. On twelve, 23 were, and the tree was a mix of both histories. In the simulator, a drained machine that had been off during the restore stopped the cluster too.

## The cause
A restore forks the map's history, and [any disk of the other branch stops the side that was rolled back](L17-metadata-erased-on-one-word.md).
That rule is for old snapshots that start by accident, where the later disk has the only copy of what was saved since. It never asked whether the later disk has the only copy of anything.

## The fix
A node that starts from a disk that shows that it is a copy, or from a drained one, says in its hellos that it may yield. A node of the restored side *overrules* it if it has a lease,
and every member with duties has taken a lease since the fork (`council/src/contacts/forks.rs`). Old snapshots that start by accident lack the machines with later disks, so they still stop, also for a disk that a `chown` has made look like a copy.
An original disk with duties stops the others as before.

The node that is overruled keeps its metadata and its fragments, and waits until it is restarted (`council/src/boot/left_behind.rs`). Its log names both ways out: to follow the restored cluster, and to go back to its own history.
It answers no hello meanwhile, so a member that restarts does not stop for it, and `accept-loss` does not go on from it.

Where a cluster still stops, the log and the guide now name the way that keeps the saves first, and the log no longer advises `accept-loss`.

| Option | |
|---|---|
| Every copy gives way | Among backups of different ages, the oldest would win by starting first. Rejected |
| The node that is overruled catches up | This landed first, and lost data: see the review. Removed |
| Only a drained disk catches up | Nothing proves that it holds nothing: it keeps moved fragments for a while, and its map may be out of date. Rejected |
| Nodes that have not started overrule too | One machine that has missed a second restore would then have all the restored ones give up their metadata. Rejected |

## The tests
`protocol/node/tests/simulated/later_backups.rs`. Four tests were written to fail without the fix: a later backup on 3, 4, 7 and 12 nodes, one whose network comes up late, and two drained machines.
Two more show that an original disk, and a copy beside a part of the cluster, still stop it.
`later_directories_that_are_moved_back_in_turn_keep_their_files` and `operations/moved_back_in_turn.py` are the review's case. The script fails with the first fix, and passes on three nodes, plain and hasty, and on five, hasty.
The first tester's script was run again on 3 and 4 real nodes, with one more step: the machine that waited was given Monday's backup, or an empty directory. Nobody stopped, and every file was right.

## What is left
Each has a test that is expected to fail. In the first two, the one machine must be switched off first.
- **The later disk is up while the whole cluster starts.** Nobody has a lease then, so the others wait for an operator, as before.
- **The council was founded anew between the two backups.** The later backup is then of a later era, which no fork marks. A member that restarts while it is up sets its own metadata aside, and does not mount.
  On three simulated nodes, it then took `accept-loss --yes --gone` with that machine off, and no file was lost. By the code, with that machine up the command would go on from its backup.
  No cure was tried: eras are also how machines that were given up are shut out, and that was too much to change late.
- **The map did not change between two backups of running nodes.** A fork shows only at a version that both maps have reached, so the later backup passes for current unless the others have seen a higher stamp.
  Its replicas then hold committed entries that the restored groups never had. On three real nodes, the root's shard had no manager once the other two had been restarted in turn: in 8 runs of 8, and in 2 of 4 before the fix.
  It has also seen higher stamps from the others than they now have, so a sound node that restarts can set its own metadata aside. That kept the whole cluster from starting in 2 runs of 4.
  Emptying that machine ended neither, but `accept-loss --yes` then did, with every file right. On five nodes, nothing hung in two runs. No wrong answer was seen, but none is ruled out: a replica with the higher term could be elected.
  It was found too late to try a cure. The test is `operations/later_backup_of_one_map.py`.

## The cost (reasoned)
- A start from a copy or a drained disk takes one more survey, which is up to 2 s if a machine that it asks is off.
- A machine with a later disk does not catch up by itself. It is down until an operator acts.
- An operator who puts the later directories back one at a time must restart the nodes that wait. Before the fix they went on by themselves.
- A drained machine alone no longer stops old snapshots of all the machines with duties.
- Formats: `Hello.may_yield`, `Greeting.may_yield` and `Greeting.overrules`.

## Review
A second tester **broke the fix as it first landed**, on real nodes. A directory that has been moved to another file system and back shows as a copy, although it is the only one.
All machines were restored to Monday for a moment, and their own directories were then moved back one machine at a time. Each gave way, and had its fragments swept. Status said `ok`, and every file that had been saved since Monday was gone:
24 of 24 on three nodes, twice, and 40 of 40 on five. Before the fix, the same steps lost nothing. Nor did they with the fix if the directories were only renamed, or were all put back in one stop.

The case that the fix is for held. On three and five nodes under load, machines got the later backup in twelve rounds, and in six of those were killed within 0.6 s of their start. No other node stopped, and every file was right with one or two others down.
A drained machine that had missed the restore caught up, and was then retired.

**The mend** was to remove the catching up, with the renaming of metadata to `abandoned.*` that it needed. The first fix took a copy for the only copy of nothing, and a disk cannot know that. Now every disk that is overruled waits.

The simulated test of that case then showed a second way to lose a later disk's metadata, which by the code is older than the first fix. If the restored cluster had run for long enough, its nodes had seen higher stamps from the old copy
than the later disk had. They stopped and were restarted, and the later disk took their word that it was old, and set its metadata aside. A higher stamp now counts only if its node also answers a hello, and was not rolled back (`boot/vouching.rs`).
Otherwise that node counts as down. It costs an old disk one more hello.

The first fix also wrote the note `origin` before a clone of a running node had been refused, which failed a test in `bad_input.rs`. The question whether a disk is a copy now writes nothing.

A third tester tried the mended fix. By reading, a higher stamp that does not count leaves its node as if down, so it lets no disk start that could not have started with that node off.
In 14 rounds on three and five real nodes under load, a node got an old backup, mostly without `origin`, and in most rounds others were paused or killed as it started. It was found old each time, and every file was right.
A store whose second half had been zeroed was read through in each of 13 ways of restoring ([L35](L35-a-torn-backup-was-believed.md)), and every file was right after two more machines were wiped.
In the simulator, 200 new seeds with old disks passed, and so did 296 of 300 with `--disaster`. The other four end `degraded` for a drained machine, as the fix for B14 means them to, which the simulator's operator does not act on.
With `--retire` as well, 96 of 100 passed. Three end in the same way, and seed 772075 is still making room to rebuild in when its time is up, which was not looked into.
That tester found the last case under "What is left", which is older than the fix: such a backup was taken for current in 7 runs of 15 with the fix, and in 8 of 15 without it.

# Lost data: who notices, who remembers, and who may give up

## The problem
Three of 30 machines were given a new image at once. Files gave `EIO`, and status said `ok` and `safe`. Worse, eight machines booted once
without their data disks and then with them, and a quarter of the files gave `EIO` although no disk had been harmed. With three rotten
fragments a read hung for ever, and `fsck` said "all safe". There were four causes.
- A machine that came up empty made the council drop its old node, with no check of what depended on that node.
- Repair treated "too little is left to rebuild this" as "it must have been deleted", and nothing remembered it.
- The new, empty nodes were given slots and replicas at once. When the real disks returned, those nodes vanished together.
- A store that was asked whether it had a fragment looked only at its index.

## Who can know that a segment is lost
| Option | Why not, or why |
|---|---|
| The heir of a slot remembers what it could not rebuild. | It cannot tell a loss from a deletion. And a small file has three copies: if all three go, no store lists it, so no heir ever tries. |
| The council leaves the slots unfilled until an operator acts. | That needs no new record, but it says `lost` for groups that held nothing, cannot see rot, and cannot name a file. |
| The shard's manager verifies its live segments, and records the failures (chosen). | Only the shard knows what should exist, and its records are replicated already. |

A manager verifies a segment when repair, a reader or `fsck` gives up on it. That misses a segment that has vanished entirely, so the council
also marks a group as *suspected*, and every manager then goes through its segments in that group. We considered doing so after every restart. At 600
nodes that is some 360,000 calls and a commit in every shard for each reboot (worked out). So it takes a reason: two slots missing when a
disk is given up or a slot is filled, a disk that turns out to be old, or a store that opens with fewer batches than it last reported.
A routine pass, about once in a scrub period, covers what none of those sees: for instance a rollback of three idle disks during a power cut of all seats.

The count of losses rides on lease renewals, like all reports. That alone would say "no loss" for the moments in which a shard has no
manager. So the council writes the worst finding into the map at once, and improves it only when every shard has reported for a second.

Rot is judged block by block. Three fragments that are damaged in different blocks are mended, and are no loss.

## Stand-ins
A wiped disk and an unmounted one look the same, so both give `lost` and `EIO`, and both heal if the disk returns. Two stand-ins may take duties
at once, since parity covers their vanishing, and a cluster of three needs them. Any more wait for the real disks or for an operator
([stand-ins.md](stand-ins.md)).

## Accepting a loss
Files are neither deleted nor filled with zeroes: a read must never return wrong bytes, and the rest of a damaged file may be worth having. The cleaner
packs many small files into one segment, so the manager first copies out the pieces that are still readable. Then the files that point to a
lost segment are the ones that fail: on 16 real nodes with four wiped under load, the command named 57 files, and 57 of 405 gave `EIO`.

In a small cluster, three wiped machines nearly always take some shard's majority too (8 of 64 shards in that run, the root among them). The survivors
then drop the written-off voters outside the Raft log, as TiKV's unsafe recovery does. The written-off nodes get a new incarnation first, so they can never vote again.
Survivors may be behind, so they skip terms and inode numbers, call the roll of every live lease, and verify all their segments. The command took 4 s.
A shard with no survivor is not recovered: that needs a new shard under the old number, and a way to remove names that lead nowhere.

## What we got wrong
- **Survivors may disagree about who the voters are.** Two machines that had been replaced were started again in search of data, as status advises. Their old
  replicas still named the three wiped disks as voters, so they too dropped those and elected a manager, with 5 entries where their successors had 40. The later term
  decided which manager clients believed. A replica now asks those that the map names first. Refusing all that the map does not name was the simpler rule, but a shard
  that loses its majority while it is moving may have no other survivors.
- **An idle leader is not a majority.** The council replaced the replicas of a shard "that still had a manager", whose leader had not noticed that three of
  five were gone. The map then showed a majority that Raft lacked, and the verdict went from `lost` back to `degraded`. Managers now count only shards whose voters are up.
- **Stamps do not see a rollback of the fragments.** They advance only with Raft's log. Three idle nodes were put back from backups, a small file was gone, and status said `ok`.
  Hence the stores' batch numbers in the reports.
- **The owners of a rotten stripe kept each other busy.** Each attempt read the others' damage, which made those try again. Damage is now reported once.
- **A record that outlives its file can outlive the loss.** The simulator deleted a file while its disks were away, and the verdict stayed `lost` after they were back.
- **Waiting for every member.** At first a loss was certain only if no member at all had gone down in the last hour, since any might hold a stray copy. In a large studio
  some machine always has. So each group now lists the nodes that lost a slot before it was copied from them, and only those and its holders are waited for.
- **The hold on stand-ins had two gaps,** which the simulator met in one run of 350. It lasted `lost-after`, which may be seconds, and did not count "not yet verified" as doubt.
  And it ended when the first machine changed back. Three stand-ins then took data, and vanished with it.

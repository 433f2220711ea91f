# A disk that comes back old

**Problem.** A disk that was wound back passes every checksum, and has forgotten votes and acknowledgements. The rule is that it
catches up before it votes or answers. But after a power cut every disk is in doubt, and the cluster must start by itself with two nodes missing.

## Three lines of defence
| | Catches | Then |
|---|---|---|
| **Stamps** (`boot/vouching.rs`). A majority of the council must answer; the Raft peers are asked once. | Any disk that is older than its last renewal, 400 ms | It sets its Raft state aside ([L17](bugs/L17-metadata-erased-on-one-word.md)), and returns as a new member |
| **Probation** (`group/probation.rs`, `sounding.rs`). After *every* start each replica sits out, sounds the other voters, and takes the latest that they know as its floor. | Any disk, if one replica that has the forgotten entry answers | It votes for nobody below the floor, and catches up as any follower does |
| **Signs of a copy** (`runtime/origin.rs`): the log files' birth and change times | Files put back by `cp`, `tar` or `rsync`, in place too | It waits for a witness without limit |

A replica is taken on trust only if its group has a bare majority with it, has had no leader for 12 s, the others have all been silent for as long, and nothing shows it to be a copy.
The mount does not wait for that; calls to that shard do.

**Does probation work by itself?** With the stamps' verdict ignored, 600 seeds with 1,534 old disks (`--faults olddisk,twodown,partition,blackout`)
broke no promise, and replicas caught up on forgotten entries 3,933 times. Without probation, three of the tests in `old_disks.rs` lose a saved file.

## How it got here
| Option | Gap | Cost | |
|---|---|---|---|
| A majority of the council vouches; peers are asked once | Missed 1 seed in 10,000 | | first version |
| The council witnesses each stamp before it is acknowledged | None | A round trip in every commit, and the council on the data path | rejected |
| The node waits for all its peers' stamps, for at most 12 s | One silent leader is enough. So is a leader that lost the stamp with its power | A node that restarts while any peer is down mounts 12 s late | d4aea34 |
| Only groups with a silent peer wait for its stamp | The same | The stamp at the start must outlive a second crash | rejected |
| A copy always erases itself | | A studio that moves all its data directories loses everything | rejected |
| Four of five must have an entry before it commits | None while at most one is down | Every save waits for a slower disk | rejected |
| **Probation, and signs of a copy** | Below | One call to each voter of each group, at each start | chosen |

The mistake in the 12 s version was to ask the wrong question. A stamp is known only to the leader that got the acknowledgement.
But the *entry* is on every replica that committed it, so any one of them will do as a witness. And logs need no record of their own
to survive a second crash: the next start simply asks again.

Probation is the recovery protocol of Viewstamped Replication, with a way out for the case that it excludes: everybody recovering at once.
A leader's word counts alone once it has committed an entry *since* it was asked. That entry is on a majority without the asker, so it
also spoils any election that is still counting one of the asker's forgotten votes.

## What stays impossible
Take a disk rolled back *below the file system* (a snapshot of the volume or the machine, or a drive that lies about its syncs) to within its
last renewal; an entry that only it and two others had; and both others away for over 12 s. No node that is up holds any trace of the entry.
The state is the same, bit for bit, as after a power cut with two nodes missing, which must start. So the entry is lost.

"Away" includes a voter whose disk cannot sync for that long. And all of this allows for one such disk in a group: two that were
rolled back together vouch for each other, unless they show that they are copies.

## Two timers that stood in for knowledge
We first left two narrower cases open. Each now has a test (`replica/tests/groups/probation.rs`) in which the old code loses a confirmed entry or forks the log.

**A replica went on after 3 s with one voter silent.** But the silent one may still be counting what the disk has forgotten. A paused leader needs no
slow network for that: it wakes, sends its entry to a witness again, and commits.

| Option | |
|---|---|
| Every message names every restart that its sender knows of | New state in each letter and on each disk. Rejected |
| Votes and acknowledgements expire, as leases do | Every answer must echo a time, and slow disks could then elect nobody. Rejected |
| Wait for the silent voter too | A power cut with one node missing would take 12 s, and the gap would only be later. Rejected |
| **A fence**: the witnesses move on to a new term | Chosen. Raft already refuses the past |

The fence is one above the highest term among witnesses that cover every majority. Why that is enough:
1. A leader was elected by a majority, which has a witness in it. So its term is below the fence, and no witness acknowledges it again. Whatever
   it can still commit is on a witness already, and so under the floor.
2. A candidate's trial was granted by a majority. A voter now grants one only from the term just before it, durably. So the candidate's term is at most the
   fence, and the replica votes only above that. Without this rule a candidate that failed eight times was eight terms ahead of every witness.

**A floor lapsed after 24 s with no leader,** because the longest log might be that of a replica that can never be elected. So a witness behind a bad
link stopped counting. We asked instead *which* replicas can never be elected. There are two kinds:
- A learner whose promotion is in its log, but not known to be committed. It may have been counted as a voter, so now it may stand. A power cut
  during a move met this in 20 of 3,200 runs, so simply deleting the lapse would have stopped those groups for good.
- One that knows that it has been removed. It has not been counted since, so it offers only what it knows to be committed.

Any other is only out of reach or slow, and is waited for. Writing out the argument showed two more gaps, which have tests too. The 12 s of trust
ran even while a witness answered, so one lost answer could lower a floor. And a disk that had forgotten a change of members counted its
witnesses among the old ones. Now the voters are those of the longest log.

| Five replicas lose power. Median ms to a leader, 100 runs of a throwaway test on the replicas' simulated computers | All return | One missing | Two missing |
|---|---|---|---|
| Before (`d4b1c6ac`) | 40 | 3,591 | 12,747 |
| With the fence | 38 | 1,657 | 12,733 |

`chaos.rs` also winds one disk back at random, amid cuts, pauses and moves, with no stamps to help. 1,200 seeds were clean, and with probation
trusting at once 33 of 320 lose an entry. The old code passes its first 20 seeds too: it took the directed tests to show the gaps.

## The one disk that needs nobody
A founder that has the only seat is its own majority. So a snapshot of it, taken before the others joined, starts as a council of its own.
It listened for 800 ms, in case members came to renew their leases. That was another timer, and it failed in two ways (`old_disks.rs`).
After 30 s away the founder has no seat, so nobody comes. And after a power cut it may be the first up. It then told each node that asked the way,
as nearly all do by `--join`, that it was no member. **They erased their metadata, one after another.** No seed draws a copy that old; we found it by reading.

Now each hello, renewal and enrolment names the latest council that its sender knows. A lone founder that hears of a later one stops before it answers,
and its next start catches up. The chair also calls a founder that is away, and [the other early members](bugs/L40-early-snapshots-ran-old-shards.md). With `--join` it does not start before
a member has answered. With `--new` it cannot be told from a cluster that is still forming: until a member reaches it, its mount is empty, and it would admit a new machine.

That was not enough. Copies taken at random moments of the forming (1 of 400, and then 1 of 1,000) showed two more ways out of being alone.
A founder that knew of two members gave them seats, and so had a "later" council of its own. Now it does not start until one of them has answered.
And one that asked the way itself believed the answer, and went on presiding. Now that stops it too. The simulator now draws such copies too.

## Other timers that we looked at
We read the council, the managers, the cleaner and repair for waits that safety rests on. Beside those above there are the leases, which assume only
that clocks run at about the same rate, and the three limits that [semantics.md](../docs/semantics.md#not-promised) names: 12 s, ten minutes and an hour.

`sim --nodes 3 --stragglers 3000` found one that cost progress (4 seeds of 600). The chair stopped planning 2 s after the third node joined, or 30 s in a cluster
that has formed. A node that opened its store later had no duties until the map next changed. Now the chair plans for as long as anybody is joining.
One more seed there (7510215 at `bf6898e6`) had no room to mend a damaged fragment on disks of 8 MiB. It looks like the case that [room.md](room.md) calls no proof, and is left.

## Two leases with one epoch
Seed 2089500 at `344a5a13` stayed "settling" for good. We suspected probation, which had only kept the council from committing for a few seconds.
In that time a node enrolled, died, and came back with an old disk. A lease's epoch is the next version of the map, so its second lease got the epoch of its first.
The chair knows a repeated request by the epoch having moved on. So it took each repeat for a new request, and began three incarnations.
The node ran as `i3`, while every shard waited for `i4`. Now an enrolment waits until the lease that it replaces has left the draft
(`a_repeated_enrolment_begins_one_incarnation_though_the_last_lease_is_still_in_the_draft`).

## What went wrong
- My first cure for the falling-silent witness started the 12 s again at every lost answer. With `sim --stragglers 4000`, 5 of 146 seeds then
  never started after a power cut. Now a voter counts as there for 12 s after its last answer.
- I first made a replica wait for a voter that had been erased since. It can never answer; an existing test of three replicas showed it.
- Moving the wait from the node's start into its replicas let a seat answer renewals while it could not grant them ([failover.md](failover.md)).
- Any file whose change time was not that of a write counted as a copy. A backup program that resets access times would then have marked the idle
  one of the two logs on every machine. Now only the latest change counts.
- With the stamps ignored, 3 seeds of another 1,500 stayed "settling". In the one that I traced, an idle shard's leader had been wound back to before it
  had the shard, and its followers wait for a client to complain. The stamps catch such a disk, so I left it.

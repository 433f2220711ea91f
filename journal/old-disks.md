# A disk that comes back old

**Problem.** A disk that was wound back passes every checksum, and has forgotten votes and acknowledgements. The rule is that it
catches up before it votes or answers. But after a power cut every disk is in doubt, and the cluster must start by itself with two nodes missing.

## Three lines of defence
| | Catches | Then |
|---|---|---|
| **Stamps** (`boot/vouching.rs`). A majority of the council must answer; the Raft peers are asked once. | Any disk that is older than its last renewal, 400 ms | It erases its Raft state, and returns as a new member |
| **Probation** (`group/probation.rs`). After *every* start each replica sits out, sounds the other voters, and takes the latest that they know as its floor. | Any disk, if one replica that has the forgotten entry answers | It votes for nobody below the floor, and catches up as any follower does |
| **Signs of a copy** (`runtime/origin.rs`): the log files' birth and change times | Files put back by `cp`, `tar` or `rsync`, in place too | It waits for a witness without limit |

A replica is taken on trust only if its group has a bare majority with it, has had no leader for 12 s, and nothing shows it to be a copy.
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

Two narrower cases could be closed, and are not:
- With one voter silent and no leader, a replica goes on after 3 s. The silent one may be paused, holding a vote or an acknowledgement that the disk has
  forgotten, while its request to a third voter is held up in the network for longer still. Closing that needs every message to name every restart that its sender knows of.
- A floor lapses after 24 s with no leader, unless the disk is a copy. The longest log may belong to a replica that can never be elected, and
  the group must not wait for it for ever. So a witness that answers, but for that long cannot win an election, stops counting.

## What went wrong
- I first made a replica wait for a voter that had been erased since. It can never answer; an existing test of three replicas showed it.
- Moving the wait from the node's start into its replicas let a seat answer renewals while it could not grant them ([failover.md](failover.md)).
- Any file whose change time was not that of a write counted as a copy. A backup program that resets access times would then have marked the idle
  one of the two logs on every machine. Now only the latest change counts.
- With the stamps ignored, 3 seeds of another 1,500 stayed "settling". In the one that I traced, an idle shard's leader had been wound back to before it
  had the shard, and its followers wait for a client to complain. The stamps catch such a disk, so I left it.

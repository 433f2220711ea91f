# Elections without heartbeats

**Problem.** 1,000 nodes have 4,000 groups of five. At ten heartbeats a second that is 320,000 messages a second to learn what the leases
already say. Yet a dead manager's duties must move within seconds, and one bad link must not depose a healthy one.

**Choice.** raft-rs is never ticked, which also takes its one random number out of play. A leader beats only while a follower owes it an answer.
A follower gives up on its leader when the map says that it is down, or when a doubt is borne out by asking the leader itself. A doubt is a
client's complaint, a peer's pre-vote, or entries left uncommitted for 700 ms. Voters stand 50 ms apart in the map's order.

The library's own protection against disruption (`check_quorum`) refuses votes until enough ticks have passed, and so never in a group that does
not tick. Ticking only after a complaint would add a whole election timeout. Instead a voter holds a pre-vote until its own check has failed.
Done one after the other, the candidate's check and the voters' would take two silences; so a follower whose check is 30 ms overdue tells the
others to start theirs. (Reasoned; only this side was built.) For the same reason a client complains at its first missed probe.

An election's letters go by datagram, and it costs two syncs ([failover-under-load.md](failover-under-load.md)).

Held by tests, in simulated time with 1 ms disks:

| Event | New leader within |
|---|---|
| the map says that the leader is down | 30 ms |
| one complaint, to any follower, about a silent leader | 300 ms |
| a clean stop, including the next commit | 30 ms |
| a leader that can send but not hear, from its next proposal | 2 s |
| 100 complaints about a healthy leader; one follower cut from it | no election |

An idle group sends nothing and sets no timer for ten simulated minutes.

## Moving replicas
raft-rs changes members when an entry is *applied*, and commit indexes are not synced for their own sake. So after `{A, B}` commits B's
removal, A can restart believing that it still needs B. If B had deleted its copy by then, the group would be stuck for ever. A leader
therefore commits one more entry, which carries the commit index to a majority's disks, before it dismisses anyone. A dismissed replica keeps
its ballot, and refuses any snapshot that is not newer than its dismissal.

## What went wrong
I assumed that a leader is never removed, since it hands over first. But a new leader can inherit its own removal from the old one's log. It
stepped down, its followers went on trusting it, and nothing woke them. Three seeds of the first few hundred showed it; followers now notice.
After that fix, 4,000 seeds (7 nodes, 3 groups, 80 faults or moves each, pipelined writes) lost and forked nothing, and all settled and fell silent.

A leader that abdicated chose whichever follower answered first, which then had to pass the group on. It now gives a better one two beats,
and a stand-in yields to nobody but the preferred leader.

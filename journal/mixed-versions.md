# Two levels in one cluster

## The problem
[pinned-formats.md](pinned-formats.md) lets a node speak its own level and the one before, and the council raise the level once all know the new one. Unit tests held each rule, but no two builds of different levels had ever met.

## The test
`lab/formats/mixed-versions` builds the last commit as a release, and again with a patch that adds a level, a field in every renewal of a lease, and a field in a record of the council.
Under the checker and Blender, four of five nodes get the new program one at a time, then the old, then the new. The fifth follows, the level must rise, and the old program must then refuse a data directory.

## What it found
- **No upgrade could be undone.** A node stamped its directory with its own format as it started, and the release before refuses that. We saw this while reading, before the first run.
  The stamp now stays at the older level until the node's map shows the newer. A record of the new level can arrive a moment before the stamp does. The old program would then be refused by the council in any case.
- **Two levels could not talk at all.** Each end put its own levels into the handshake's prologue, so the first upgraded node was told that it held "a different cluster key". The prologue is now a constant.
  The levels in the clear are no longer bound to the key, but every sealed datagram carries them too, and no lease can be had without those.
  This had to be mended before the release, since the older of two builds cannot be changed.

The second run went through every step, and Blender saved and read back 308 frames and scenes without a fault. The checker found 61 violations in 170,673 calls. Those that it printed were writes and appends that a clean stop had cut in two,
as the drill `clean-stop` showed on that commit's forebear with no upgrade.

Once that had been cured, a third run, of 41dcbdfc, held every promise in 132,308 calls, with 128 of Blender's frames. All three runs used the new mount.

## Under running programs
Nodes now change their program by [`larkfs restart`](restarts.md), so the checker excuses them nothing, and Blender goes on through its own machine's turn.
On b1c75774, 13 such restarts between two levels gave no error and no wrong answer, and Blender saved and read back 288 frames and scenes. Going back after the level had risen was refused.

That run failed all the same, in its last drill, which kills every node. Two programs with a mapping of one file kept failing each other's new descriptors, which gave five errors on a healthy node. With the cure for that, 5b888861, a second run held every promise in 189,870 calls, with 238 frames and scenes. Both used the new mount; the old one has no `larkfs restart`.

## With the default mount
The drill ran once at f896cd70, beside `make test`, with a stop and a start for each upgrade. **It failed.** The upgrade, the way back and the rise of the level all worked, Blender read back its 207 frames and scenes,
and none of 199,558 calls gave a wrong answer. But six gave `ENOTCONN` more than the allowed 2 s after their node was back.

**The checker was wrong (K48).** All six were the `open` of the worker that takes only locks. It opens relative to a descriptor of its directory, which an unmount breaks for good, and it can rest for seconds.
A failure now records when that descriptor was last used. The next late one that we looked at came 2.2 s after its node's return, and the descriptor had last been used 6.1 s before the stop.
Such a first use is now excused, and only in the drill `upgrade-by-stops`. We kept the 2 s, and did not make the worker open its directory anew, since that would have stopped it testing old descriptors.

## From the real release
Both builds used to come from one commit and a patch. The script now also builds release 0.2.0 (200c5ebe, level 6), and upgrades that to the last commit.

The first run of `upgrade-by-stops`, from 0.2.0 to e30fcf6b and without Blender, had no late `ENOTCONN` in 246,616 calls. It failed by one size of 8 EiB, which 0.2.0's own node gave at its very first stop.
That is W54, so the drill can fail by the release's bug whatever the new program does.

## From 0b44131a, which was not meant as a release
People ran that commit, so its level, 7, was released as it stood. But it was built as an unreleased level, with fingerprints, and it takes every peer of a higher level to mean the *released* level 7, whose fingerprint is zero. So it would have refused
every later build, and every disk that one had touched. The older program cannot be changed, so the newer must look like it.

| Option | Verdict |
|---|---|
| Stop all nodes for this upgrade | It gives up the promise of the manual, and `larkfs restart` with it. |
| Show level 7 to everybody until the cluster's level rises | Two builds that mean different things by level 8 would then talk, and raise the level together. |
| **Show each dialler its own level** | Chosen. Only the answer of a handshake has a fingerprint, and the opening has told the dialler's levels by then. |

A datagram is no answer, so it says level 7 to all [until the level rises](recorded-traffic.md). The data directory has 0b44131a's format until then. The keeper's memory has no fingerprint, which that program accepts.
That last costs a check: after a crash, one unreleased build can now take over the mount of another whose notes differ. `larkfs restart` still refuses that.
The two fingerprints are constants, since one covers source that the record of a level does not have. The recorded disks have the real one.

Level 6 is no longer spoken, which removed every test of level 7 from the protocols. Its disks still open.

| Five real nodes of 0b44131a: four forward, back and forward, then the fifth | Calls | Blender's frames | Violations |
|---|---|---|---|
| From its default mount, by stops | 197,464 | 201 | none |
| From its trial mount, by `larkfs restart` | 190,647 | 209 | none |

`both-mounts-write` is gone, since the case of N42 does the same. `late_writes.py` became a case of N18 beside the release. Its second form tested the deleted client at level 6.

The keeper's memory first had 0b44131a's fingerprint. The drill to a made-up level 9 then failed with 111 errors: that build no longer knew the fingerprint, so it agreed to a restart and then could not take the mount.

The checker needs no knowledge of the former default mount for this. The drill notes that a stop ends that mount's descriptors, and otherwise it is held to today's rules.

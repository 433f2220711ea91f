# Storing many Raft groups on one disk

**Problem.** A node holds about twenty groups (over sixty in a tiny cluster). Every save waits for one of their syncs, their state need not fit
in memory, a restart must take seconds, and 1,000 idle nodes must fit one host. A disk may tear a write, flip a bit or be an old copy.

## A checkpoint holds everything
The usual shared log keeps entries where they were written, so one idle group pins an old file until somebody rewrites it. Here a checkpoint
(one redb transaction) holds each group's ballot, members, table *and* the entries that a member still lacks. All of the log before it is then
dead, and the log is just two files written in turn. Leaders tell followers how far everybody has got, so a healthy group checkpoints almost no
entries. A restart reads one checkpoint and a few megabytes. (Reasoned; raft-engine was ruled out by its threads and 128 MiB files, and not run.)

Applied writes wait in memory for the checkpoint, so no commit touches redb. That also lets a leader apply an entry that a majority has synced
before its *own* disk has, which raft-rs's `RawNode` forbids; we drive its `Raft` directly. In the simulator, with the leader's and one
follower's disks at 200 ms, a commit still takes under 10 ms. The council was once an exception, at the cost of a second
sync; `scale.md` says why it no longer is.

## Torn or damaged?
A checksum for each record cannot tell a torn last record from a synced one that has since rotted, and cutting off the second kind forgets an
acknowledged entry. So each 512-byte sector carries its own checksum and its frame's number (4% overhead). A tear leaves only whole sectors;
a bad sector is damage. Tests try every tear of the last frame and a flip in every byte. This trusts disks to write a sector whole.

redb checks its checksums only when it repairs, so a flipped key would make a name vanish in silence. A layer below it keeps a checksum for
each page (0.1% more space, one more `pread` for each miss), and a scrub rereads the pages every few hours, since nobody reads a follower.

A damaged replica is never patched: the node erases all its Raft state and returns as a new incarnation. Patching from peers would save
traffic, but needs a protocol of its own. Because erasing is so drastic, only a failed checksum or a missing piece counts as damage. Bytes that
pass their checksums and do not decode stop the node instead: that is more likely a bad release, which every node would meet at once.

## Snapshots
A snapshot fills a new table that nothing refers to, a checkpoint saves it, and one log record switches to it. The library's own snapshot
path is not used: the replica is rebuilt from the new state, so a new member and a lagging one take the same road.

## What went wrong
- The database's header and its checksum were first written as two pieces of one call. The simulated disk failed between them, and a sound
  store was called damaged (one seed in the first few hundred).
- Fuzzing behind the checksums found an overflow on a frame number.
- I guessed that 1 MB of state, rewritten in 1 MB entries while the group moves, would stay under 20 MB of disk, and that eight rounds would show
  its level; I wrote both into a test. It climbs to 28 MiB in 24 rounds and is still there after 240: two log files of 4 MB, and copy-on-write
  generations of state and entries in flight. The test now demands only that it does not creep. A quiet node with 64 groups takes under 2 MB.

## Known limits
- Stamps seen of others are saved with the next frame or checkpoint, so a power cut can lose them. [old-disks.md](old-disks.md) says what is left then.
- A read that misses the kernel's cache held up the node's logic for one disk access, until [cold-metadata.md](cold-metadata.md).

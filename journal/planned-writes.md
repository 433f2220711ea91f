# Managers replicate planned writes, and take no locks

## The problem
Before a change, a manager must recall the tokens that it makes false. Which those are depends on the state: a rename
falsifies the inode that it replaces, whichever that is by the time the rename is applied. And 150 artists saving into one
directory all change that directory's times.

## Options (reasoned; only the last was built)
1. **Replicate commands, and evaluate them on every replica.** The usual state machine. But the tokens must be known *before* the
   command is proposed, so the leader has to evaluate it too, and to make sure that the result cannot differ later. Every
   follower also repeats the reads, and two versions of the program must agree on every evaluation during an upgrade.
2. **Lock what a change touches, plan it, replicate the writes, unlock.** Changes to one directory then take a Raft round trip
   each, one after another. With 20 ms queues on loaded links, 150 saves would queue for seconds.
3. **Plan on the tip of the log.** The leader plans against applied state plus its own proposals in flight, and replicates plain
   key-value writes. That is safe because an entry commits only if all before it do.

## Chosen: 3
`Manager::commit` plans, sees who holds what the plan falsifies, and either proposes at once, with no `await` in between, or
recalls and plans again. Nothing is locked, changes to one directory share Raft batches, and followers only write. The
same replicated store serves the council.

Two consequences were not obvious at first:
- **A refusal is a write too.** "File exists" may rest on a proposal that never commits, so it needs a barrier. And a delayed copy of
  the refused request could *succeed* later, after its client was told no. Committing a receipt for refusals settles both.
- **Tokens need serials.** A client gives up, inside its request, the tokens that its own change touches, which saves a round trip
  on every save. Our first rule was "do not cache an answer that overlapped a change". That fails when a delayed copy of the request
  surrenders a token that the client has since been granted again. With a serial on each grant, the late surrender does nothing.

**A wrong guess, found by the simulator (1 seed in 2,500).** We first answered reads from applied state whatever was in flight, reasoning
that a change which has not been answered is concurrent with any read. That keeps the promise about `fsync`, but lets time run backwards:
a manager proposes and loses its incoming link, its successor commits the entry and shows it to B, B tells A through another file, and A
is still shown the old value by the old manager. Now a read waits for the proposals that concern it, which is one Raft round at most, and
never for a recall (`manager/src/doubt.rs`).

## Across shards
The design has every shard prepare, in shard order. Here the coordinator does not prepare: its own steps, the receipt and the
decision are one entry. It also answers without waiting for the others to hear, because what is prepared cannot be read until it
is resolved. So `mkdir` costs two Raft rounds, not four. Shard order no longer prevents deadlock, so a change that waits 50 ms for
another's intent aborts and starts over.

A prepare that is retried can arrive twice, even after its transaction has finished, and be followed by a late copy of "commit".
So each prepare gets its own ticket, and the decision names tickets, not just the transaction.

## Open files cost nothing
Telling the manager of each open and close would make a cached tree walk send messages. Instead the manager asks, once a second and
for a batch of orphans, the nodes that could have them open. For files born in its own term it remembers who was told of them, so
replacing a scene asks its writer and not 400 render nodes, and a dead node pins only what it could have seen. On crowded disks that was too much: see [room.md](room.md#files-kept-for-a-node-that-is-away).

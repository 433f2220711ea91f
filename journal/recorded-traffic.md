# Recorded traffic, restored machines and core dumps

## The problem
Four holes were found by reading (K32, N174). None was seen in use.

1. Datagrams were sealed with a key that anybody with the cluster key can make, so a key that leaked later opened all that had been recorded. They carry names, in recalls, and whole entries during elections.
2. The two bytes of levels in a handshake were outside Noise.
3. Nonces were counters. A virtual machine that is restored with its memory counts from the same number again, and under AES-GCM one repeated nonce lets an observer forge. The review named only datagrams, but an open connection does the same.
4. A panic aborts, and the dump had the key.

The cures had to leave [the upgrade from level 7](mixed-versions.md) working, with its way back.

## When the new formats begin
| Option | Verdict |
|---|---|
| For each pair of nodes, inside level 7's format | It can be done: an offer has room behind it for a share, which 0b44131a ignores. But a peer can go back at any moment, so every datagram would have to stay one that 0b44131a answers, with a counter for its nonce. |
| A node moves on when it gets a datagram of level 8 | One stray node with the same key would cut the old nodes of a mixed cluster off. |
| **A node moves on when its own map or disk says so** | Chosen. It is the rule for every other format, and level 7's file can be deleted whole in the next release. |

A node that joins knows no level yet, so both formats are always taken. Until it has a map, it sends datagrams of level 7, and its handshake is safe only because the other end refuses that level.
A node of level 8 seals each answer to such a datagram with a new salt.

Connections need no such switch, because the dialler's levels come first. Two new programs use the new records even in a mixed cluster.

## Datagrams
The receiver's offer of a ticket now has an X25519 share, and the sender answers with its own. A payload is sealed with the agreed key, and then, with its header, under the cluster key.
The outer seal is what lets a restarted receiver tell a member from a stranger, and answer only the first.

| Where the sender's share goes | Verdict |
|---|---|
| In every datagram | It needs no state, and was our first design. But 460 bytes must fit in a packet of 576 for sick links, which leaves 88, and this took about 150. |
| In the first datagram, so that the offer ends the exchange | A recorded one could make the receiver drop a working key, and a peer's restart would cost two round trips. |
| **In a datagram of its own, before the repeated ones** | Chosen. A restart still costs one round trip. If it is lost or overtaken, the same offer comes again. |

`ring` lets a private key agree only once. A sender that has forgotten its receiver accepts the same offer with another share, and the receiver must then make a new offer. Without that, the pair never spoke again, which a test with random losses shows.

## Nonces
| Option | Verdict |
|---|---|
| Notice the restore | Linux tells no process of it. |
| AES-GCM-SIV | `ring` lacks it, and it passes over bulk data twice. Not timed. |
| **Draw each nonce from the kernel** | Chosen. Since 5.18, Linux reseeds when its hypervisor reports a restore. A buffer of random bytes would be restored too, so each is a system call. |

A datagram draws 128 bits and derives its outer key from them, since one key for a whole run would pass 2^32 random nonces on a large cluster's chair. A record draws 96, and a connection seals only 2^20.
If the hypervisor reports nothing, the kernel can repeat its numbers until its next reseeding. The manual says so.

## Levels
Noise's prologue cannot have them, since the dialler does not know the other end's yet. So the records' key is derived from Noise's and from both preambles. An altered opening that claims level 7 would still get that level's
unbound key, so a node refuses level 7 once its cluster has left it. The old program is then told which version to get.

## Core dumps
`RLIMIT_CORE` does not bind a dump to a pipe, and a filter on mappings leaves the registers. So a process makes itself undumpable before it reads the key. The keeper has no key, and can still dump.

## Cost
Processor time for both ends together, in a development build, three runs in turn. No whole cluster was timed.

| | Level 7 | Level 8 |
|---|---|---|
| A datagram of 100 bytes | 2.2 to 2.4 µs, 168 bytes | 3.4 to 3.8 µs, 172 bytes |
| The first one to a peer | 13 to 14 µs | 155 to 172 µs |
| A record of 100 bytes | 0.3 µs | 0.6 to 0.7 µs |
| A record of 64,000 bytes | 18.8 to 20.7 µs | 18.2 to 19.8 µs |

By those figures, a chair that meets 1,000 nodes at once spends 0.16 s on agreements, in both directions together.

## Tests
Each of six tests in `machine/net` failed with its part of the cure taken out. The two cases of N174 failed on the commit before. No virtual machine was really restored.

## A second reading
A model that wrote none of this read `machine/net` at 7500cf2a, and ran nothing. **It found no way to read or forge traffic, and no pair that stays silent.**

| Question | Finding |
|---|---|
| Replay | A datagram is taken only under its receiver's present ticket and key, and once. A record's tag covers its number, and a replayed opening meets a new share. |
| Downgrade | Once either end has level 8, each change of the levels ends in a refusal or in unlike keys. A node of that level sends no payload in the old format, whatever it is sent. |
| Nonces | Each outer key is used once. Inner keys and records draw 96 bits, and each has one direction. After level 7 is retired, each answer has a new key. |
| A key that leaks later | It opens the letters, which have only addresses, counters and shares. Both shares go into the inner key. |
| Restarts and losses | Every message that cannot be opened draws an offer, and every later offer is accepted. A second acceptance makes a new offer, and keeps the counters that were taken. |

Four things are weaker than they sound. None needs a change.
- **A payload can still arrive twice.** A letter does not name its receiver. If one for B is replayed at C, C makes an offer, and the sender repeats its last two payloads to C under new counters. Level 7 does the same.
  That is no more than a network that delays and duplicates, which the simulator has. So no protocol may count on a datagram coming once.
- **Until the level rises, two new programs can be made to use level 7's records,** by changing the opening. The manual promises nothing before then.
- **A virtual machine that is restored with its memory** takes again what it had received since. As a sender it is ignored, with no offer, until its counter has passed the old one. Booting it cures both.
- **An inner key lasts as long as both processes,** through a change of the cluster key too. Whoever reads a node's memory can open the datagrams of its whole run.

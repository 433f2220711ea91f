# The transport: who dials, how it is sealed, and whose bytes go first

## The problem
Up to 1,000 nodes talk to whoever a map names. A save must get its writer's link ahead of the reads that the
same node is serving. Nothing from a stranger may be parsed. One client must move 1.2 GB/s. And the queues
below us (a NIC's ring, a switch port) are first in, first out, and not ours to configure.

## Connections go one way (reasoned)
The first sketch shared one connection for both directions. It failed on paper twice. When both sides dial at
once somebody must lose, and the rule that picks the loser cannot tell that case from "the other side gave up on
our old connection during a cut, and its reset was lost". In the second case replies go into a dead socket, and the
caller, whose probes are answered, waits out its whole limit. Closing an idle connection races with the peer's next
message in the same way.

With one direction to a connection, only the sender decides that it is dead or idle, and a stale end at the
receiver harms nobody. The price is one more handshake for a pair, and twice the control sockets.

Two things remain that TCP does not tell the sender. A peer that lost power and came back is recognised by the
random number of its run, which rides on its first connection or datagram. And the kernel's back-off is cut short: we
dial again ourselves after 100 ms (at most 800 ms), give up a connection after 3 s without an acknowledgement, and
on Linux 6.15 and later hold the retransmission timer between 50 ms and 1 s.

## Noise for the handshake, our own framing for the records (reasoned; only the chosen side was built)
- TLS through rustls needs certificates made from the shared key, and parses a stranger's ClientHello, with its
  extensions, before any key is proved. It also keeps buffers for each connection.
- Noise NNpsk0 (snow) opens with 48 fixed bytes that either decrypt or do not, before any elliptic-curve work. It
  gives forward secrecy. Its records are then sealed with ring's AES-GCM, in place, in one buffer that all
  connections share.

Datagrams cannot afford a handshake for each peer at a council member, and cannot use clocks against replay, since
no promise may depend on them. So the receiver hands each run of a sender a random ticket (`datagram.rs`). First
contact costs one round trip; a receiver that forgets a sender loses nothing but that. Since level 8 that round trip also [agrees on a key](recorded-traffic.md), which could be afforded after all.

## Priority without knowing the link's speed
Options for making saves win the writer's own link:
1. Leave it to TCP. A save's 10 flows share with every reader's flow, and the 20 ms queue is always full.
2. Pace at a configured or estimated rate. Too low wastes the link, and too high is option 1.
3. Acknowledge bytes in our own protocol and keep one window for the node. The window must cover the round trip,
   which includes other people's queues and the receiver's scheduling, so it cannot be small; a dead peer holds part of it.
4. Ask the kernel. `SO_MEMINFO` says how many of a socket's bytes TCP has sent but the link has not. Write only while
   the sum over all sockets is under a target, and choose by class what to write.

We built 4 (`pacer.rs`, `shares.rs`). It needs no wire protocol, and a slow peer's bytes are not in the sum. It costs a
wake-up each millisecond while the link is full (each two on a slow link), and nothing otherwise. `journal/saves.md` measures it against option 1.

## The datagram buffer was silently capped
The node asked for 4 MiB with `SO_RCVBUF`, and got it only because the test host's `net.core.rmem_max` is that large. Debian's kernels give 208 KiB, or a few hundred datagrams, and a seat hears from every node several times a second.
A node that is root now uses `SO_RCVBUFFORCE`, which changes no setting of the machine. Any other says what it got. What the cap costs a large council was not measured.

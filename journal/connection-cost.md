# What connections cost at 1,000 nodes

## The problem
In the peak at 1,000 nodes on 32 cores, the thread that makes connections takes 19 to 24% of the host, calls take up to 25 s, and now and then a healthy node loses its lease.
The targets are 5 s and no lost lease. **Neither is reached.** All runs are `scripts/scale --nodes 1000 --cache 16MiB deaths`, built without link-time optimisation, on a virtual
machine whose host had other tenants. The first run on each fresh machine was the worst, perhaps because it was the first to touch that machine's memory.

## A process that hears nothing for two seconds
[scale.md](scale.md) left this unexplained. One log gave a clue: the thread that hastens all others when datagrams stop had itself taken 1.5 s, where it allows one. It does little
but open a directory in `/proc`. Linux doubles a process's table of descriptors as it fills, and in a process with threads each doubling waits for a grace period of RCU, while every
other thread that opens anything waits too. A node passes 64, 128, 256 and 512 descriptors in the first seconds of a peak. The thread for datagrams opens sockets, because whoever
sends a message dials its connection.

A node now grows the table to 16,384 entries before it starts a thread, which costs the kernel 128 KiB. No stack was caught in that wait, so the cause is an inference.

| Three runs each | Without | With the table reserved |
|---|---|---|
| Healthy nodes that lost a lease in the peak | 2, 0, 2 | 1, 0, 0 |
| Longest call, s | 19.6, 17.8, 23.3 | 14.9, 9.1, 13.8 |
| Pack p99, s | 46.5, 51.1, 48.3 | 43.7, 35.9, 36.4 |
| Save p99, s | 4.8, 6.5, 6.4 | 6.4, 8.2, 8.3 |
| MB/s | 451, 360, 343 | 442, 632, 528 |
| Seconds that the virtual processors waited for their host | 311, 640, 565 | 128, 67, 9 |

The last row shows that the two columns are not a fair comparison: they ran half an hour apart, on a host that was much busier for the first, and other changes lay between them.
The first run without the table also ended about 500 leases outside the peak, by its logs' times in the founding, when a socket overflowed. The lease that was lost with the table went with turns
of 1 to 2 s under nodes' locks, which were not traced.

## A call that waited out its whole limit
In one of three peaks of 600 nodes on 200 machines, an `open` took 6.01 s. That is a client's limit for a manager's answer, and the second try was answered at once, so a message had been lost.
No race was found in the closing of idle connections. But there was a hole: a reply travels on the *replier's* connection. If that one fails (its dial times out, or a firewall
has forgotten it), only the replier knows. The caller's probes are answered, so the caller waits. The simulator always told both ends, and so never showed it.

A node that loses a connection now says so to the peer by datagram. The peer gives its waiting calls another 250 ms, since the news may concern its last process, and then fails them, so that they are sent again.
Naming the lost replies would be exact, but needs a record for each peer on the path of every reply. That the slow `open` took this path is an inference.

## Where the time goes
A run opens about 215,000 lasting connections, one in each direction for a pair of nodes. Between 240 and 440 of the 1,000 threads for control messages
were waiting for a processor at any moment, while 14 to 17% of the host was idle. A call to a stranger needs about eight turns of such threads, and a call to an acquaintance two.

| Option | Verdict |
|---|---|
| **A faster X25519.** | Built. With `ring`'s, the two ends of a handshake take 147 µs of processor time where they took 234 (three alternate rounds each: 146 to 148, against 229 to 237). The bytes on the wire are the same. That is about 20 s of a run's 1,400, and too little to see in one. |
| Key the reverse connection with the unused half of the first handshake's keys. | It would save every second key exchange, and one round trip of the five that a first call takes. But it is a protocol of our own beside Noise, for about as small a gain again. Not built. |
| Send small messages to strangers by datagram. | It would save half the connections. But datagrams are urgent work, need their own retransmission, and have no forward secrecy, which file names have now. Not built. |
| One connection for both directions. | It would halve the sockets and the turns. [transport.md](transport.md) says why it failed on paper. Not built. |
| Fewer peers for each reader. | The only one that changes the order of magnitude: that count means over a hundred peers for the mean node. It belongs to the cache. |

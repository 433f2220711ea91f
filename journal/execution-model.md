# Protocol logic as async tasks on an executor with no thread and no clock

## The problem
The simulator must run the code that ships, and replay a seed exactly. A cache hit must not hop between threads: a
wake-up of another core costs 60 to 110 µs here, against 6 µs for a whole FUSE round trip on one core. And the logic has long
procedures (a rename across three shards, a read that falls back to parity) that people have to be able to read.

## Options
All three were reasoned about; only the last was built.

| | Long procedures | What the simulator explores | A cache hit |
|---|---|---|---|
| State machines with explicit messages | A state per wait. xFS's four client states are said to have grown to about 22 this way. | Everything | No hop, if locked |
| `async` on a multi-threaded runtime, `Arc<Mutex>` | Straight-line code | Less than production: real threads also interleave between two locks with no `await` between them | No hop, with care |
| `async` on our own single-threaded executor, behind one lock | Straight-line code | Everything: what lies between two `await`s is atomic in both | No hop |

## Chosen
The executor (`protocol/host`) is about 200 lines, and is itself a state machine: time and messages go in through `Machine`,
and it runs only when called. In the product, whichever thread has an event (FUSE, network, disk) takes the lock, hands the
event in, runs the tasks that it woke, and lets go. Encryption, checksums of whole segments, copying and system calls happen
outside the lock. The parts whose correctness is subtle and small (leases, the token table, a shard's state) are plain
state machines underneath.

The price is that one node's logic has one core, and that a metadata read which misses every cache blocks it for one disk
read. We considered giving lease renewals an executor of their own so that they would survive that, and decided against: a node
whose logic is stuck cannot answer recalls, and so ought to lose its lease.

## Silence instead of timeouts
A first sketch gave each kind of call a tuned timeout. No value fits: a fragment may rightly take a second on a full link, while a
save may lose only 500 ms to a dead node. So a call that has waited 70 ms sends a probe by datagram, and fails when four in a
row go unanswered, after about 350 ms (later when all replies are slow: `scale.md`). Every caller gets that for nothing, and its own time limit can be generous. Two
details came from thinking through the faults that we must survive:
- Probes are counted rather than timed, or a node that was itself paused would condemn every peer on waking.
- Only replies and echoes count as signs of life. Counting any message would keep a one-way cut from ever being noticed.

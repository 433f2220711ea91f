# Checking the protocol exhaustively, and fuzzing

## The models (`lab/model`)
One model of leases, rolls and recalls together would not finish, so there are two, joined by one fact: an ended lease is not relied on.
The lease model runs the council's real `Holder` and `Grantor`. The recall model is written by hand from the manager's and the client's rules,
so it checks the design and not the code; the simulator does that.

| Model | States | In `make test` |
|---|---|---|
| lease: 3 seats, one restart, two terms of time | 208,830 | yes |
| lease: a change of seats, one term | 272,000 | yes |
| recall: 2 managers, 2 writes, any number of reads, leaves and new leases | 619,961 | yes |
| recall: 3 managers, 2 writes, no surrenders or leaves | 247,907 | no (`make test-long`) |
| lease: in half terms; a change of seats over two terms; a change of seats and a restart | 1.3, 1.6 and 4.6 million | no (`make test-long`) |

Neither finds a violation. Fifteen rules can be left out one at a time, and each omission gives a counter-example of at most about fifteen
steps: among them no recall, no wait for the roll, and a restarted seat that forgets its grants.

- The first versions ran out of 12 GB. What helped was removing every step that can only *delay* a write or *shorten* a lease (a recall's answer
  in flight, a late grant), and replacing serials by one bit. Two readers did not finish in 9 GB, nor three managers in 20 minutes.
- So b98d337 dropped the model with three managers. It is back, without surrenders and leaves, and takes half a minute. It does reach more: a new
  manager that calls only those whom its predecessor had heard from is safe with two managers, and gives a stale read with three.
- A sixteenth rule turned out not to be needed: the manager refuses to answer a lease whose leaving is proposed but not applied. A client never
  asks while it is leaving, so the model stays safe without it.
- The property is promise 2: no read returns less than the last *acknowledged* write. It says nothing of two readers during a write that has
  not yet returned, and the code did once let the second see less than the first (ec8e3d1). Nor does it cover pages, sizes or transactions.

## Fuzzing
Coverage-guided fuzzers want a pure function for each decoder. Ours are nearly all one call of postcard, and the risk lies in what handlers do
with a message that decodes. So the simulator is the fuzzer: `larkfs-lab sim --fuzz` runs a cluster under load and faults, mangles messages in
flight, and then replays 4,000 mangled copies of sampled requests, each kind as often as any other. It has no coverage feedback.

The first row was run again for this entry. The others' long runs were made when the fuzzers were written; `make test` runs 300 seeds,
2,000 stores and all the ACLs.

| Bytes | Where | Long run | Found |
|---|---|---|---|
| every request and reply but Raft's | `lab/sim/src/fuzz.rs` | 1,000 seeds, 5.4 million mangled messages | nothing |
| Raft's messages and snapshots | `replica/tests/groups/lies.rs` | 2,000 seeds | nothing; with one guard removed, 61 of 300 seeds panic |
| Raft's log and rows, sealed again | `replica/src/storage/fuzz.rs` | 50,000 stores | one overflow |
| A shard's records | `lab/sim/tests/records.rs` | 50,000 of each of 13 types | nothing |
| ACLs | `shard/src/acl.rs` | 100,000 | nothing |

The transport's frames and datagrams, the store's table and the identity file have seeded tests of the same kind beside their code.
Mangling in flight alone reached as few as 4 messages in a run, because one lie can stall the load; hence the replay.

Of a shard's records only the decoders are fuzzed, not the code that acts on them. They come from a leader's own encoder by way of checksums, and one that
does not decode stops the node. Not fuzzed are requests from the kernel, or the operator's socket and `--http`, whose parsers are libraries'.

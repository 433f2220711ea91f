# K40: a mangled Raft message can make other nodes panic

Found by the simulator's fuzzer, when it mangled by mistake the messages that it should spare.

## Cause
A record is spoilt in its manager's memory, before the connection seals it. The replicas store it under a sound checksum, and each that comes to manage the shard panics as it decodes it (`decode_record` in `shard`).

## Options
| Option | Verdict |
|---|---|
| A checksum on each message | It would pass the test, but the seal is one already, and bad memory can strike before either is computed. |
| Take the record for absent | That turns a crash into a wrong answer, and lets the sweep free the file's data. |
| Every reading returns a `Result` | It was long thought to be the only cure, and changes about 80 calls in four crates, and every query of the shard. |
| The reading never returns | Readers already tolerate a partial reading, since rows may not be in memory, so no caller changes. But the call waits for ever, and each repetition of it keeps one of the manager's places. |
| **That, and the request is called off** | Chosen. |

## Fix
A record that does not decode spoils its reading (`replica/spoilt.rs`). Tasks run one at a time, so a spoilt reading that is noted while a request is being polled is that request's own. `Managers::serve` then drops it, and answers `Unanswerable`, which every client already turns into `EIO` after withdrawing its change.
A request is dropped only at a reading, and so never between proposing a change and hearing of it. Transactions and withheld tokens are let go by their guards. From level 8, status names the shard.

## Test
`a_record_that_its_manager_has_mangled_makes_no_other_node_panic` panicked before. It now also demands `EIO` from 300 lookups and a removal, a save beside the record, and the concern in status.

## What is left (N250)
No command removes the record. A manager's background task that meets it stops until the next term, and meets it again. If a new manager needs the record to take over, the shard's calls wait.
Status forgets it with the term, until it is next read. A flip that still decodes cannot be told from a real change.

# L16: `drain` and `forget` gave up last copies and votes

**Found by** the first audit of the code, in its parts on storage and on operations.

**How it showed.** A node came back with fragments that nobody else had, or still voted in shards whose heirs had no room. With any other fault at that moment,
`drain` said that it held nothing, and `forget` agreed.

**Cause.** Both went by the map, which names an heir before that has anything. `drain` took any verdict but `settling` for the end, and `forget` excused a draining node from its check.

**Fix.** A node already drops a fragment only when the new owner has it, and a replica only when its group has dismissed it. So `drain` now ends when the node itself answers that it
has none of either (`NodeSummary::is_drained`). No answer is not "none". Two kinds of leftover would have kept a drain waiting for hours, and are now shed: a fragment
that reached the disk just after its slot had moved, and one whose slot is vacant.

`forget` needs no report at all, since a dead node's last one may be old or missing. With the node down, the chair marks every group as suspected. It grants the petition when all
managers have committed that their segments can be read, and starts over if any node comes or goes (`chair/forgetting.rs`). That also covers a node that was never
drained, such as one from which two emptied stores were still being rebuilt.

**Tests.** `retiring.rs` in `protocol/node`; `larkfs-lab sim --retire`, which wipes the disk as soon as its drain ends amid the seed's faults;
`drain-drops-last-copies.py`, `drained_replicas.py` and `disks_and_retiring.py` in `lab/bugs`. The last follows the guide on 3, 4 and 12 nodes.

**Cost.** Reasoned: `forget` takes a verification of all segments against the stores' indexes and at least a second more, during which status says `degraded`. It is refused while
any data is out of reach, whichever node that waits for. A drain of a node that is down no longer ends with success.
Formats: `Ruling::Pending`, and `fragments_held` and `replicas_held` in `Vitals`.

**Left as it is.** Placement still gives a shard to an heir that has no room. The drain then waits, and says what the node still has.

## Review
`forget` was asked 48 times for a node with last copies while other nodes lost power and returned, and never agreed (`a_node_with_last_copies_is_not_forgotten_while_others_come_and_go`).
`drained_replicas.py` covers heirs with no room. By reading, `forget` starts over whenever any member comes or goes, even a drained one, so in a large and restless cluster it may need a quiet hour.

`sim --retire` could not catch a drain that ends early, because parity hid it. It now also lists what the node has left when its drain ends. The planted bug `drain-ends-by-the-map` fails 17 of 24 seeds,
and 100 seeds pass without it. `forget-without-verifying` is planted too.

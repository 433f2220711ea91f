# K34: 600 nodes on a starved host

Found by a reading of the journal and the manual for what they admit but did not list, at `200c5ebe`.

## How it showed
At 600 nodes on a starved host, the default mount gave no result in 200 s. The new had 15,018 lapses and a call of 28 s.

The evidence: `scale.md`, Both mounts at 600 nodes.

## State
It was never seen again, and is no longer among the known issues.
The run without a result was on the former default mount (`machine/fuse` and `protocol/client`), which `675129bf` deleted. The other mount's lapses and its call of 28 s are B7, whose row now has that figure.

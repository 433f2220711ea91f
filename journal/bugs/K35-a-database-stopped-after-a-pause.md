# K35: a database stopped after a pause

Found by a reading of the journal and the manual for what they admit but did not list, at `200c5ebe`. It was a part of T4.

## How it showed
A database made no more progress after a pause.

The evidence: `bugs/L25*`.

## State
It was never seen again, and is no longer among the known issues.
It was seen on the former default mount, before the fix of [L25](L25-stale-shared-memory.md), and `675129bf` deleted that mount with its rules for databases (`machine/fuse` and `protocol/client`). The likely cause, a mutex of LMDB that was left locked, keeps its own row as L37.

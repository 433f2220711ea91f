# K41: starved clusters did not end

Found by a reading of the journal and the manual for what they admit but did not list, at `200c5ebe`. It was a part of T4.

## How it showed
With 22 starved clusters, none had ended after 200 s. Elsewhere a `sync` beside two mappers had not returned in a minute.

The evidence: `bugs/H23*`, `second_pause.py`; `bugs/H25*`.

## State
It was never seen again, and is no longer among the known issues.
Both sightings were on the former default mount: the first in the notices that its guard sent for each recall, the second in `client/writer.rs` before the fix of H24. `675129bf` deleted both (`machine/fuse` and `protocol/client`). A node that is starved of processor time keeps its own row as B7.

# K39: no council after swapped disks

Found by a reading of the journal and the manual for what they admit but did not list, at `200c5ebe`. It was a part of T4.

## How it showed
The council did not return in 3 minutes after swapped disks. Mixed builds are inferred.

The evidence: `checking.md`, The guide's procedures for backups.

## State
It was never seen again, and is no longer among the known issues.
It was [traced](../checking.md) to a program that was replaced during the run, so that two builds with different layouts could not decode each other. Mixing those builds showed it at the first try, and it did not recur in 24 runs and 40 seeds with one build. Builds whose layouts differ now refuse each other's connections, and say so ([pinned-formats.md](../pinned-formats.md)).

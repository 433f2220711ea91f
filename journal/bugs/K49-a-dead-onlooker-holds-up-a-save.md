# K49: a dead onlooker holds up a save

Found by a reading of the journal and the manual for what they admit but did not list, at `200c5ebe`.

## How it showed
A save waits 1.7 to 2.1 s if a dead machine had merely listed its directory. The cure was taken out.

The evidence: `onlookers.md`; 941db205.

## State
Fixed for [a lister and a reader](../onlookers.md). [A manager](../residents.md) now costs its election, which is still over the target.

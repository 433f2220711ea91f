# K20: a verdict was lost

Found by a reading of the journal and the manual for what they admit but did not list, at `200c5ebe`. It was a part of T4.

## How it showed
The checker failed at 1,000 nodes, and its verdict was lost.

The evidence: `lost-verdict.md`.

## State
Closed by [three more runs](../lost-verdict.md#three-runs-at-1000-nodes). Its likely cause was removed long ago, but what the lost verdict said can never be known.

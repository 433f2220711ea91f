# N920: elections began again while all connections stayed slow

Found by `elections_die_down_although_all_connections_stay_slow`, once clients [went on listening](../a-managers-bounds.md) for late answers. Its 30 seeds then had 224 elections, where 180 are allowed and about 157 had been.

**Cause.** A node's patience with a leader fell back to 3 s once it had not run out for 40 s, although every answer still took longer than that. So a second burst of elections came after a minute. The flaw was old. Calls that stay in hand get further and keep more shards in use, so more groups met it.

| Taken out, one at a time | Elections |
|---|---|
| Nothing | 224 |
| Replies that stand for echoes | 219 |
| Shared probes | 222 |
| The complaints of a waiting call | 227 to 236 |
| Waiting for a call in hand | 178 |
| The scheduled snapshot, which was our wrong guess | 208 |

**Fix.** An answer that took over 3 s keeps the patience as it is. That gives 164, and at most 8 for a seed.

**Cost.** While a node gets such late answers, it waits up to 24 s for any leader that answers probes but no mail. A silent one is given up as quickly as before.

**Test.** The same, with its limit unchanged. It now also holds each seed to 11.

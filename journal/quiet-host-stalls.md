# Stall limits, and 1,000 nodes, on a quiet host

All runs were on an otherwise idle host of 32 cores, built without link-time optimisation, with `LARKFS_LOG=debug`. Each figure is one run.

## `make test-stalls`
The longest call on a spared node, in seconds; the limit is 5. After a slash, the council's leader is the victim.
The second run had the cure for reads below, and also the slower self-test that was not kept. Its faults lasted 7 s, and the first run's 6 s.

| | `0a358cf` | `d1b445b` with both changes |
|---|---|---|
| No fault | 1.02 / 1.02 | 1.12 / 1.33 |
| Killed | 1.76 | 2.75 / 2.77 |
| Stopped cleanly | 0.08 | 1.01 |
| Paused | 1.70 | 1.76 |
| Cut off | 1.82 / 1.85 | 1.93 / 1.95 |
| Power lost | | 1.63 |
| Disk errors | 1.90 | 1.81 |
| Truncated database | 1.82 | 1.94 |
| Cloned | 0.19 | 1.01 |
| Large packets lost | **6.46** / 3.14 | 2.88 / 4.26 |
| 30% loss | 2.38 / 2.32 | 2.95 / 3.32 |
| No TCP | 3.49 / 3.36 | 2.69 / 3.53 |
| Hung disk | 1.09 / 1.02 | 1.13 / 1.01 |
| Crash loop | 1.32 / 1.41 | 1.31 / 1.60 |

No call that needed nothing of the victim took over 0.05 s, and the checker found no wrong answer in 3.3 million calls.

**The miss** was a read that began after the victim's quarantine and ended 3.6 s after its link had healed. Five TCP retransmissions take about 6.4 s,
so the read was probably waiting for a large reply from the victim. The cache could do that: when parity fails, as it does for a segment that has
moved, the cache waited up to 10 s for the holder, and a sick holder still answers probes. A call to a node that is quarantined for its link
now ends within a second, and the client asks again where the data is. Never asking such a node would make data unreadable after a wrong verdict.
A simulated test shows the wait and its cure. That the real miss took this path is an inference, and one passing run does not prove it.

## 1,000 nodes
`scripts/scale --nodes 1000 --cache 16MiB --dir /var/tmp/scale deaths`, as in [lost-verdict.md](lost-verdict.md). The script failed in all three runs.

| | `0a358cf` | The same, with logging of each witness's sick opinion | With both changes |
|---|---|---|---|
| The checker | no violation in 206,862 calls | no verdict: **the 30 s peak had not ended when the run was stopped at 170 s** | no violation in 216,050 calls |
| Healthy nodes quarantined | **3** | not counted; **35,325 sick opinions** | **3** |
| Leases lost by healthy nodes | **4** | not counted | **1** |
| Longest call of the peak; of the checker | **12.1 s; 15.7 s** | | **24.9 s; 11.0 s** |
| The checker's calls of over 5 s | 40 | | 39 |
| Save p50, p99 and maximum | 0.97, 4.43, 8.63 s | | 0.95, 3.90, 17.67 s |
| The dead manager served again; the dead leader's lease ended | 2.63 s; 2.19 s | **7.77 s** | 0.66 s; 2.40 s |

**The link test takes starved nodes for sick, and that was not cured then** ([starved-or-sick.md](starved-or-sick.md) has the cure). Every verdict that was read said that connections stall. In the run that
collapsed, the kernel counted only 184 TCP timeouts on 400,000 sockets, so the stall is more likely in the nodes' threads than in the network.
That run's founding was already twice as slow, and its extra logging may have added to the load. The test may also feed an overload:
a slow test sends 400 pings a second as urgent work, and a node that thinks itself sick leads nothing and takes no new lease, even if most nodes think so.

I tried making each round last ten times as long as an ordinary thread had waited for a processor. Three nodes were still quarantined, so I did not keep it.
With it, `a_manager_that_waits_for_cold_metadata_keeps_its_lease_and_its_shard` also saw a lease lapse, which was not traced.
The next thing to try is to wait in each round for the thread that serves control connections, and not for just any ordinary thread.

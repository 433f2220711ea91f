# B10: a congested network kept its first witnesses off duty

**Found by** the simulated test `nodes_that_all_lose_packets_go_on_leading_and_saving`, run with other seeds. The records do not say who ran it.

**How it showed.** `nodes_that_all_lose_packets_go_on_leading_and_saving` passed or failed with the history that its seed happened to have. With other seeds, leaders moved during its second half in 10 runs of 32.
In all 32, one or two nodes were still quarantined after a minute, although their links were no worse than the rest.

**Cause.** The first nodes to report lost packets are quarantined, since nothing yet tells congestion from a bad cable. Later reports stopped further quarantines, but did not undo those.
Such a node lost its seat after 30 s, and its data would have been rebuilt over the congested network. Or it passed its tests for five seconds by luck, and its duties moved back at a random time.

**Fix.** Once more than a third of the nodes, and at least three, report lost packets, the chair releases those that were quarantined for that (`chair/quarantine.rs`).
It takes the network for congested for 20 s after that was last so, because the number of reports rises and falls.

**Tests.** `and_the_first_of_them_to_report_it_are_soon_back_on_duty`, which takes four of those 32 seeds. The first test is unchanged, and no leader moved during its second half in any of 48 seeds.

**Cost,** by reasoning. A node with a really bad cable is back on duty during such a congestion, unless it has been replaced already. No sick node is quarantined until 20 s after it.

## Review
Only read, and no fault was found.

A second reviewer ran 16 further seeds of 25 s of congestion, and no node was left in quarantine. A disk that hung just as the congestion ended was found in all of them, after 33 to 38 s on an idle cluster.

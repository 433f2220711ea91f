# N264: a node exits when its disk comes back

Found by one failure of `late_mount.py`. The node's log was not kept, but only one error asks for another start.

## Cause
A start asks the seats whether the disk is current, starts its replicas, and then enrols with the chair. If the council drops the node in between, as it does with a disk whose machine has come up with another, the chair says `Outdated`.
The node marked its metadata as erased, and exited, because running replicas cannot be set aside. A running node that got the same answer halted.

## Fix
Both now start their own program again, as a node that an operator has written off already did. The next start sets the metadata aside, and joins. It cannot go round in circles, since an erased disk is never called outdated.

To stop the replicas within the process would save a second, and needs a way to undo a start that nothing else wants.

## Test
`a_node_that_is_dropped_amid_its_start_begins_again_by_itself` cuts the node off from the chair alone, and so holds it at that point. The simulator's computers now tell a restart from a halt.

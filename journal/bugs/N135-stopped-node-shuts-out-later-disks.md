# N135: a node that ran on through a restore shuts out the later disks

Found by an independent test of the third fix of [N102](N102-a-disk-that-missed-a-restore-was-erased.md). On 0.2.0 that node does not stop, and nobody mounts either.

## How it shows
A node is paused through a restore, and then stops as it should. The operator gives the others their later disks back, so all five are of one history. Yet nobody mounts.
`accept-loss` then brought back all 50 names, in two runs of two.

## Cause
That node's disk has changed before it stopped, although its log says otherwise. Either of these is enough:
- It applies the restored history's first changes to the map, and saves them, before a majority's cold start has shown.
- By reading, it saves the restored nodes' stamps, and later calls the sound disks older than those.

The same test noticed that the file `missed-restore` is never deleted, and hides newer stamps at later starts. In one run, only the replicas' check then caught a second restore.

## Fix
Its disk really has a part of each history, so the nodes may still wait. They now say why, and [`accept-loss --keep`](../two-histories.md) ends that. The file `missed-restore` is deleted once a start goes on.
The tests are `a_restore_that_a_node_has_run_through_can_be_undone` and `operations/node_runs_on_through_a_restore.py undone`.

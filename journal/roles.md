# Machines that go off: roles, and rebuilding with room to spare

## The problem
Trials that treated larkfs as a studio would found two failures. With 30% of 40 machines shut down for the night, none of eight 50 MB scenes could be read, since a scene touches
many stripes and each can lack only two machines. When 14 of 24 left one by one, rebuilding moved 11.6 times all the data and filled the cluster, and 22 of 24 saves got `ENOSPC`.

## Roles
| Option | Why not, or why |
|---|---|
| More parity | Among ten fragments, 30% off takes three on average and often six. That would double the disks, and still not cover a weekend. Not built. |
| Learn which machines go off, and place data by that | The first nights fail, and a wrong guess moves terabytes. Status gives that advice instead, and a person decides. |
| A new standing, `Cache` | Placement, space and the writers test the standing in about thirty places. Each would need a second case. |
| **A role beside the standing, with a cache kept `Draining`** | Chosen. A drained node already got no data, added nothing to `df` and was not missed. Changing a role is then the drain that the simulator has long tested. |

The role comes with each enrolment, so the configuration file is the truth. A drain alone was not enough, for these reasons, each of which has a test in `roles.rs`:
- A lease that was not being renewed made status `degraded` for a second, and each death or return made it `settling`. Edits of a cache's lease no longer count as work for placement.
- An outage is "over a third are down". With many caches up, most stores could be off and be given up one by one. It now counts stores.
- Three machines that come up with empty disks are held back as stand-ins. Render nodes get new images by the hundred, so the old node of a cache is simply forgotten.
  Our first version asked for the standing too, and failed: a node that is being forgotten is `Lost`.
- The cleaner's and repair's shares grew with the number of members, and the cache spilled to members drawn at random, of which two thirds were off.

`larkfs nodes` first showed the role that a node asked for. A check found that a store which the groups could not spare then read as an idle cache, which an operator would switch off.
It now shows the role in force.

We expected status to stay `ok` through any power cut of caches. It does not if one of them has saved in the last five seconds: the stores then check whether the last fragment of each save arrived,
and report 120 fragments as missing for one renewal. That doubt is real, so it stays.

`sim --routine night` gives 8 of 8 seeds with no violation and no slot moved, on 15 to 27 nodes under the model of Linux.

## Rebuilding for stores that were shut down
A node that gave its lease back most likely has a sound disk. We considered never rebuilding it, but a machine that is shut down and then fails to boot would stay missing until somebody noticed.
So it is rebuilt if, with everything that is missing restored, the nodes that are up would be under 85% full. Snapshots start to make way at 90%.

The estimate is the live bytes on the nodes that are up, times all slots over the slots that are present, times the extra parity if stripes must narrow. It needs no memory, so a new chair comes to the same answer.
The rule also covers the early rebuild of a group that has no parity left, which would otherwise have taken the same room slot by slot. With 14 nodes at 66%, three leavers are rebuilt and the fourth is waited for.

## What is left
- Groups do not narrow for a change of role, so a cluster of twelve stores can make only one of them a cache. Narrowing rewrites every file once for each slot that goes, and counts as degraded meanwhile.
- With room to spare, stores that leave one by one still move the data several times over. Only the role cures that.

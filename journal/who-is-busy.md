# Who is doing that?

## The problem
During a storm of creates and deletes, `larkfs top` showed all zeroes and no busy node, because it counted only bytes. It never named a user.
The dashboard called machines `n7`, and its graphs began empty, so whoever opened it because of a complaint had missed the cause.

## Where calls are counted
| Place | Verdict |
|---|---|
| The managers | They see the cost to the cluster, but no user for a lookup, no bytes, and no paths. |
| The client | It has the meters for bytes, but is not told who calls. |
| **The mount, as each request arrives** | Chosen. The request has the user, and the table of what the kernel has been told has the directory and its whole path. |

Each request costs one lookup in that table and two in small maps. A path is put together once for each directory in a window of two seconds.
A window holds 512 directories, and a node tells of its busiest six. So a walk of a whole tree shows under its user and its machine, but under no one directory. We did not add counts up the tree, which would cost each request its depth.

## Graphs that open filled
The node that serves the dashboard could have surveyed the cluster all the time. But `http` is also what Prometheus scrapes, so a fleet sets it on every machine, and 1,000 nodes would keep a million connections open for nobody.
Instead each node keeps 37 samples of its own counters, five seconds apart, and the page asks for them once as it opens. Nodes do not sample in step, so a point's time is out by up to 2.5 s.

## Paths on a page with no login
The dashboard promised to show no file names, and the name of a show can be a studio's secret. Directories therefore appear by inode number unless `--http-paths` is given. `larkfs top`, which needs root, always has the paths.
Showing them to callers on loopback was rejected: every user of that machine, and every proxy, is on loopback.

## What is left
Nothing names the process, and nothing throttles a user.

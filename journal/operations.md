# Operations: surveys, second looks and an honest status

## Nothing is gathered until somebody looks
Riding each node's counters on its lease renewals would make `top` and the dashboard free to read, but every council member would
take in 1,000 sets of them, 2.5 times a second, for ever. Instead a command asks every node when it runs. The price is a connection
to each of them from the node that is asked. That is why `status --json`, which scripts poll on every machine, surveys only with
`--survey`: otherwise monitoring 1,000 nodes would open a million connections. (Reasoned; only this side was built.)

## `fsck` takes no tokens and holds nothing still
Walking the tree through the mount would take a token on every inode, so every save afterwards would need a recall. So `fsck` reads
managers' applied state directly. The tree then changes under it: a file replaced between reading its name and reading its inode
looks dangling, and a segment that the cleaner has just moved looks lost. Whatever looks wrong is read again from its name, 300 ms
later, and is reported only if the same inode looks wrong twice. A test runs it ten times beside a loop of create, rename-over and rmdir.

It asks stores only whether they have each fragment. Reading 200 TB is the scrub's job.

## Commands are loops of bounded steps
A page of names, or 8 MiB of a file, is one request on the control socket. The node keeps no state for a command, so an interrupted one
leaves nothing behind, and the progress bar needs no protocol.

## What an administrator's first hour found
Every command had a test, and each of these still got past them. They were found by using the program as a sceptic would.

| What happened | Why | Now |
|---|---|---|
| Three machines were gone for good. Status said "unavailable: wait for those nodes", "13 of 13 up", and named nobody. | Nodes that had been given up on were no longer counted as down. | A node is *missed* for as long as it has a duty, whatever its standing. |
| A drained machine was switched off, and status said "reduced redundancy". | Any node that was down counted. Five minutes later it would have been declared lost, and so have come back undrained. | The same rule: no duty, not missed. |
| `fsck` said "all safe" with four of six nodes dead. | It asked a manager that had lost its majority. Without tokens, nothing told it so. | It needs a lease, and a majority of each shard that it reads. |
| A repair under `--background-rate` was "waiting for its sources". | Its pace was sampled for half a second. | Three seconds, while anything is missing. |
| The log told of a death, and never of the return or the recovery. | Only warnings had been written. | Joins, stops, returns and each change of verdict. |
| The dashboard showed a save's p50 and p99 as the same 524 ms. | Buckets doubled. | Four buckets to a doubling. |

A drill found another. A node whose disk others had filled reported a capacity of zero, which also stood for "my store is not open
yet". Its reports were ignored, and the cluster stayed `settling` for ever. A report now says which it is.

Reading found two more. A `--join` name that could not be looked up stopped a node that had been a member for years, so retiring the
first machine would have kept all the others from their next boot. And "data safe" was derived from the verdict, so a full cluster
with a node down was called safe.

## Do the limits hold?
`scripts/bench-limits`, on twelve nodes with their disks in memory. One run at each commit; the worst node.

| | Setting | At a3321ae | At be80b0b |
|---|---|---|---|
| Memory, idle | | 12 MiB | 13 MiB |
| Memory, at a peak with 50 MB saves | `--cache 256MiB` | 350 MiB | 332 MiB |
| Memory, 32 writers on one node | | | 429 MiB |
| Disk, filled with large files | `--capacity 1024MiB` | 991 MiB | 989 MiB |
| Received while rebuilding, headers included | `--background-rate 10MB` | 10.1 MB/s | 10.8 MB/s |

Disk did not hold for small files, and no test had asked. Files of up to 4 KiB live in their inodes, and only fragments were counted:
33,000 of them put 146 MiB on nodes of 64 MiB, while `df` showed nothing used. We weighed three ways to count metadata, and built the last.

- The database file's size costs nothing to learn, but hardly falls. A cluster that had filled would refuse creates for ever.
- redb's own statistics are exact, but read every page.
- Each checkpoint sees the old and new value of every row that it writes, so it keeps a running total for each table. That is an
  estimate of the file, by a guess at how full pages are. What exceeds 1% of the capacity, and 4 MiB, counts as used.

Creates stop when the cluster as a whole is full. Shards are not placed by disk size, so one small disk can still overrun.

## Only the council's leader logs the cluster's events
Every node sees every change of the map, and could log it. Then the machine in front of you would always have the story, but one death
would be 600 lines in a central log, and a morning's switching-on 360,000. So the leader logs them, once. The price is that the story
moves with the leadership, and a new leader that finds all well says nothing, so a recovery can go unlogged. (Reasoned; only this side was built.)

## Not built: accepting a loss
With three disks of one group or shard gone for good, the cluster says `unavailable` for ever, and the affected files wait. Forcing a
shard back from its two remaining replicas could lose confirmed changes without a word, and could leave a cross-shard transaction half
made. That needs its own checker before anybody should be offered it. `docs/operations.md` says what to do meanwhile.

## A wrong guess
The configuration file was first going to be systemd's `EnvironmentFile`, which needs no code. But it then works only under systemd,
and a misspelt name is silently ignored. Turning each line into a flag, unless a flag or variable overrides it, takes 50 lines and
reuses all of the command line's checks. Its first version parsed the command line twice without allowing for `--help` ending the first
parse, and panicked; a test now runs every command's help.

# The journal

Each entry records a design decision: the problem, the options with their figures, the choice, and our wrong guesses. An entry describes the code as it was when the entry was written.
[ARCHITECTURE.md](../ARCHITECTURE.md) describes the code as it is, and the [glossary](../docs/glossary.md) explains the terms.

Older entries speak of two mounts. The "default" or "old" mount has been deleted, and the "new" or "trial" mount is today's. An id such as N430 is a bug's: [bugs/](bugs/README.md) has their entries, and the [known issues](../docs/known-issues.md) those that are open.

## The twenty decisions that matter most
Read these first. The rest of this page indexes the other entries.

**The design**

1. [Protocol logic does no I/O.](execution-model.md) It runs as async tasks under one lock, with no thread or clock of its own, so a seeded simulator runs the code that ships.
2. [A segment never changes, and belongs to one shard.](segment-ownership.md) That shard knows exactly what is live in it. A group has twelve places for ten fragments, so writers can go round a bad node.
3. [An explicit map places data and metadata.](placement.md) It changes a step at a time. Hashing was rejected.
4. [A manager locks nothing.](planned-writes.md) It plans each change on the tip of its log, and replicates plain writes.
5. [One machine writes a file at a time.](write-tokens.md) A late write is refused by the version on which it was made.
6. [A snapshot is one cut of the whole cluster.](snapshots.md) One is taken each minute.

**The mount**

7. [There is one mount.](one-mount.md) larkfs had two, and the one that lets the kernel cache was kept.
8. [The kernel caches under tokens, and no program is watched.](kernel-caches.md) A model of Linux finds the races.
9. [A second process outlives the node.](keeper.md) It holds the connection, empties the kernel's caches for a silent node, and lets the node restart under running programs.

**Speed**

10. [Readers pass hot blocks to one another.](cache.md) They find each other by referrals and rosters. Hashed homes, and following one reader, were built and lost.
11. [Saves go first on every link.](transport.md) The sender asks the kernel how much is queued. Connections go one way, and are encrypted after a Noise handshake.
12. [Small writes without a request were built, and removed.](twins.md) A twin on a hidden mount with the write-back cache halved the saves' p99, but an hour's search found bugs faster than they were cured.
13. [A save does not wait for a late store.](late-fragments.md) Its fragment goes to a member of the group that the stripe has left out.
14. [Machines that only browse get no tokens that a save will need.](onlookers.md) That cuts a save's wait for a dead one from 1.9 s to nothing.

**Failures and operations**

15. [A lease ends by commit, and never by a guess.](leases.md) It ends in two steps, once a majority's grants have run out. Renewals never wait for a connection.
16. [A disk that may be old catches up before it votes.](old-disks.md) One narrow case cannot be told from a power cut, and remains.
17. [Each node tests its own link and disk.](sick-machines.md) One that fails is quarantined, and is then treated as dead.
18. [Only an operator chooses between two histories.](two-histories.md) A machine with later saves waits, and `--new` looks for a cluster first.
19. [Machines that are often off hold nothing.](roles.md) A cache is a node that the council keeps drained.
20. [What a release has stored is read where it lies.](pinned-formats.md) A test records the wire and disk formats from the source, so that neither can change unnoticed.

## Foundations
- [a-managers-bounds.md](a-managers-bounds.md): A manager counts its requests in bytes, and its callers keep the rest. Refusing them and pacing their retries collapsed.
- [bounded-work.md](bounded-work.md): One `close` could freeze several nodes. Large changes are now published at once and merged in steps, and the simulator charges for work.
- [client-parts.md](client-parts.md): The client was split into nine parts with private state, and 200 seeds showed that its behaviour had not changed.
- [upgrades.md](upgrades.md): Each node converts an older release's metadata by itself, and one renaming makes that count.
- [recorded-traffic.md](recorded-traffic.md): A leaked key opens no recorded datagram, and a restored machine repeats no nonce. The first design did not fit in a small packet.
- [mixed-versions.md](mixed-versions.md): Two real builds of different levels could neither talk nor go back, until they were tried.
- [restarts.md](restarts.md): A node becomes another build under running programs. Contested locks, half-done writes and large stores each broke the first version.
- [several-disks.md](several-disks.md): A design for one store on several disks, which is not built.
- [packages.md](packages.md): One program runs on glibc 2.34, and the RPM is made from the Debian package. Rocky and Ubuntu were not booted.
- [release-0.3.md](release-0.3.md): What was run before 0.3.0. The packages had never met a twin, and a mount that outlives its upgrade has none.
- [samba.md](samba.md): Gateways under CTDB need file ids without device numbers, no oplocks, and a lock program that notices a lost lock.
- [inode-numbers.md](inode-numbers.md): `st_ino` is the inode's id with its bits in another order, below 2^53.
- [configuration-files.md](configuration-files.md): Quotes and comments are understood, and a line that could be misread is refused.

## Replication, leases and failover
- [raft-storage.md](raft-storage.md): All of a node's Raft groups share two log files and one checkpoint. A damaged replica is erased and copied again, never patched.
- [elections.md](elections.md): Raft groups send no heartbeats. Leases and complaints start elections, so an idle group costs nothing.
- [busy-snapshots.md](busy-snapshots.md): A replica of a large, busy shard never caught up. The snapshot is now renewed while it is being copied.
- [timelines.md](timelines.md): A replica gives up a committed entry only to a history that has it.
- [restore-limits.md](restore-limits.md): What no restore can promise, and why.
- [salvage.md](salvage.md): A store that was set aside is read past a garbled sector, and is never written to.
- [expired-leases.md](expired-leases.md): A recall stops waiting as soon as a lease has expired, which takes one commit out of a failover on slow disks.
- [resumed-leases.md](resumed-leases.md): After a pause, a node confirms its lease before a new lock relies on it.
- [failover.md](failover.md): A death costs about 2 s for the calls that need the dead node, and little for others. The entry also lists the bugs that these measurements found.
- [failover-under-load.md](failover-under-load.md): Slow failovers on a full host came from the scheduler and not from the disk. Threads that sync now run first, and elections use datagrams.
- [residents.md](residents.md): A manager records what its own node does not use, so that a save waits only for its successor's election.
- [cost-of-a-death.md](cost-of-a-death.md): A shard that moves just as a node dies waits for that node's lease, so shards now move less. A lease of one second was tried and not kept.

## Sick, absent and lost machines
- [quiet-host-stalls.md](quiet-host-stalls.md): Real processes were held to the limit of 5 s, with one miss. At 1,000 nodes the first test of links quarantined healthy nodes.
- [starved-or-sick.md](starved-or-sick.md): Links are now tested by what the kernels acknowledge, so that a busy machine is not taken for a sick one.
- [who-is-busy.md](who-is-busy.md): The mount counts calls by user and directory, and each node keeps its own last three minutes for the dashboard.
- [doctor.md](doctor.md): `larkfs doctor` shares the node's own checks, and tests the network from the node's own port, whether or not the node runs.
- [turns.md](turns.md): The council commits which stores may stop, so that two who ask at once never both get a yes that only one can have.
- [absent-machines.md](absent-machines.md): With many machines off, repair no longer reads what it cannot rebuild, and the council's seats are spread across a rolling reboot.
- [lost-data.md](lost-data.md): Each shard's manager verifies its data and remembers any loss, until the disks return or an operator accepts the loss.
- [stand-ins.md](stand-ins.md): More than two machines that come up empty together get no duties until their disks return or an operator says so.

## Storing data
- [planning-time.md](planning-time.md): A plan passes over the sets whose nodes are all at work, so a loss among 2,000 nodes holds the chair's lock for 12 ms.
- [fragments.md](fragments.md): Fragments stay at 1 MiB, a save's first segment is short so that sending starts early, and small segments get narrower stripes.
- [repair.md](repair.md): Each node rebuilds its own slots at an even pace. The price is that little is rebuilt while every link is full.
- [store-index.md](store-index.md): A store of 2 TiB now starts in under a third of the memory. Its index still grows with its size.

## Full disks
- [waiting-for-room.md](waiting-for-room.md): A save waits for room by what the nodes report, and not by timers.
- [accepted-bytes.md](accepted-bytes.md): A node buffers only its share of what is free, and those bytes may use a part of the reserve that no other save can.
- [history-reserve.md](history-reserve.md): 5% of the disks are set aside for unpinned history, and the shards say which snapshots hold what before any is dropped.
- [limits-of-room.md](limits-of-room.md): Why five failures on full disks cannot be cured, and what a second reading of those arguments found.
- [cleaner.md](cleaner.md): The cleaner copied too much because of its pace and not its choice of victims. It now works harder smoothly as room runs out.
- [room.md](room.md): The last of a disk's room is only lent, so that garbage can always be collected and repair can finish.
- [capacity.md](capacity.md): Metadata counts towards a node's capacity, and a manager refuses changes for which a replica has no room.
- [open-lists.md](open-lists.md): Managers know which files each node may have open, so a death no longer keeps every deleted file's space for ten minutes.
- [overfull-disks.md](overfull-disks.md): Saves that wait for room now end within 5 s in the seeds that were run, and fragments make way for a snapshot. A hung disk can still hold a save for longer, and metadata alone can fill a cluster.

## Metadata, tokens and locks
- [metadata.md](metadata.md): Creating a file became about twice as cheap, which was less than we aimed for. Ten million files were measured.
- [cold-metadata.md](cold-metadata.md): A manager reads through a cache of rows that jobs fill, so it never waits for the disk under the node's lock.
- [holes.md](holes.md): A large truncation is recorded at once and cleared in steps.
- [busy-reads.md](busy-reads.md): A long read of a changing file never ended. The manager now sends corrections, and the read still sees one version.
- [client-tokens.md](client-tokens.md): A client ignores a grant that its recall has overtaken, and makes the kernel forget before it gives a token back.
- [writes.md](writes.md): The new mount sweeps pages after a change, compares stores with the client's bytes, and gives a split append the Write token. Small writes are slower than before.
- [strays.md](strays.md): Linux changes pages by its own size before it sends a cached write. That gave foreign bytes and zeroes at an old end, and once saved zeroes.
- [cached-or-direct.md](cached-or-direct.md): A handle that can read is cached, and one that cannot is direct, if a trial of the kernel allows. What that costs a follower's writer.
- [order-of-writes.md](order-of-writes.md): Readers saw a write and then the old bytes. An unanswered write is now laid over fills, and a direct one drops its pages first.
- [limits-of-writes.md](limits-of-writes.md): Flags that io_uring hides, positions, holes, unpinned memory and waiting writes: why each is a limit, and what is safest.
- [old-sizes.md](old-sizes.md): A write that aims at an end which is no longer true is placed by its system call, or refused. Two cures for an append's position in a lapse were worse than the bug.
- [waiting-writes.md](waiting-writes.md): Writes beyond their user's share of memory wait on a local disk. The node is a third as large, and refuses none.
- [databases-and-lost-locks.md](databases-and-lost-locks.md): A lock that was lost on one file hung LMDB on another. A database's shared memory now relies on its own lock alone.
- [pins.md](pins.md): A dead segment is kept while a node still compares its dirty pages with it.
- [collecting-write-backs.md](collecting-write-backs.md): Before Linux 6.16, a direct read into no buffer tells whether a write-back is still in the kernel's queue.
- [dirty-pages.md](dirty-pages.md): A write-back is answered only once it is durable, and the pages that cannot be dropped meanwhile are hidden.
- [client-writes.md](client-writes.md): Buffered writes are a list of edits, which keeps their order.
- [token-table.md](token-table.md): A grant takes one bit, and changes of owner go only to the nodes that have seen the file, so neither cost grows much with the cluster.
- [directory-times.md](directory-times.md): Readers time their own copies of a busy directory's attributes, so those lag by under a second through any fault.
- [lock-lines.md](lock-lines.md): Waiters stand in a line that only decides who asks the log first, and a file's tokens pass on with its lock.
- [lulls.md](lulls.md): Browsers of a busy directory hold no tokens. Its manager holds changes back for a moment instead.
- [lost-locks.md](lost-locks.md): A lost lock stops every write that may rely on it, and two upgrades of one lock no longer wait for ever.
- [lock-holders.md](lock-holders.md): A lost lock stops its holders and not their user. Each descriptor is asked which handle it is.

## The former mount
Its code has been deleted. These entries still say much about Linux.
- [mount.md](mount.md): larkfs speaks FUSE itself, and a second process, the guard, takes back what the kernel has cached when the node cannot.
- [mount-point.md](mount-point.md): The bare mount point is immutable, the boot waits for the mount, and programs can save during a shutdown.
- [page-cache.md](page-cache.md): The first trial of reading through the page cache was 55 times as fast for small reads, but gave torn reads. Direct I/O was kept.
- [cached-reads.md](cached-reads.md): The second trial makes a change wait for cached reads. It was an option, and was removed because a frozen machine can then give a stale read.
- [kernel-copies.md](kernel-copies.md): The kernel discards attributes that anything overtakes, so the node holds an answer until the kernel's copy agrees with it.
- [half-applied-answers.md](half-applied-answers.md): The kernel marks attributes valid before it stores them, which could be seen while they had timeouts.
- [sizes-and-pages.md](sizes-and-pages.md): Copies on a cut-off node now wait instead of stopping short, and a page's padding never passes for contents.
- [guard-handles.md](guard-handles.md): The guard holds files open, which lets it find their pages and keep appenders waiting while the node is stopped.
- [written-pages.md](written-pages.md): A dirty page whose file another node has changed is written back as only the bytes that were stored to. Three gaps remain.
- [overtaken-trims.md](overtaken-trims.md): Reads could hang or show zeroes after a pause. Both are cured, at the price of a rare `EINTR` or `SIGBUS`.
- [resize-races.md](resize-races.md): A truncation waits while another node's kernel finishes a resize. An append that races with a truncation can still fail a mapping or a copy.
- [moved-directories.md](moved-directories.md): The guard makes the kernel follow a directory that another machine has moved, so that `..` is right.
- [owners-and-links.md](owners-and-links.md): Former owners are refused and link counts stay right. Locks on directories cannot be passed between machines.

## The mount
- [new-mount-gate.md](new-mount-gate.md): What this mount had to pass before it became the only one, and the failures on the way.
- [fixed-cases.md](fixed-cases.md): Which of the 386 cases that the old mount passed still pass, and why the others do not.
- [tests-that-can-fail.md](tests-that-can-fail.md): Five planted bugs were missed on the new mount, and one open bug had gone unnoticed. What became of the cases marked `race`.
- [honest-ci.md](honest-ci.md): One try for each case, the order of the stages, seeds for drills, and planted bugs as fail points.
- [test-time.md](test-time.md): What `make test` waited for, and why simulations now run at idle priority beside the longest real suite.
- [limits-of-linux.md](limits-of-linux.md): The limits that concern names, locks and `sync`, checked against the source.
- [limits-checked.md](limits-checked.md): A second reading of the limits, and the arguments that did not hold.
- [switching.md](switching.md): The change to this mount was twice made and taken back, before [it was made for good](one-mount.md).
- [retired-cases.md](retired-cases.md): The tests that went with the former mount, each with its reason.
- [overtaken-writes.md](overtaken-writes.md): After an absence, each commit has its own bytes checked, so writes beside another machine's are kept.
- [new-names.md](new-names.md): A dead writer's file gets no new name, though its directory moves. Copies after a refused `rename` are refused too.
- [holes-and-padding.md](holes-and-padding.md): A call goes on working on the pages after its answer. New holes stay hidden until then.
- [expiring-waits.md](expiring-waits.md): Each wait of the new mount that can run out, and what follows if it does.
- [resizers-that-outlast-a-node.md](resizers-that-outlast-a-node.md): A stalled thread cleared a page after a restart. What a node waits for is now noted for its next process.
- [inode-lock.md](inode-lock.md): Who waits for a file's inode lock, and four rules that end the circles which timers used to break.
- [thousands-of-files.md](thousands-of-files.md): One job's thousands of files are kept in sets, worked on a few at a time, and saved in shared rounds.
- [crowded-logs.md](crowded-logs.md): Hundreds of machines on one log share their commits and their notices.
- [sigbus.md](sigbus.md): No program learns of a size before its kernel has it, and a truncation gives way to calls that are under way.
- [turns-at-a-file.md](turns-at-a-file.md): A writer that is at work keeps its token from readers, so that a save in place costs one handover.
- [resizing-in-turn.md](resizing-in-turn.md): Truncations stand in line, so that none overtakes another machine's call.
- [ends-in-the-model.md](ends-in-the-model.md): Why the model of Linux had missed the wrong answers near a file's end, and how it was made to find them.
- [shared-logs.md](shared-logs.md): Reads of a shared log ended within a record. We guessed at one cause, and there were three.
- [needless-fences.md](needless-fences.md): Two files gave `EIO` although nothing was lost. Both causes were found by reading, and then forced in the simulator.
- [late-answers.md](late-answers.md): A late answer moved a directory back, and the pauses that we suspected were a false trail.
- [syncfs.md](syncfs.md): How a FUSE mount can hear of `sync` and `syncfs`.
- [names-and-marks.md](names-and-marks.md): Moves that wait for each other, listings that outlive their node, and a mark only while a file has pages.
- [move-turns.md](move-turns.md): Machines take turns at moving directories, so that no two kernels wait for each other.
- [limits-of-mappings.md](limits-of-mappings.md): Each supposed limit of mappings and lapses, checked in Linux's source. Five had cures, among them copies of pages.
- [sweep-times.md](sweep-times.md): A sweep's time counts mappings, it runs ahead of programs, packs give way to scenes, and a clean stop delays nobody.
- [new-mount-in-the-simulator.md](new-mount-in-the-simulator.md): The simulator runs either client, and the new mount's rules under the model of Linux.
- [earlier-figures.md](earlier-figures.md): Figures from before the new mount: beside Gluster and Ceph, growth to 192 nodes, and the studio of 600.
- [new-mount-at-the-peak.md](new-mount-at-the-peak.md): A small write waits for a core, not for the node. Lending it priority passes the gate; figures beside MooseFS.

## History
- [storms-of-lookups.md](storms-of-lookups.md): A render gets a scene's names and layers in bulk, and gives back what it has not used. One new frame leaves a large directory cached.
- [import.md](import.md): Small files move in by the batch, and large ones as unnamed files.
- [backup.md](backup.md): A backup is a plain tree that equals a snapshot.
- [no-copies-in-turn.md](no-copies-in-turn.md): Backups replace copying machines one by one, so disks no longer keep moved data.
- [usage-and-quotas.md](usage-and-quotas.md): How a tree's bytes are counted and limited.

## Speed
- [build-time.md](build-time.md): Whole-program optimisation is kept for packages, so the first build takes 79 s and not 370.
- [baseline.md](baseline.md): These are the figures of the first whole version, against which later ones are measured.
- [realistic-peak.md](realistic-peak.md): The benchmark now makes the calls of real programs, which showed that small writes were the slowest saves.
- [saves.md](saves.md): The entry traces where a save's time goes. Shorter queues at readers, a spare parity and the order of sending were kept.
- [silent-death.md](silent-death.md): The peak is measured with a machine that goes silent, on warm memory, and the saves that meet it are reported apart.
- [twins-checked.md](twins-checked.md): The suites nearly passed with twins, since few tests meet one. A build that gave every open a twin found three more bugs.
- [saves-together.md](saves-together.md): All the changes to saves at once, beside `0b44131a`, MooseFS and twins. A dead manager still costs a lease in some runs.
- [release-figures.md](release-figures.md): Each run behind the benchmarks of 0.3.0, beside `0b44131a`, and how much a busy host moved them.
- [escorts.md](escorts.md): Small writes are answered from their caller's core, by lending it real-time priority in a way that it cannot spoil. Raising only the node's threads lost the peak.
- [control-marks.md](control-marks.md): Control packets are marked, so that they can pass queued reads.
- [first-writer.md](first-writer.md): A directory is managed by the node that made it, which halves each round trip to its manager.
- [processor-time.md](processor-time.md): Holders no longer keep a second copy of what they read, and readers keep shorter queues during saves. The aims for processor time were not shown to be reached.
- [plain-saves.md](plain-saves.md): A last `chmod` clears the mark. Shorter segments lose, and not spinning gains on busy cores.
- [small-calls.md](small-calls.md): The first try at serving a program from its own core came nowhere near the target for small writes, and was not kept.
- [write-behind.md](write-behind.md): A stream of small writes is queued and answered at once. That took the slowest saves from over five times wire time to about 3.5, where the target is 1.6.
- [small-files.md](small-files.md): Small files live in their inodes and come with a listing, so a cold walk asks about once for each directory.
- [small-saves.md](small-saves.md): A change of mode or times shares the commit of the writes before it. The targets for small saves, `cp -a` and `rm -rf` were still missed.
- [cache-memory.md](cache-memory.md): Later peaks were slower than the first until serving a block to others stopped protecting it in the cache.
- [long-chunks.md](long-chunks.md): Chunks follow the link and not the processors, and a fast stream gets several receiving threads. A wider window cost saves too much.
- [chunks-on-real-machines.md](chunks-on-real-machines.md): We set out to lengthen chunks that were long already. No setting made bytes cheaper, and a narrow window only trades reads for saves.
- [saves-before-reads.md](saves-before-reads.md): On full processors, the threads that carry a save are worth three that read. Short slices alone gained nothing.
- [packs.md](packs.md): Read-ahead now crosses files that are read in no order. The gain on real nodes is small, and packs still miss their targets.

## Scale
- [growth.md](growth.md): Throughput is 93% of linear at 96 nodes on one host, and just misses 90% at 192.
- [scale.md](scale.md): Overload fed on itself in five ways at 1,000 nodes on one host. The entry has their cures, and predictions for real hardware.
- [connection-cost.md](connection-cost.md): Handshakes are cheaper, and a lost connection is announced to its peer. At 1,000 nodes on one host, calls still take up to 15 s.
- [studio.md](studio.md): 600 nodes on 200 machines moved 20 to 22 GB/s through a death, with no error. Release 0.2 moved 13 to 16.
- [where-the-time-goes.md](where-the-time-goes.md): On separate machines a save is spent in small calls on full cores. Only twins lowered its p99 much there.
- [herds-after-a-move.md](herds-after-a-move.md): When the shard above everybody's work moved, 150 machines fetched all of its files at once, and every save stood still.

## Operating and testing
- [recovery-guide.md](recovery-guide.md): The recovery guide as numbered steps, followed on real nodes.
- [late-messages.md](late-messages.md): Whether the seeds that made no progress were slow or stuck.
- [operations.md](operations.md): Commands gather figures only when asked, `fsck` takes no tokens, and status was corrected wherever it misled.
- [checking.md](checking.md): Independent audits of the tests and checks of the promises, with the verdict on each change to a test.
- [promise-checks.md](promise-checks.md): Calls on real nodes under faults were recorded and judged against a fixed list of promises. The entry has the runs, and a verdict for each promise.
- [promises-at-d214d2e.md](promises-at-d214d2e.md): The fixed list of promises against which those runs were judged.
- [differential.md](differential.md): The same random calls go to three mounts and a local directory. This found many wrong answers that no other test had.
- [disasters.md](disasters.md): The simulator restores several disks at once or loses the council, follows the guide, and judges what is left.
- [model.md](model.md): Leases and recalls are checked exhaustively in two models, and the simulator serves as the fuzzer.
- [ten-thousand-seeds.md](ten-thousand-seeds.md): The sweep of the new client, and the cause of each of its twelve failures.
- [tiny-bounds.md](tiny-bounds.md): Running the simulator with its limits made tiny finds bugs that ordinary seeds cannot reach.
- [open-bugs.md](open-bugs.md): Every open bug has a test that is expected to fail, and a row among the known issues. A busy host must not turn either into a false alarm.
- [lost-verdict.md](lost-verdict.md): One failure of the checker went unrecorded. It was very probably a race that has been cured, and every failing history is now kept.
- [failures-name-themselves.md](failures-name-themselves.md): Why one run of CI in seven failed. Three causes of four were the product's.
- [refused-change.md](refused-change.md): What was picked from the change that CI refused, and the cause of each test that had failed.
- [renamed-tests.md](renamed-tests.md): The former names of tests that could be read only after their neighbours.
- [changes-up-to-ea180212.md](changes-up-to-ea180212.md): The full changelog of that commit.
- [unfinished-speed.md](unfinished-speed.md): Changes for saves, packs and scale that are built but not checked, with their commits and figures.
- [lab.md](lab.md): A router namespace gives 1,000 nodes capped links on one host, and the benchmark reports even if a mount hangs.
- [cost-of-the-fixes.md](cost-of-the-fixes.md): The peak and the programs' benchmark, with 0.2.0 and with the fixes since.
- [cost-of-fixes.md](cost-of-fixes.md): What the earlier fixes for lost data cost in speed, measured together.

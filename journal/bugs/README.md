# Bugs

One entry for each bug that has been worked on since `d214d2e`: how it showed, its cause, its fix, its tests and its cost. What is still open is among the [known issues](../../docs/known-issues.md).
[cost-of-fixes.md](../cost-of-fixes.md) times the fixes together.

Under its title, each entry says who found the bug, by role. That line is about the bug as it first showed, and not about the forms that reviews found later.
The *first audit of the code* is the [hostile reading of `d214d2e`](../open-bugs.md), which was made in parts and before any of these fixes. The *outside checks of the promises* are in [promise-checks.md](../promise-checks.md).

## Lost data
- [L1](L1-dropped-writes-were-forgotten.md): Writes were dropped, and the next `fsync`, unlock and `close` all succeeded.
- [L2](L2-unsaved-files-replaced-saved-ones.md): A file whose writes were dropped replaced the saved version.
- [L3](L3-exit-did-not-wait.md): A program with threads exited with 0 before its output was saved.
- [L4](L4-refused-writes-land-later.md): A call that gave `ENOSPC` took effect later.
- [L5](L5-killed-jobs-come-back.md): A killed job's changes landed whenever its node returned.
- [L6](L6-two-holders-of-one-lock.md): Two holders of one exclusive lock.
- [L7](L7-asynchronous-writes.md): An asynchronous write truncated others' saves, or was stored shuffled.
- [L8](L8-append-flags.md): `RWF_APPEND` overwrote another machine's save, and `RWF_NOAPPEND` appended.
- [L9](L9-locks-released-before-saving.md): A lock was released before its holder's other files were saved.
- [L10](L10-lost-locks-guard-nothing-else.md): The holder of a lost lock went on changing other files.
- [L11](L11-written-pages-undo-saves.md): A page that was written back undid other saves.
- [L12](L12-stores-left-behind.md): Unlocking, renaming and exiting left stores behind.
- [N720, N722, N724, N725](N720-N722-N724-N725-what-follows-dropped-writes.md): A crash dropped writes, and a database went on as if they had been saved.
- [N850](N850-programs-entered-a-spoilt-region-together.md): Programs that started together all entered a spoilt region of Berkeley DB.
- [N852](N852-a-lost-region-failed-other-jobs.md): A lost region of Berkeley DB failed all jobs of its user on that machine.
- [N851 and N853](N851-N853-bystanders-pay-for-looks.md): A halted lock slowed every program, and looks that waited in line failed them.
- [N854, N855, N796, N797, N880](N854-N855-N796-N797-N880-whom-a-halt-reaches.md): A halt after a crash reached jobs that had lost nothing, and missed some that had. N880 is open.
- [N972](N972-a-halt-bars-newer-files.md): A halt still bars files that were made after the crash. It is open.
- [N800](N800-lmdbs-reader-went-back.md): After a crash, a reader of LMDB saw less than had been synced.
- [L13](L13-zeroes-are-saved.md): Zeroes were saved after a `read` into a mapping, and over an append.
- [L14](L14-dirty-pages-of-a-paused-node.md): A paused node's dirty pages stayed readable and writable.
- [L15](L15-a-directory-that-is-gone.md): A node wrote into a disk that was mounted over it, and into files that were deleted.
- [L16](L16-drain-and-forget.md): `drain` and `forget` gave up last copies and votes.
- [L17](L17-metadata-erased-on-one-word.md): Nodes erased their metadata on one peer's word.
- [L18](L18-the-council-is-gone.md): Once most of the council's disks were gone, so was every file.
- [L19](L19-written-off-but-running.md): Nodes that were written off while they ran undid later saves.
- [L20](L20-repeated-relocation.md): A repeated relocation pointed a file at a deleted segment.
- [L21](L21-stand-ins-clones-and-mount-points.md): Saves went to hidden directories, to clones, and under a mount point.
- [L22](L22-a-store-under-a-lost-lock.md): A store under a lost lock was dropped, and the unlock succeeded.
- [L23](L23-killed-programs-stores.md): A killed program's stores landed on later saves.
- [L24](L24-an-unseen-holder-after-a-restart.md): A holder that the node cannot see writes after a restart.
- [L25](L25-stale-shared-memory.md): SQLite and LMDB trusted the shared memory of a machine that had just gone away.
- [L26](L26-a-live-program-lost-writes-with-a-killed-one.md): A live program's writes were dropped with those of a killed one.
- [L27](L27-unseen-appends-overwrite.md): Appends of programs that the node cannot see overwrite each other.
- [L28](L28-a-killed-job-landed-on-its-second-run.md): With no fault, a killed job's writes landed on its second run.
- [L29](L29-files-that-only-a-ring-has.md): A program that had a file only in an io_uring exited before its writes were saved.
- [L30](L30-an-unlock-hid-dropped-changes.md): An unlock succeeded although its program's changes had been dropped.
- [L31](L31-a-lengthening-cleared-another-machines-write.md): With no fault, lengthening or punching a mapped file had zeroes saved over another machine's write.
- [L32](L32-a-lengthening-cleared-its-new-last-page.md): A lengthening by several pages had zeroes saved over another machine's write to the new last page.
- [L33](L33-stores-into-a-new-hole-were-lost.md): With no fault, stores into a hole that the mapping already showed were lost.
- [L34](L34-a-later-backup-stopped-a-restored-cluster.md): One later backup stopped a restored cluster, and the advice then gave up all saves since.
- [L35](L35-a-torn-backup-was-believed.md): A restored file of fragments was believed although it was torn.
- [L36](L36-a-clean-stop-gave-up-early.md): A clean stop gave up on writes that were being saved, and exited with 0.
- [L37](L37-a-full-cluster-turned-back-a-database-index.md): SQLite in WAL mode lost a confirmed commit as the cluster filled up.
- [L38](L38-a-deposed-manager-cost-sound-names.md): A deposed manager made `accept-loss` remove the names of sound files.
- [L39](L39-an-unlock-outran-other-mappings.md): The next holder of a lock read an old page of its mapping, and an update was lost.
- [L40](L40-early-snapshots-ran-old-shards.md): Two machines with snapshots of the cluster's first days ran old shards beside the real ones, and files reverted.
- [L41](L41-an-exit-that-is-looked-at-does-not-wait.md): A program that is being looked at through `/proc` can exit before its stores are saved.
- [L44](L44-a-kill-dropped-a-live-programs-stores.md): Killing one program dropped a live program's stores.
- [L46](L46-files-were-given-up-while-their-machine-was-off.md): `accept-loss` gave up files whose machine was only off, and `forget` then gave up their last copies.
- [L47](L47-linked-names-do-not-come-back.md): A name that was made by `link` does not come back with its shard.
- [L49](L49-a-write-outlasted-its-close.md): A write that outlasted its `close` landed on a later save.
- [L50](L50-gone-named-two-machines.md): `--gone` gave up a machine that was not meant.
- [N81](N81-late-write-across-the-last-upgrade.md): A late write is misjudged during an upgrade.
- [N82](N82-write-that-follows-a-save-is-dropped.md): A cut drops a write that follows a save.
- [N83](N83-later-write-outlives-a-dropped-one.md): A later write outlives a dropped one.
- [N84](N84-earlier-write-lands-on-a-later-save.md): An earlier write lands on a later save, with no fault.
- [N84, L28](N84-L28-two-machines-store-to-one-byte.md): Of two machines' stores to one byte, one was lost in silence.
- [N1150, N1151](N1150-N1151-old-pages-after-a-parting.md): After another machine's `munmap` or exit, a store was dropped, and a lock's next holder loaded old bytes.
- [N212](N212-a-lost-locks-child-stored-through-a-strangers-descriptor.md): A lost lock's child stored through a stranger's descriptor.
- [N85](N85-returning-node-reads-doomed-writes.md): A returning node reads writes that are about to be dropped.
- [N86](N86-interleaved-rows-are-dropped.md): Writes between many ranges of another machine are dropped.
- [N87](N87-late-store-undoes-a-revert.md): A late store undoes a save that repeats the old bytes.
- [N92](N92-stores-are-dropped-for-an-unchanged-byte.md): Late stores are dropped for a byte that was written but not changed.
- [N111](N111-stores-writes-and-truncations-hang.md): Stores, writes and truncations of one file hang.
- [N112](N112-a-write-waits-behind-stores.md): A write waits behind another machine's stores.
- [N116](N116-a-mapper-dies-on-the-trial-mount.md): A mapper on the trial mount dies with no fault.
- [N96](N96-sick-writer-overwrites-a-new-version.md): A machine with a sick link overwrites a new version.
- [N97](N97-earlier-store-lands-on-a-new-version.md): An earlier store lands on a new version, with no fault.
- [N98](N98-late-write-undoes-a-save-by-mapping.md): A late write lands on a save that was made through a mapping.

## Security
- [S1](S1-permissions-checked-too-early.md): A permission was checked before its change, and not in it.
- [S2 and W11](S2-kernel-timeouts.md): The kernel's timeouts rested on a user's thread.
- [S3](S3-a-seed-keeps-members-down.md): Whatever answered at a seed's port could keep members from starting.
- [S4](S4-deep-trees.md): A deep tree cost a node its lease, and stalled all moves of directories.
- [S5](S5-memory-of-open-directories.md): Open directories took a node's memory without bound.
- [S6](S6-key-and-data-of-a-user.md): A key file or data directory that a user owned was accepted.
- [S7](S7-a-look-at-an-epoll-hung-the-node.md): A user could hang his machine's node with an epoll descriptor.
- [S8](S8-waiting-writes-took-memory.md): Waiting writes took a node's memory without bound.
- [S9](S9-an-ending-thread-hid-another.md): A thread that ended hid another that had dropped its capabilities.
- [S10](S10-a-renamed-worker-keeps-its-capabilities.md): A worker of io_uring that is renamed keeps the capabilities that its thread has dropped.

## Hangs and crashes
- [H1](H1-an-append-waits-for-a-fill.md): An append and a page fill waited for each other for ever.
- [H2](H2-new-addresses.md): After a power cut, new addresses kept the cluster down.
- [H3](H3-a-read-waits-for-ever.md): A read waited for ever after one disk had stalled.
- [H4](H4-a-waiting-rename.md): One waiting `rename` froze a healthy directory, and renames that crossed livelocked.
- [H5](H5-no-leader.md): The council or a shard stayed without a leader.
- [H6](H6-nodes-that-do-not-start.md): A node did not start from a live backup, on a full disk, or with a bad sector.
- [H7](H7-bad-paths.md): Saves waited for as long as one path dropped large packets.
- [H8](H8-deletes-free-nothing.md): One erasure that could not be written stopped a store.
- [H9](H9-a-read-never-ends.md): A read never ended amid small writes.
- [H10](H10-locks-and-fast-timers.md): With a fast timer, a free lock was never granted.
- [H11](H11-a-silent-guard.md): A silent guard stalled other nodes, and its threads had no bound.
- [H12](H12-waiting-programs-cannot-be-killed.md): On a machine that is cut off, some waiting programs could not be killed.
- [H13](H13-umount-warm-and-poison.md): `umount` left a node down, `warm` did not end, and one request could crash six managers.
- [H13](H13-accept-loss-waits-in-silence.md): `accept-loss` could wait without end, and without a word.
- [H14](H14-a-bystander-keeps-a-lock.md): A bystander kept a lock from before a restart.
- [H15](H15-recalls-waited-for-a-search.md): Calls waited for up to a minute while a file was truncated, stored to and written.
- [H16](H16-growth-waited-for-a-closed-file.md): Every call on a file hung for ever, after it was closed while it grew.
- [H17](H17-the-runner-aborted-other-mounts.md): A node stopped just after it had mounted, because another test had aborted its connection.
- [H18](H18-a-shard-was-left-with-one-voter-of-two.md): A shard lost its majority for good to one lost disk.
- [H19](H19-a-punch-waited-for-fills.md): A punch waited for fills that were waiting for it.
- [H20](H20-a-punch-never-caught-up-with-readers.md): A wide punch did not return while programs kept reading the mapping.
- [H21](H21-a-node-could-not-restart-after-an-upgrade.md): A node could not restart itself once its program had been replaced.
- [H22](H22-a-fill-and-a-roll-call-waited-for-each-other.md): A page fill and a new manager's roll call waited for each other.
- [H23](H23-a-slow-node-never-caught-up.md): A node that had fallen behind with its recalls never caught up.
- [H24](H24-a-rename-never-caught-up-with-a-writer.md): A `rename` or `fsync` never caught up with another machine's steady writer.
- [H25](H25-two-mappers-outran-the-saving.md): A node grows without bound while two machines keep storing to one mapped file.
- [H26](H26-renames-behind-a-partly-cut-off-manager.md): Renames waited behind a manager that was partly cut off.
- [H30](H30-a-long-read-crawls-after-a-pause.md): A long read crawled after three of its stores had been paused.
- [H34](H34-a-file-hangs-amid-appends-and-fills.md): A file hung on one machine amid appends, truncations and fills.
- [H32](H32-shards-without-a-manager-after-a-restore.md): Shards had no manager after a restore from snapshots that were taken amid a drain.
- [H38](H38-a-shard-needed-the-replica-that-had-no-room.md): A shard could not commit without a replica that had no room for its snapshot.

## Wrong answers
- [W1](W1-cached-reads.md): Reads through the page cache were short, stale or padded with zeroes.
- [W2](W2-old-pages-and-sizes-on-a-healthy-node.md): Old pages and sizes on a healthy node.
- [W3](W3-the-guards-work-outlasts-the-lease.md): The guard's work outlasted the lease.
- [W4](W4-pages-with-no-guard.md): Old pages when the guard cannot act.
- [W5](W5-a-stopped-clock.md): A node whose clock had stopped with it read stale bytes.
- [W6](W6-ordinary-programs-fail.md): Ordinary programs failed with no fault.
- [W7](W7-machines-of-one-name.md): Machines of one name that swapped addresses gave `lost`.
- [W8](W8-detached-mounts.md): After `umount -l`, open files gave wrong sizes.
- [W9](W9-long-vectors-and-ring-renames.md): A short `writev` append was interleaved, and a `rename` through io_uring had two winners.
- [W10](W10-failed-fills.md): `SIGBUS` or `EINTR` when an append raced with a truncation.
- [W11](W11-mounts-that-cannot-keep-the-promises.md): A node that could not see its callers gave wrong answers.
- [W12](W12-long-reads-and-removed-directories.md): Four differences from a local disk.
- [W13](W13-old-paths.md): `getcwd` gave the path from before a move.
- [N870](N870-two-errands-lent-one-name.md): A name outlived its file, when two errands were lending it.
- [W14](W14-sizes-after-two-pauses.md): `lseek(SEEK_END)` gave a size near 2^63 after two pauses.
- [W15](W15-zeroes-during-a-clean-stop.md): `sendfile` gave zeroes during a clean stop.
- [W16](W16-a-cached-acl.md): `getxattr` gave an old ACL.
- [W17](W17-what-a-hold-does-to-programs.md): What a hold does to ordinary programs.
- [W18](W18-ring-appends-are-refused.md): Appends through io_uring are refused amid another machine's.
- [W19](W19-half-a-file-under-a-new-name.md): A part of a file gets a new name while its writer is away.
- [W20](W20-a-former-ancestor-gave-eloop.md): A former ancestor, looked up below a directory, gave `ELOOP`.
- [W21](W21-waiters-failed-with-a-neighbours-lock.md): Programs that only waited for a lock failed when their neighbour lost it.
- [W22](W22-a-lock-outlives-its-close.md): A lock outlived the `close` that gave it up.
- [W23](W23-a-store-that-changes-nothing.md): A store that changes no byte leaves the file's times alone.
- [W24](W24-reads-under-a-lost-lock.md): The holder of a lost lock read other files with no error.
- [W25](W25-bytes-cleared-in-a-pipe.md): Appended bytes were cleared in a pipe by an earlier truncation.
- [W26](W26-a-late-lock-hid-old-files.md): A lock that was granted as its lease ended hid files that nobody had changed.
- [W27](W27-a-moved-directory-was-shown-empty.md): A directory that was moved just as another machine replaced or removed it was shown empty there.
- [W28](W28-a-read-into-a-mapping-gave-ebadf.md): A read into a shared mapping gave `EBADF`.
- [W29](W29-a-sparse-archive-missed-stores.md): `tar --sparse` archived zeroes for a file with unsaved stores.
- [W30](W30-a-save-is-dated-before-it-was-seen.md): A save is dated before other machines could see it.
- [W31](W31-fsck-missed-files-that-were-moved.md): `fsck` and `accept-loss` missed lost files that were moved during their walk.
- [W32](W32-bytes-outlived-a-truncation.md): After `ftruncate`, `sendfile` still sent the bytes that had been cut off.
- [W33](W33-close-moves-the-change-time.md): `close` moves a file's change time.
- [W34](W34-a-killed-change-left-an-old-size.md): A killed program's change left its own kernel with the old size or owner.
- [W35](W35-the-guard-breaks-a-write-lease.md): The guard's own `open` breaks a write lease.
- [W36](W36-a-cut-off-read-showed-two-versions.md): A long read on a machine that was cut off showed two versions.
- [W37](W37-a-copy-missed-its-own-append.md): `sendfile` and `copy_file_range` can end before a line that their program has just appended.
- [W38](W38-sound-files-were-listed-for-deleting.md): `accept-loss` advised deleting files that were sound.
- [W40](W40-a-suspended-program-got-eintr.md): A program that was suspended while it waited got `EINTR`.
- [W41](W41-a-move-unmounts-what-is-below.md): Another machine's move of a directory can unmount what is mounted below it.
- [W43](W43-waiting-reads-took-the-room-of-others.md): Long reads that waited made those of other files show two versions.
- [W45](W45-a-failed-walk-passed-for-no-loss.md): `accept-loss` said "no loss" when it could not check the files.
- [W48](W48-root-loses-its-capabilities-amid-threads.md): Through io_uring, root is taken to lack its capabilities while its threads begin and end.

## Other promises
- [B1](B1-status-better-than-the-truth.md): Status said better than the truth.
- [B2](B2-three-nodes-ran-out-of-room.md): Among three nodes, saves failed while one was down or its disk was full.
- [B3](B3-enospc-beside-free-room.md): `ENOSPC` while `df` showed room.
- [B4](B4-repair-never-ended.md): A repair never ended, and a replica stayed behind.
- [B5](B5-long-saves-on-full-disks.md): Saves take over 5 s on full disks.
- [B6](B6-tiles-and-a-lost-node.md): Losing a node cost readers of tiles five to eight times its share.
- [B7](B7-a-starved-node-and-a-death-amid-a-move.md): A starved node loses its lease, and a death amid a move holds up bystanders.
- [B8](B8-omissions-and-a-wrong-address.md): Omissions in the guides, a silent old kernel, and a wrong address.
- [B9](B9-refusals-where-nothing-was-lost.md): A file is held back although its writer lost nothing.
- [B10](B10-congestion-kept-two-nodes-off-duty.md): A congested network kept its first witnesses off duty.
- [B11](B11-a-frame-that-was-rendered-again-was-held-back.md): A frame that had been rendered again was held back on the machine that first failed.
- [B12](B12-memory-beyond-the-allowance.md): A node takes more memory than its cache and 300 MiB.
- [B13](B13-df-offered-the-disks-of-drained-machines.md): `df` offered the disks of drained machines.
- [B14](B14-ok-with-one-of-five-drained.md): Status said `ok` with one of five machines drained.
- [B15](B15-a-large-loss-could-not-be-named.md): After a large loss in a large cluster, `fsck` and `accept-loss` would name no file.
- [B17](B17-buffers-that-cannot-be-pinned.md): `read` and `write` give `EFAULT` for memory that Linux cannot pin.

## Checks
- [T1](T1-the-simulators-excuses.md): The checks excused more than the promises do.
- [T2](T2-false-alarms-of-the-last-stage.md): The simulator's last stage raised false alarms.
- [T3](T3-the-differentials-allowances.md): The differential test allowed more than the documents do.
- [T4](T4-a-change-time-went-back.md): A file's change time went back.

## Found since release 0.2.0
- [B20](B20-enospc-straight-after-a-delete.md): A save straight after a delete gives `ENOSPC`.
- [B21](B21-a-listing-gives-einval.md): A listing gives EINVAL after a crash.
- [K1](K1-copies-taken-in-turn-lose-files.md): Copies taken in turn lose files.
- [K2, K3](K2-a-later-disk-gave-up-its-saves.md): After a restore, a later disk gave up its saves.
- [K4](K4-a-machine-joins-a-trial-of-the-backups.md): A real machine joins a trial of the backups.
- [K5](K5-a-lock-holder-is-missed-after-a-restart.md): A lock holder is missed after a restart.
- [K6](K6-a-save-in-place-on-a-full-cluster.md): A save in place on a full cluster can lose both versions.
- [K7](K7-a-save-did-not-survive-two-losses.md): A confirmed save did not survive two lost machines.
- [K8](K8-later-files-cannot-be-named.md): `accept-loss` cannot name files that were made after the last copy of their directory.
- [K9](K9-wrong-bytes-after-a-restart.md): Wrong bytes after a restart, which turned out to need only racing appends.
- [K10](K10-a-slow-machine-keeps-old-pages.md): A slow machine keeps old pages.
- [K11](K11-a-read-mixes-two-versions.md): A read mixes two versions.
- [K12](K12-old-answers-on-an-absent-node.md): Old answers on an absent node.
- [K13](K13-an-inode-number-is-used-twice.md): An inode number can be used twice.
- [K14](K14-inode-numbers-passed-2-53.md): Inode numbers passed 2^53.
- [N712](N712-a-manager-that-reads-slowly.md): A manager whose disk is slow to read stalls other machines.
- [N714](N714-a-snapshot-on-full-disks.md): Each start of the whole cluster takes a scheduled snapshot on full disks.
- [N716](N716-reordered-packets-of-one-machine.md): One machine whose packets are late and reordered stalls the others.
- [K15](K15-sendfile-gave-zeroes.md): Sendfile gave zeroes.
- [K16](K16-lseek-gave-an-inflated-size.md): Lseek gave an inflated size.
- [K17](K17-a-copy-stopped-at-the-old-end.md): A copy stopped at the old end.
- [K18](K18-copies-stopped-after-one-page.md): Copies stopped after one page.
- [K19](K19-a-sparse-read-gave-zeroes.md): A sparse read gave zeroes.
- [K20](K20-a-verdict-was-lost.md): A verdict was lost.
- [K22](K22-a-directorys-times-lagged.md): A directory's times and size lagged on other machines.
- [K23](K23-old-pages-after-a-sleep.md): Old pages after a sleep.
- [K24](K24-stat-clears-the-last-page.md): Stat clears the last page.
- [K25](K25-status-says-more-than-it-knows.md): Status says `lost` while a machine that has the bytes is only off.
- [K26](K26-df-shows-an-empty-cluster.md): `df` showed an empty cluster after a cold start.
- [K27](K27-history-outlives-a-users-rights.md): History outlives a user's rights.
- [K28](K28-a-runaway-job-erases-history.md): A runaway job erases history.
- [N610 to N612, N614, N615, N650, N651 and J7](N610-N611-N612-N614-N615-N650-N651-J7-full-disks-erase-the-history.md): Full disks erased history that was within its reserve.
- [N649](N649-small-files-keep-a-cluster-full.md): A cluster stayed full after its small files were deleted.
- [N840](N840-the-history-of-small-files-never-makes-way.md): The history of deleted small files never made way for a save.
- [N842 and N845](N842-N845-full-disks-amid-an-upgrade.md): Amid an upgrade, deleting made no room, and the wrong snapshots went.
- [N844](N844-a-pin-on-full-disks-swallows-deletions.md): After a pin on full disks, deleting makes no room. It is open.
- [N613 and N654](N613-N654-xfs-exceeds-the-capacity.md): A node on XFS exceeded its capacity.
- [N770 and N771](N770-N771-two-tests-passed-by-luck.md): A copy counted a segment as missing that was still being written, and a steady writer overfilled the disks.
- [N772](N772-save-gives-up-as-history-makes-way.md): A save gave up just as the history made way.
- [K29](K29-old-rights-during-a-chmod.md): Old rights during a chmod.
- [K30](K30-restored-directory-has-lost-its-quota.md): A restored directory has lost its quota.
- [K31](K31-a-thread-keeps-a-lent-priority.md): A thread keeps a lent priority.
- [K32](K32-a-leaked-key-opens-recordings.md): A leaked key opens recordings.
- [K33](K33-the-host-stood-still.md): The host stood still.
- [K34](K34-600-nodes-on-a-starved-host.md): 600 nodes on a starved host.
- [K35](K35-a-database-stopped-after-a-pause.md): A database stopped after a pause.
- [K36](K36-a-busy-guard-was-killed.md): A busy guard was killed.
- [K37](K37-a-node-cannot-end.md): A node cannot end.
- [N172](N172-a-drain-says-degraded.md): Draining or adding a healthy machine gives `degraded`.
- [N176](N176-saves-waited-for-a-count.md): After one fault, saves on crowded disks waited for over 5 s.
- [N320](N320-accepted-bytes-inherited-a-spent-wait.md): An accepted append was refused before it had tried the room that is kept for it.
- [N371](N371-writes-accepted-on-garbage.md): `write` accepted bytes on the strength of garbage that never came free.
- [N410](N410-a-discarded-cut.md): The kernel discarded the answer that was to lower a size, and nobody gave it again.
- [N374](N374-a-killed-job-behind-a-live-one.md): A killed job that waited behind a live one landed on a later save.
- [N400](N400-a-read-missed-its-own-machines-growth.md): A read ended short of a write of its own machine that another machine had read.
- [N375](N375-a-read-ended-short.md): A `read` ended short as its node died.
- [N300](N300-a-32-bit-read-did-not-wait.md): A 32-bit program's `read` was taken for an `lseek`.
- [N430](N430-a-store-was-not-saved.md): A store was missing straight after its `msync` or `fsync`.
- [N431](N431-a-retirement-outlasted-its-vnode.md): After a crash, stores were dropped and `msync` succeeded.
- [N600](N600-a-failed-descriptor-dropped-others-stores.md): One failed descriptor had other jobs' stores dropped.
- [N605](N605-a-crash-amid-a-truncation-undid-a-store.md): A crash amid a truncation undid another machine's store.
- [N629](N629-an-open-waits-beside-a-storer.md): An `open` waited for as long as another machine went through a mapping.
- [N675, N680, N681](N675-N680-N681-late-write-backs.md): Write-backs came after the node had stopped waiting for them.
- [N676](N676-a-write-back-undid-a-hole.md): A write-back brought a hole's old bytes back.
- [N391](N391-a-new-keeper-refuses-held-copies.md): A new keeper refuses the copies that the old one held.
- [N441](N441-stores-without-room-are-dropped.md): Stores that find no room are dropped once another machine has changed their file.
- [N482](N482-direct-read-of-a-growing-file.md): A read with `O_DIRECT` showed two versions of a growing file.
- [N500, N601, N677](N500-N601-N677-bytes-of-writes-that-never-arrived.md): The bytes of a killed or refused write stayed in the pages, and a read wiped out stores.
- [N665, N667](N665-N667-the-keeper-lacked-memory-and-descriptors.md): The keeper stood still when memory was short, and ran out of descriptors.
- [N727](N727-a-witness-was-held-to-another-page.md): Stores were dropped for a direct read that nobody had made.
- [N630, N632](N630-N632-a-truncation-failed-and-was-made.md): A truncation failed at a lapse, and had been made.
- [N835, N836, N838](N835-N836-N838-sendfile-took-a-hidden-page.md): After an absence, `sendfile` gave old bytes from a hidden page.
- [N837](N837-a-restart-stalls-beside-stores-and-writes.md): A restart holds calls for 10 s beside jobs that both store and write.
- [K38](K38-a-repair-waited-for-ever.md): A repair waited for ever.
- [K39](K39-no-council-after-swapped-disks.md): No council after swapped disks.
- [K40](K40-a-mangled-record-panics-nodes.md): A mangled Raft message can make other nodes panic.
- [K41](K41-starved-clusters-did-not-end.md): Starved clusters did not end.
- [K42](K42-a-busy-machine-does-not-sleep.md): A busy machine does not sleep.
- [K43](K43-an-upgrade-was-cut-off.md): An upgrade was cut off.
- [K44](K44-a-hung-gateway-keeps-its-address.md): A hung gateway keeps its address.
- [K45](K45-the-peak-is-too-slow.md): The peak is too slow.
- [K46](K46-throughput-grows-too-little.md): Throughput grows too little.
- [K47](K47-long-calls-at-600-nodes.md): Long calls at 600 nodes.
- [K49](K49-a-dead-onlooker-holds-up-a-save.md): A dead onlooker holds up a save.
- [K50](K50-a-restart-breaks-open-files.md): A restart breaks open files.
- [K51](K51-errors-after-an-absence.md): Errors after an absence.
- [K52](K52-a-save-returns-before-a-size-is-known.md): A save returns before a size is known.
- [K53](K53-own-appends-on-a-full-cluster.md): On a full cluster, a read of one's own unsaved appends gives `ENOSPC`.
- [K54](K54-a-loss-is-reported-to-another-program.md): A loss is reported to another program.
- [K56](K56-waits-of-over-5-s.md): Waits of over 5 s.
- [K57](K57-healthy-nodes-lost-leases.md): Healthy nodes lost leases.
- [K58](K58-tests-that-failed-once.md): Tests that failed once.
- [K59](K59-a-save-waits-for-history-to-go.md): A save waits for history to go.
- [K60](K60-metadata-is-refused-while-df-shows-room.md): Metadata gives `ENOSPC` while `df` shows room.
- [K61](K61-the-rpm-cannot-mount-on-rhel-9.md): The rpm cannot mount on rhel 9.
- [L51](L51-ring-calls-at-the-position.md): Calls through io_uring do not advance the descriptor's position.
- [N1](N1-restore-destroys-every-version.md): Restore destroys every version.
- [N2](N2-backup-has-zeroes-beside-a-writer.md): Backup has zeroes beside a writer.
- [N3](N3-backup-on-rotated-disks-misses-a-week.md): Backup on rotated disks misses a week.
- [N4](N4-cold-start-erases-all-history.md): Cold start erases all history.
- [N5](N5-restore-destroys-a-save-that-its-undo-lacks.md): Restore destroys a save that its undo lacks.
- [N6](N6-undoing-the-oldest-restore-destroys-its-snapshot.md): Undoing the oldest restore destroys its snapshot.
- [N7](N7-one-users-file-stops-all-backups.md): One users file stops all backups.
- [N8](N8-user-restores-a-secret-that-he-never-could-read.md): User restores a secret that he never could read.
- [N9](N9-roots-restore-hands-a-user-anothers-secret.md): Roots restore hands a user anothers secret.
- [N10](N10-user-changes-backups-in-a-directory-that-existed.md): User changes backups in a directory that existed.
- [N11](N11-restore-follows-a-directory-that-was-moved-into-place.md): Restore follows a directory that was moved into place.
- [N12](N12-verify-gives-up-at-an-unreadable-file.md): Verify gives up at an unreadable file.
- [N13](N13-backup-forgets-a-lost-files-second-name.md): Backup forgets a lost files second name.
- [N14](N14-du-on-an-absent-node-gives-an-old-sum.md): Du on an absent node gives an old sum.
- [N15](N15-restored-file-has-a-wrong-count-of-blocks.md): Restored file has a wrong count of blocks.
- [N16](N16-latest-leads-nowhere-after-two-interruptions.md): Latest leads nowhere after two interruptions.
- [N17](N17-one-user-keeps-all-others-from-restoring.md): One user keeps all others from restoring.
- [N18](N18-returning-gateway-overwrites-a-later-save.md): Returning gateway overwrites a later save.
- [N19](N19-close-hides-dropped-writes-of-a-pool.md): Close hides dropped writes of a pool.
- [N20](N20-file-seems-absent-during-a-cut.md): A handled signal made saved files seem absent.
- [N21](N21-cut-corrupts-an-unsynced-sqlite-database.md): Cut corrupts an unsynced sqlite database.
- [N22](N22-protect-mount-point-over-a-mount-protects-nothing.md): `protect-mount-point` did nothing beneath a mount.
- [N23](N23-clean-stop-drops-stores-and-reports-success.md): Clean stop drops stores and reports success.
- [N24](N24-user-opens-a-file-as-its-acl-is-removed.md): A user opened a file as its ACL was removed.
- [N25](N25-a-size-that-the-file-never-had.md): A size that the file never had.
- [N26](N26-file-bound-into-a-container-goes-stale.md): File bound into a container goes stale.
- [N27](N27-rename-misses-a-replaced-directory.md): A `rename` missed a directory that had been replaced.
- [N28](N28-loser-of-a-rename-gets-eexist.md): The loser of two equal renames got `EEXIST`.
- [N29](N29-program-seems-deleted-after-a-rename.md): A running program seemed deleted after `mv`.
- [N30](N30-paused-node-repeats-an-old-stop-all.md): Paused node repeats an old stop all.
- [N31](N31-drain-takes-the-margin-of-given-turns.md): Drain takes the margin of given turns.
- [N32](N32-yes-for-a-paused-store-is-no-turn.md): Yes for a paused store is no turn.
- [N33](N33-copy-right-after-stop-all-does-not-start.md): Copy right after stop all does not start.
- [N34](N34-smb-flush-that-fails-is-never-answered.md): Smb flush that fails is never answered.
- [N35](N35-smb-shows-an-old-time-while-a-file-is-open.md): Smb shows an old time while a file is open.
- [N36](N36-absent-caches-keep-a-sick-store-on-duty.md): Absent caches keep a sick store on duty.
- [N37](N37-bad-link-of-the-caches-makes-stores-sick.md): Bad link of the caches makes stores sick.
- [N38](N38-reinstalled-package-does-not-start-at-boot.md): Reinstalled package does not start at boot.
- [N39](N39-rename-publishes-a-part-from-the-other-mount.md): Rename publishes a part from the other mount.
- [N40](N40-restart-lets-an-append-overwrite-a-save.md): Restart lets an append overwrite a save.
- [N41](N41-berkeley-db-is-not-refused-to-a-second-machine.md): Berkeley db is not refused to a second machine.
- [N42](N42-write-from-the-other-mount-fences-a-writer.md): Write from the other mount fences a writer.
- [N43](N43-restart-drops-accepted-writes.md): Restart drops accepted writes.
- [N44](N44-live-mapper-dies-after-a-cut.md): Live mapper dies after a cut.
- [N45](N45-snapshot-opens-a-private-tree.md): Snapshot opens a private tree.
- [N46](N46-rename-forges-a-snapshot.md): Rename forges a snapshot.
- [N47](N47-restart-tears-an-append.md): Restart tears an append.
- [N48](N48-write-lease-defeats-an-unlocks-save.md): Write lease defeats an unlocks save.
- [N49](N49-half-of-a-small-write-is-seen.md): Half of a small write is seen.
- [N50](N50-restart-leaves-a-file-busy.md): Restart leaves a file busy.
- [N51](N51-name-gives-estale-after-a-move.md): Name gives estale after a move.
- [N52](N52-rename-hangs-beside-the-other-mount.md): Rename hangs beside the other mount.
- [N53](N53-calls-wait-31-s-behind-a-moved-directory.md): Calls wait 31 s behind a moved directory.
- [N54](N54-link-and-truncation-wait-for-each-other.md): Link and truncation wait for each other.
- [N55](N55-waiter-cannot-be-killed-after-a-crash.md): Waiter cannot be killed after a crash.
- [N56](N56-restart-into-the-default-mount.md): Restart into the default mount.
- [N57](N57-crash-amid-an-unlock-loses-other-locks.md): Crash amid an unlock loses other locks.
- [N58](N58-restart-after-a-signal-to-the-keeper.md): Restart after a signal to the keeper.
- [N59](N59-full-quota-stops-the-takeover-of-an-address.md): Full quota stops the takeover of an address.
- [N60](N60-deleting-hangs-on-disks-that-others-filled.md): Deleting hangs on disks that others filled.
- [N61](N61-deleting-on-a-nearly-full-disk-ends-the-node.md): Deleting on a nearly full disk ends the node.
- [N62](N62-ok-though-a-zone-cannot-be-spared.md): Ok though a zone cannot be spared.
- [N63](N63-a-directorys-time-goes-back.md): A directory's modification time went back.
- [N64](N64-node-starts-without-its-listed-disk.md): Node starts without its listed disk.
- [N65](N65-a-comment-becomes-part-of-a-path.md): A comment becomes part of a path.
- [N66](N66-doctor-passes-a-bad-directory.md): Doctor passes a bad directory.
- [N67](N67-a-mapping-hangs-after-a-crash.md): A mapping hangs after a crash.
- [N68](N68-backup-recycles-a-generation-across-a-gap.md): A backup recycles a generation across a gap.
- [N69](N69-restore-still-destroys-a-save.md): A restore still destroys a save, with status 0.
- [N70](N70-restore-fails-during-an-upgrade.md): Restore fails during an upgrade.
- [N71](N71-restore-refuses-the-file-of-a-crashed-save.md): A restore refuses the file of a crashed save.
- [N72](N72-user-cannot-restore-their-own-file.md): A user cannot restore their own file.
- [N73](N73-killed-restore-makes-saves-fail.md): A killed restore makes saves fail.
- [N74](N74-two-stops-at-once-wait-for-each-other.md): Two stops at once waited for each other.
- [N75](N75-yes-for-a-drained-store-is-no-turn.md): A yes for a drained store was no turn.
- [N76](N76-deleting-hangs-after-a-restart-on-full-disks.md): Deleting hangs after a restart on full disks.
- [N77](N77-lost-files-are-not-brought-back.md): Lost files are not brought back.
- [N78](N78-restore-overwrites-a-newer-link.md): A restore overwrites a link that is newer than the snapshot.
- [N79](N79-ring-read-repeats-the-file.md): A read through io_uring that reaches the end of a file repeats its bytes.
- [N80](N80-a-terminated-job-overwrote-a-save.md): A terminated job went on waiting, and then overwrote a save.
- [N88](N88-two-locked-files-wait-for-each-other.md): Two files' commits waited for each other.
- [N89](N89-no-delete-beside-a-locked-file-without-room.md): A program with a locked file could delete nothing on a full cluster.
- [N90](N90-a-refused-write-is-seen.md): A refused write's bytes are seen on its own machine.
- [N91](N91-listed-before-it-works.md): The mount was listed before it worked.
- [N93](N93-a-revived-file-has-a-hole.md): A revived file has a hole.
- [N94](N94-a-delete-only-paid-a-debt.md): On a full cluster, a delete made no room.
- [N95](N95-a-signalled-job-overwrote-a-save.md): A job with a fatal signal went on waiting, and then overwrote a save.
- [N99](N99-chown-gave-others-estale.md): `chown` on one machine gave `ESTALE` on others.
- [N100](N100-a-rename-gave-a-wrong-einval.md): A directory's `rename` gave an `EINVAL` that no order explains.
- [N101](N101-truncations-wait-beside-stores.md): Truncations wait beside other machines' stores.
- [N102](N102-a-disk-that-missed-a-restore-was-erased.md): A later disk that had missed a restore was erased in silence.
- [N103](N103-enospc-in-zones-of-unlike-disks.md): `ENOSPC` beside free room in zones of unlike disks.
- [N104](N104-a-runaway-log-ends-the-node.md): A runaway log ended the node.
- [N105](N105-the-guide-cannot-keep-a-later-disk.md): The guide's steps to keep Tuesday's history were a dead end.
- [N106](N106-a-hung-disk-triples-a-save.md): One hung disk adds too much to a long save.
- [N107](N107-a-colleagues-restore-opens-a-file-to-all.md): A colleague's restore opens a file to all.
- [N108](N108-latest-is-partial-on-a-full-disk.md): Latest is partial on a full disk.
- [N109](N109-an-interrupted-restore-loses-quotas.md): An interrupted restore loses quotas.
- [N110](N110-a-restore-strands-a-lock-and-its-saves.md): A restore strands a lock and its saves.
- [N113](N113-a-user-outside-the-group-cannot-restore.md): A user outside a file's group cannot restore it.
- [N114](N114-a-restore-kills-a-running-program.md): A restore kills a running program.
- [N115](N115-no-restore-in-place-during-an-upgrade.md): No restore in place works during an upgrade.
- [N117](N117-the-ballast-stays-after-going-back.md): The ballast stays after going back to 0.2.0.
- [N118](N118-accept-loss-cannot-be-run-again.md): `accept-loss --gone` could not be run again.
- [N119](N119-status-stays-degraded-beside-writers.md): Status stays `degraded` beside writers.
- [N120](N120-write-in-quarantine-is-dropped.md): A write that is made in quarantine is dropped.
- [N121](N121-callers-that-are-awake.md): The node misjudges a caller that is awake.
- [N122](N122-writer-in-quarantine-is-passed-over.md): A writer in quarantine is passed over.
- [N123](N123-slow-writer-holds-up-an-open.md): A slow writer holds up another machine's `open`.
- [N124](N124-slow-writer-holds-up-a-save-of-its-bytes.md): A slow writer holds up a save of the same bytes.
- [N125](N125-ok-while-saves-get-enospc.md): Status says `ok` while saves get `ENOSPC`.
- [N126](N126-fsck-misses-a-snapshots-files.md): `fsck` says "all safe" while a snapshot's files cannot be read.
- [N127](N127-a-default-save-outruns-a-sweep.md): A save with the default mount did not wait for a sweep.
- [N128](N128-trial-mount-publishes-a-part.md): The trial mount gives a partial file a new name.
- [N129](N129-a-rename-across-a-restart-holds-up-saves.md): A `rename` across a restart held up other machines' saves.
- [N130](N130-a-restart-fails-others-renames.md): A restart gave other machines' renames `EIO`.
- [N131](N131-default-mount-forges-a-snapshot.md): A user of the default mount forges `.snapshot`.
- [N132](N132-map-token-that-the-manager-forgot.md): The new mount fills pages under a token that its manager has forgotten.
- [N133](N133-many-mapped-files-starve-their-node.md): Many programs that fill mappings at once can starve their node.
- [N134](N134-last-save-before-a-restore-is-lost.md): A node that runs on through a restore gives up its last save.
- [N135](N135-stopped-node-shuts-out-later-disks.md): A node that ran on through a restore shuts out the later disks.
- [N136](N136-rename-across-a-crash-succeeds-twice.md): A rename that spans a crash of the new mount succeeds beside another machine's.
- [N137](N137-snapshot-is-denied-amid-moves.md): A file in `.snapshot` is refused while today's is moved.
- [N138](N138-slow-destination-fails-a-backup.md): A slow destination fails a backup.
- [N640, N642 and N647](N640-N642-N647-attributes-of-the-file-system.md): A file system's own attributes were copied as the file's.
- [N641, N653, N736 and N780](N641-N653-N736-N780-a-backup-was-not-read-back.md): A backup believed its destination.
- [N643, N652, N732 and N781](N643-N652-N732-N781-an-import-trusted-the-order-of-times.md): An import trusted the order of times, and inode numbers.
- [N644 and N783](N644-N783-an-import-could-not-read-back.md): An import did not read back what the stores have.
- [N646 and N784](N646-N784-an-import-opened-or-emptied-a-show.md): An import opened a closed show, or emptied its copy.
- [N645 and N737](N645-N737-a-restart-ended-the-node.md): A restart ended the node.
- [J5](J5-a-founder-founded-twice.md): A founder with an empty disk founded a second cluster.
- [J5, N1122](J5-N1122-a-machine-was-rolled-back-with-its-memory.md): A virtual machine that was rolled back with its memory went on from its old disk.
- [N1120, N1121](N1120-N1121-a-disks-last-change-was-erased.md): A disk erased its last confirmed change after the others were restored.
- [J12, J36, J37](J12-J36-J37-open-faults-of-the-core.md): Three open faults of the core.
- [N648](N648-new-dropped-the-files-join.md): `new` by a variable dropped the file's `join`.
- [N616](N616-no-thread-to-be-had.md): A quiet node panicked if it could start no thread.
- [N604](N604-a-restore-met-its-own-change.md): A restore met its own change.
- [N782](N782-two-processes-drew-the-same-numbers.md): Two processes drew the same random numbers.
- [N139](N139-closed-lock-outlasts-a-restart.md): A lock whose file had been closed failed its holder long after a restart.
- [N140](N140-second-chmod-taken-for-the-first.md): The new mount took a thread's second `chmod` for its first.
- [N142](N142-commit-overtakes-a-writers-grant.md): A save with the default mount overtook the grant of a writer's token.
- [N143](N143-late-write-undoes-a-zeroed-range.md): A late write undoes a zeroed range past the stored end.
- [N144](N144-earlier-write-lands-on-a-returning-save.md): An earlier write lands on the save of a node that has just returned.
- [N145](N145-write-that-follows-a-save-unseen-is-dropped.md): A pause drops a write that follows a save which its node has not seen.
- [N146](N146-earlier-write-undoes-a-touch.md): An earlier write undoes another machine's `touch`.
- [N147](N147-size-ends-inside-a-later-append.md): `fstat` gives a size that ends inside another machine's later append.
- [N148](N148-the-creator-of-a-region-is-refused.md): The creator of Berkeley DB's region was refused.
- [N149](N149-recoveries-at-once-get-two-regions.md): Recoveries at once get two regions of Berkeley DB.
- [N150](N150-an-early-container-never-gets-the-mount.md): A container that starts before the mount never gets it.
- [N739, J6](N739-J6-a-restore-and-a-save-made-a-mix.md): A restore and a save made a mix, and nobody was told.
- [N843, N792](N843-N792-a-restore-missed-an-absent-save.md): A restore missed a save whose node was away, or of the last release.
- [N971](N971-a-save-from-before-the-upgrade-was-mixed.md): A restore missed a save that had begun under the last release.
- [N841](N841-a-refused-restore-took-rights-away.md): A refused restore took rights away.
- [N731, N733, N735, N790, N791](N731-N733-N735-N790-N791-a-restore-and-rights.md): A restore showed old contents to new readers, and changed a newer name.
- [N793, N1123](N793-N1123-a-restore-missed-wider-rights.md): A restore showed old contents through a directory above, or an old descriptor.
- [N734, N795, J10](N734-N795-J10-an-unmounted-mount-point-stayed-bare.md): After `umount`, the mount point stayed bare.
- [N970](N970-a-container-lost-the-mount-with-the-keeper.md): A container lost the mount for good when the keeper was killed.
- [N738](N738-mappings-ignored-a-quota.md): A quota never stopped a job that lengthens its file and stores to a mapping.
- [N151](N151-restore-in-place-shows-zeroes.md): A restore in place shows zeroes that neither version has.
- [N152](N152-restore-drops-a-name-during-an-upgrade.md): During an upgrade, a restore takes a file's name away for a moment.
- [N153](N153-restore-trips-a-quota.md): A restore's spare copy takes its tree over the quota.
- [N167](N167-status-says-lost-after-the-data-is-back.md): Status says `lost` for minutes after the data is back.
- [N168](N168-the-scrub-reads-only-memory.md): The scrub reads the page cache, and not the disk.
- [N860 and N861](N860-N861-two-cases-that-failed-once.md): `accept-loss` called lost files unavailable if a manager changed, and a case blamed the scrub for the host's eviction.
- [N170](N170-a-full-btrfs-disk-keeps-a-node-down.md): A node cannot restart on a full btrfs disk.
- [N171](N171-a-user-cannot-restore-read-only-files.md): A user cannot restore their own read-only files.
- [N173](N173-the-configuration-is-misread.md): The configuration file is misread in silence.
- [N154](N154-a-link-beside-an-open-holds-up-saves.md): A link beside an open holds up saves.
- [N155](N155-a-stall-tears-an-append.md): A stall tears an append.
- [N161, N162, N164, N180 and N183](../inode-lock.md): Followers stopped a shared log, truncations starved a machine or landed late, `fsetxattr` waited for a `chown`, and a check went by an old mode.
- [N156](N156-a-direct-append-was-split.md): A direct append was split.
- [N606 and N760](N606-N760-an-append-overwrites-a-save.md): An append with `RWF_APPEND` overwrites a saved one.
- [N602, N633 and N701](N602-N633-N701-locked-files-wait-for-each-other.md): Locked files wait for each other.
- [N625 and N684](N625-N684-a-look-waits-for-an-execve.md): A look at a program waits for its `execve`.
- [N703](N703-each-write-of-a-32-bit-program-is-saved.md): Each write of a redirected 32-bit program is saved by itself.
- [N682](N682-an-append-from-absent-pages-is-torn.md): An append from absent pages is torn.
- [N190](N190-an-append-that-waited-for-memory-was-short.md): An append that waited for memory was short.
- [N157](N157-heir-by-a-mapping-is-missed.md): A lock's heir that has only a mapping is missed after a restart.
- [N200](N200-a-replaced-keeper-took-a-call.md): A replaced keeper took a call at the bar.
- [N158](N158-an-interruption-overtook-its-request.md): An interruption overtook its request.
- [N264](N264-a-dropped-node-exits.md): A node exits when its disk comes back.
- [N710, N711, N715](N710-N711-N715-one-bad-sector.md): One bad sector quarantined a store, or ended its node.
- [N713](N713-a-quota-ended-the-node.md): A disk quota ended the node.
- [J31](J31-a-writer-took-a-core.md): A writer could take most of a core in real time.
- [W49](W49-syncfs-saves-nothing.md): `sync` and `syncfs` succeed and save nothing.
- [W50](W50-a-stopped-mount-seemed-empty.md): A stopped node's mount point seemed empty.
- [W53](W53-a-mapping-beside-a-write.md): A mapping fell short of a size that had been shown.
- [W54 and K21](W54-an-inflated-size-at-a-stop.md): `lseek` gave an inflated size as its node went away.
- [N440](N440-a-saved-file-was-taken-for-a-lost-one.md): After a crash, a saved file was taken for a lost one.
- [N608](N608-a-named-file-was-reaped.md): A file that was saved by `O_TMPFILE` was deleted under its reader.
- [N609](N609-copied-times-accepted-a-part.md): A writer's own `copystat` let an empty draft replace the good scene.
- [N690, N691](N690-N691-a-long-queue-was-never-answered.md): A long queue at one file was never answered, and took gigabytes.
- [N973](N973-a-limit-on-real-time-kills-the-node.md): Small writes killed a node that had an `RLIMIT_RTTIME` of zero.
- [N626, N683, J31](N626-N683-J31-a-loan-spoils-nice.md): `nice(5)` after small writes left a job at -5.
- [N891](N891-a-hurry-undoes-a-change-of-policy.md): A reader's `sched_setscheduler` was refused or undone while it was hurried.
- [N981, N1002, N1100](N981-N1002-N1100-an-append-is-read-at-a-guessed-place.md): An unsaved append is read at a guessed place.
- [N1022](N1022-an-overtaken-append-is-sent-as-zeroes.md): An overtaken append was sent as zeroes.
- [J18](J18-an-append-in-pieces-is-torn.md): An append that Linux sends in pieces can be torn.
- [N890](N890-a-size-amid-an-append.md): A `stat` on the writer's machine shows a size within an append, as on a local disk.
- [N607](N607-a-lost-holder-reads-new-attributes.md): A lost lock's holder read the next holder's extended attributes.
- [N627, N628, N678, N679, N685](N627-N628-N678-N679-N685-a-read-ahead-outlives-close.md): A read ahead keeps a closed file in use.
- [N631](N631-a-snapshots-directory-goes-stale.md): A directory of a snapshot gave `ESTALE` after a large listing.
- [N660](N660-a-restart-beside-open-files.md): A restart beside 10,000 open files stalled the machine.
- [N661](N661-an-exit-with-many-locks.md): An exit with 1,500 locks stalled the machine.
- [N662](N662-a-restart-fills-managers.md): One job's restart makes other machines take gigabytes.
- [N663](N663-getcwd-stays-old.md): `getcwd` stayed old after a pause, if a `find` had passed.
- [N664](N664-a-removed-directory-goes-stale.md): A removed working directory gave `ESTALE`, if a `find` had passed.
- [N666](N666-a-pause-with-many-locks.md): After a pause with 5,000 locks, saves waited for a minute.
- [N668](N668-a-restart-loses-a-lock.md): A restart gave 0, and had lost another user's lock.
- [N669](N669-many-mappings-hang-a-machine.md): Stores in 7,000 mapped files and a pause hung the machine.
- [N1061](N1061-a-crash-with-thousands-of-unsaved-files.md): A crash with thousands of unsaved files hung the machine.
- [N1060, N1062](N1060-N1062-calls-that-grow-with-a-job.md): An unlock costs more beside files that may be mapped, and any call beside lost locks.
- [N692](N692-an-unlock-wakes-every-waiter.md): A contested lock passed five times a second.
- [N693, N695, N452](N693-N695-N452-a-save-in-place-is-sliced.md): Readers cut a save in place into slices of 5 ms.
- [N960](N960-guards-grew-without-end.md): Shared locks waited ever longer behind an exclusive waiter.
- [N964](N964-a-lost-lock-fails-its-waiters.md): A holder's lost lock gives `EIO` to the waiters on its machine. It is open.
- [N965](N965-a-waiter-with-a-timer-starves.md): A waiter with a fast timer never gets a place in the line. It is open.
- [N951, N952](N951-N952-lulls-cost-too-much.md): Lulls cost writers and a lone browser too much.
- [N920](N920-elections-began-again.md): Elections began again while all connections stayed slow.
- [N980, N981, N982](N980-N981-N982-N983-finds-beside-the-crowds.md): A killed program outlives a paused node, a follower read an append at the wrong place, and moves of directories hung.
- [N1020](N1020-a-slow-reader-got-one-read-a-second.md): A reader that computes got one read a second.
- [N1024](N1024-a-start-took-the-cover-away.md): A start took the cover away from above a read-only directory.
- [N1041](N1041-a-third-machine-shut-the-window.md): Calls that waited for a slow machine held up their node's other calls.
- [N1042, N1043](N1042-N1043-a-moved-file-keeps-its-quota.md): An open file keeps the quota of its former directory.
- [N1044](N1044-a-fill-waited-for-a-notice-behind-its-own-page.md): A machine that appended to a log and followed it hung.
- [N1155](N1155-an-unlock-noted-its-range-again.md): An unlock noted its range again for a moment.
- [N1040](N1040-movers-queued-behind-their-own-waiters.md): After a failover, directories moved once in 6 s.
- [N983](N983-a-restart-marked-every-open-file.md): A restart marked every file that was open with `O_RDWR`.
- [N940](N940-status-hid-standstills.md): Status said only `ok` while calls stood still for minutes.
- [N694](N694-listing-a-busy-directory.md): Listing a busy directory was slow, and held its writers up.
- [N696](N696-status-is-degraded-under-load.md): Status says `degraded` under plain load.
- [N950, N953, N954, N961, N962](N950-N953-N954-N961-N962-what-turns-broke.md): What writers' turns broke before they were released.
- [N700, N1063](N700-N1063-children-count-as-mappings.md): A reader's children held up a save after any death, and still do after a holder's.
- [N702, N834](N702-N834-a-write-walked-all-handles.md): Each cached write walked all open handles.
- [N730](N730-the-last-release-could-not-be-upgraded.md): The last release could not be upgraded.
- [N811, N812, N831, N832, N833](N811-N812-N831-N832-N833-a-purge-harmed-bystanders.md): A purge harmed bystanders.
- [N813](N813-a-direct-read-goes-on-in-the-pages.md): A direct read of a growing file went on in the pages.
- [N813, N814, N815, N816](N813-N814-N815-N816-exceptions-that-fixes-left.md): Exceptions that four fixes have left.
- [N820, N821, N822, N823](N820-N821-N822-N823-an-import-and-its-sources.md): An import misjudged its source.
- [N824](N824-a-backup-parted-a-file-with-many-names.md): A backup parted a file with many names.
- [N830](N830-a-restart-repeated-an-old-fence.md): A restart killed a healthy job beside a failed descriptor.
- [N723](N723-an-open-file-escapes-its-quota.md): After a restart, an open file escaped its quota.
- [N812, N873](N812-N873-a-purge-dropped-pinned-pages.md): A purge dropped pages that a direct read had pinned.
- [N874](N874-a-kill-can-still-lose-direct-input.md): On older kernels, a killed program can still lose another's direct input. It is open.
- [N974](N974-a-store-saves-part-of-a-killed-write.md): A store saved one page of a killed write.
- [N963](N963-a-restart-refuses-a-page.md): A restart gives `SIGBUS` for a page that never changed. One cause is fixed, and it is open.
- [N1023](N1023-a-killed-write-stayed-in-a-sent-page.md): A killed write stayed for good in a page that a pipe held.
- [N1130](N1130-a-killed-growing-write-undid-a-store.md): A killed write that would have lengthened its file undid a store.
- [N1070, N1071](N1070-N1071-what-a-failed-write-does-to-stores.md): A failed write to a page with unsaved stores is saved in part, or undoes them. They are open.
- [N177, W52, W37, N314](N177-W52-W37-N314-cached-writes-and-the-lock.md): A cached write can be seen and then not, or out of its place. They are open, and one cure gave `SIGBUS` in plain use.
- [J2, L13](J2-L13-direct-input-was-lost-in-silence.md): Direct input into a mapping was lost in silence. It still is in an absence.
- [N871, N872](N871-N872-the-bar-refused-needlessly.md): The bar refused calls that could have waited.
- [N726](N726-a-copy-is-refused-after-a-stop.md): `copy_file_range` gives `EPERM` after a clean stop and start.
- [N1021](N1021-emptying-a-log-stalled-it.md): Emptying a shared log stalled its users, and a `read` gave `EINTR`. A narrow form is open.
- [N1003](N1003-a-restart-forgot-direct-handles.md): A restart gave `SIGBUS` to the reader of a growing file.
- [N1152](N1152-truncations-hung-after-a-crash.md): Truncations hung for good after a crash.
- [N1004](N1004-a-restart-forgot-second-tries.md): A restart gave `ESTALE` to a move of a directory.
- [N1000](N1000-an-ended-stranger-fails-a-lock.md): A job that ends while its node is down fails another's locked file. It is open.
- [N1001](N1001-sendfile-lacks-an-append-that-was-read.md): `sendfile` ends before an append that another machine has read. It is open.
- [N705](N705-an-exited-mover-kept-its-turn.md): Renames waited for programs that had exited.
- [N721](N721-an-exchanged-file-was-followed.md): Exchanging a file with a directory hung after another machine's restart.
- [N810](N810-hiding-outlasted-the-margin.md): Hiding dirty pages took longer than a lapse's margin.
- [N442](N442-a-closed-lock-failed-the-next-wait.md): A lock that had been closed failed the next wait for it.

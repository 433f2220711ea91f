# Bugs

One entry for each bug that has been worked on since `d214d2e`: how it showed, its cause, its fix, its tests and its cost. What is still open is in the README's [known issues](../../docs/known-issues.md).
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

# The open bugs, in every known form

[Known issues](../../docs/known-issues.md) has a row for each. Most of these forms are what a fix left over, which is why the mount was designed anew.

## Saved data can be lost

- **L51.** On recent kernels, such as Linux 7.3, a read or write through io_uring at the descriptor's position (offset -1) does not advance that position. So the next such write overwrites it, and the next such read repeats it.
  It takes no fault and no other machine. Appends go to the right place, and leave the position at their start. Give each call its offset. Test: scripts.

- **L8.** A write with `RWF_NOAPPEND` through io_uring can append, if it is aimed at or past the place where this machine last saw the file end, and its program has used its entry of the ring again.
  Likewise `RWF_APPEND` can land in a hole at the old end, if another machine makes that hole at the same moment. No saved byte is lost. Open the file with or without `O_APPEND` instead.
  On a node with `--risk-wrong-answers`, both can befall `pwritev2` too. Test: scripts.

- **L13.** A read whose buffer is a shared mapping of a larkfs file can leave zeroes there, if it is an asynchronous direct read of another file system, or any direct read of one with no disk of its own, such as NFS or Btrfs.
  So can a plain one of a local disk if dropping the file's dirty pages, or a look at its program, takes over 5 s. A drop of 16 MiB can take that long.
  So can one by a program that has only just opened its first direct descriptor, or that has inherited the mapping, filled none of its pages, and changed its name or lost its parent. So can one through io_uring if its entry has been used again for a read of the same bytes, and no read that is left in its rings goes into such a mapping.
  It takes a second mapping or writer of that file, or a pause. Linux drops such pages without asking the node. Read into ordinary memory. Test: scripts.
  Bytes that `process_vm_writev` puts into such a mapping can be lost in the same way, although `msync` succeeds. MPI can use that call. By the code, so can those of a driver that pins its buffer.
  Over 64 MiB of writable mapped pages on the machine are enough for that, with no other user of the file, since the node then drops pages by itself. Receive into ordinary memory. Test: scripts, for `process_vm_writev`.

- **L14.** While a node is paused, `sendfile` and `splice` can give the old bytes of a page that has unwritten stores, to a program that its guard cannot trace in time. That is one which has taken its descriptor by `pidfd_getfd`,
  is already held for another larkfs mount, or sees only another one and has been sent the descriptor. By the code, so is one that a 32-bit program sends it to, one that is waiting in `exec`, and a debugged thread that blocks every signal.
  So it can to any program if the guard gets too little processor time to find it within 250 ms. No saved byte is lost. Use `read` on files that are mapped for writing. Test: scripts.

- **L18.** If most seats, or two replicas of a shard, are rolled back together by snapshots, they can give old answers until they are within reach of a machine with a later disk, since nothing tells that from a power cut. Start the other machines first.
  Test: `machines_that_were_all_rolled_back_by_snapshots_give_no_old_answer`.
  An old disk also goes unnoticed in [three rarer cases](../../docs/semantics.md#not-promised): a snapshot of the last half second, a founder that still has `--new`, and a virtual machine that is rolled back with its memory.
  Test: `a_snapshot_of_the_last_half_second_waits_however_long_for_the_nodes_that_can_tell` and `a_founders_early_disk_gives_no_old_answer_though_it_still_has_the_option_new`. No test shows the third.

- **L21.** A clone can take the place of a machine that is off if nothing tells the two apart: not the firmware's id, the network cards, the system id, nor the host name together with the directory's inode.
  That costs as much as restoring that machine from a backup. The real disk is then refused and left untouched, and its data returns once the clone is stopped. Leave the data directory out of images.
  Test: `a_clone_with_the_same_machine_id_does_not_replace_a_machine_that_is_off`.
  Nor can an empty disk at the usual mount point be told from a new image, as when a disk is swapped for a spare. If three such machines go back to their old disks at once,
  what was saved meanwhile counts as `lost` until the empty ones' directories are started again. Go back two at a time. Test: `machines_that_get_empty_disks_one_at_a_time_can_go_back_to_their_old_ones_together`.

- **L23.** Linux does not say which program has stored to a mapping. So a live program can lose the stores that it made while its node was away, if another writer of that file on its machine has been killed. It takes a page that another machine has rewritten, or that the cleaner has moved while another machine changed the file, or a file of at most 4 KiB whose size another machine has set.
  `fsync`, `msync`, `close`, an unlock or a `rename` then fails, but `munmap` and `exit` cannot. Test: `nor_does_a_live_program_lose_its_stores_to_a_save_of_the_rest_of_their_page`.
  By the code, it can also lose them if saving stands still for five seconds just as the other is killed. A script may show that on a starved host, but has not been seen to.

- **L24.** On a node that runs with `--risk-wrong-answers` and may not trace its programs, a program can write under a lock that has been lost, if it has been sent the lock's descriptor over a socket,
  or is an orphan that a process other than the first has adopted, and shares that one's session or leads its own. Other orphans and new services can be taken for the holder, and get `EIO`. Run the node as root, with all capabilities. Test: scripts.
  A node that gets a new `/run` or `$XDG_RUNTIME_DIR` at a restart goes by a copy of its notes of locks, which is made in the background. It misses locks that were taken or given up in the instant before a crash,
  or while its disk was full or hung. Their holders can still change files, or former holders get `EIO`. Keep that directory. No test shows that.

- **L26.** A live program's unsaved writes can be dropped with those of another program on its machine that loses a lock, or gives one up on a full cluster. It takes the locked file itself, or one that is mapped on that machine too.
  The live program gets an error from then on, and nothing that was saved is lost. If it only exits, its status is still 0, and the file's next `fsync` or `rename` fails instead. Lock a file of its own. Test: `but_they_go_with_a_lost_lock_on_that_very_file`.
  When stores to a mapping have been dropped, one unlock can also give `EIO` to a program that had the file open, even only for reading, and stored nothing, or to a relative of a writer. Test: scripts, for the first.
  By the code, bytes that a `read` has put into a shared mapping can be dropped, with an error, if they find no room and another program then closes the mapped file. No test shows that.

- **L28.** A killed program's unsaved stores can land on a save in place that begins before that program has ended, if a live program on its machine has the file open for writing. It takes a descriptor that was opened before the kill,
  on a second machine that is already writing the file or has it mapped. Otherwise they are dropped, and that run's `rename` fails. Test: `a_killed_child_lands_on_no_save_through_a_descriptor_that_was_being_written_already`.
  After five seconds in which nothing could be saved, so can one commit that was already on its way, through such a descriptor or if it is a minute late. No test shows that.
  A second run in place also gets `EIO` from `rename` if the first machine comes back from an absence, and drops the writes, between that run's `open` and its first save. That takes a last write
  that came after the lease had ended, as in B11. Empty the file first, or use a new name. Test: `nor_if_the_first_run_has_gone_on_writing_while_it_was_cut_off`.
  It also gets that `EIO`, with all its bytes saved, if the first run stored to a mapping and was killed on a paused machine, which drops those stores only after the second has saved. That is common among many such jobs. `touch` the file. Test: scripts.
  If that handing over takes more than 2 s, a live program that maps the file on the killed one's machine can lose its unsaved stores, with an error, as in L23. It takes another machine that saves over some of them just then.
  Test: `a_live_programs_stores_that_are_as_slow_outlast_a_save_of_another_page`. It passes since [N122](N122-writer-in-quarantine-is-passed-over.md)'s wait for stores.
  An `open` for writing waits for what a killed program has left on another machine, which can take over 5 s if that machine's link is sick or slow: up to 11 s in the simulator, with the save that follows. No test shows that.

- **L30.** An unlock can succeed although its holder's stores to a mapping of another file have been dropped, as on a full cluster. It takes a descriptor that a stranger, who still runs, has opened and sent to the holder or its child,
  and a holder that does not have that descriptor itself as it unlocks. So it can for an orphan that has inherited the mapping from a program which still has it. Call `msync` before the unlock. Test: scripts, for the first.
  And a program that has done nothing wrong can get `EIO` from every unlock, for as long as a daemon on its machine goes on storing to a mapping whose saves have failed.
  The daemon's file was opened by a process that has ended, so any holder may have inherited that mapping. The locks are let go all the same. End the daemon.
  Each lock on a machine can also give that `EIO` once if some program there exits with stores that find no room.
  Test: `a_mapping_that_goes_on_losing_stores_fails_all_unlocks_of_its_opener_but_at_most_one_of_a_strangers`.
  And if another program opens the file for writing and closes it while stores wait for room, their program's next unlock gives `EIO` although they have been saved by then. So does a stranger's, if that other program exits instead. Test: scripts, for the first.

- **L33.** A store to a shared mapping can be lost, although `msync` succeeds, if it goes into a new hole before the call that has made the hole on that machine has returned.
  It takes a call that the guard cannot catch: `MADV_REMOVE`, one through io_uring or a loop device, or a `fallocate` of a program that is being debugged or held, that the node may not trace, or that is not for x86-64.
  By the code, so it is if the file is first opened for reading and writing after the call was answered, as also for a lengthening. Wait for the call to return. Test: scripts, for `MADV_REMOVE`.
  A `fallocate` that is caught raises no `inotify` event. If the guard is killed or falls silent just as it catches one, that call gives `EIO` although it has made its hole.
  A signal that the program ignores, such as `SIGCHLD`, can in that moment give another of its threads `EINTR` from `epoll_wait`, or a short `write` to a full pipe, as in W17. Test: scripts, for `epoll_wait`.
  By the code, the guard cannot hold that thread if its node's lease lapses in the same moment, so it can see old bytes, as in L14. No test shows that.

- **L41.** A program that has closed a mapped file's descriptor can exit with status 0 before its stores are saved, if another program, such as a monitor, is reading its `maps` or `smaps_rollup` in `/proc` just then.
  Other machines read the old bytes for a moment, and a crash in that moment would lose the stores. Call `msync` or `munmap` before exiting. Test: scripts.
  By the source of older kernels, a look at `status` or `stat` can do the same, and can hang the mount if the node itself is the one that looks. No test shows that.


## A user can get past a right, or harm others

- **S2.** A user can hold up other machines' saves to a file that he reads, by keeping his own thread from its core while it has one of the file's pages locked. The node makes such a thread run,
  but cannot if the user has real-time programs, or crowds that thread out of the file's 64 latest readers, or has a control group of little weight on a kernel with `CONFIG_RT_GROUP_SCHED`. Kill his programs. Test: scripts.
  If the node or its guard is killed just then, the thread keeps the priority that it was lent, which may be real-time.

- **S7.** While a lock on a machine is lost or in doubt, a program that has nothing to do with it can be taken for its holder, and get `EIO`. That takes so many descriptors, with those of its ancestors, that they cannot be looked at in 200 ms,
  or both an `epoll_wait` and an `exec` that are held up on that machine. Before Linux 6.9, so it is for a process that has been given the number of one that took or opened the lock and has ended. With such an `exec`, or on a node that is not root, a user whose program has that many descriptors, very large epoll or inotify ones, or tens of thousands of mounts, can also
  keep the node busy for up to a second for each of his changes. That can cost the node its lease, and other programs there their locks. Kill his programs. Test: scripts, for the many descriptors only.
  With no lock in doubt, a program that has 32,000 mounts in a namespace of its own, and opens a file again while it has an `flock` on it, has kept a busy machine's node for a second. Test: scripts.
  By the code, a look that sleeps at a descriptor, as of a dead NFS mount, can stop the node once for 10 s.

- **S8.** A write of over 16 KiB through `sendfile`, `splice`, AIO or io_uring gives `ENOMEM`, where it should wait, if its user has 512 MiB of writes waiting on that machine. It takes over 500 threads that write at once, to a cluster that is slow or out of reach.
  So does a plain `write` of a program that has 32 bits, that the node may not look at, or that changes its buffer during the call, and an append of over 1 MiB from a descriptor that is not at the end.
  Nothing of that call is written, or it returns a short count. Each user can make the node that much larger than its 300 MiB. Use fewer threads. Test: scripts.
  If the bytes of a waiting write lie in a larkfs mapping that is out of reach, the node cannot restart itself, as it does when `accept-loss` founds the council anew. Kill it, and start it again. Test: scripts.

- **S10.** A program of root that has used io_uring, and has then given up its capabilities, can still be judged by them if it renames the ring's worker thread. A call that it holds up can then change a directory that another machine has closed meanwhile.
  Drop capabilities before the first use of io_uring. Test: scripts.

## Calls hang, or nodes do not start

- **H12.** On a machine that is cut off, a program cannot be killed while it waits in `exit`: Linux discards the signal, and has fixed its status already. Nor can one that waits for a file's lock behind a live program's call
  that cannot be made twice, such as a write with `O_DSYNC`, a `writev`, a write of over 1 MiB, a truncation, or any call through io_uring or by a 32-bit or debugged program. Nor can one in `mmap`, while another waits for a page of that file inside a system call.
  Nor can one that waits for a directory's lock, as in `open`, behind a live program's `mkdir` or other change there that was under way when the machine was cut off.
  It ends when the machine is back, or when its node or that other program is killed. Test: scripts.

- **H15.** While two machines truncate a file that they have mapped, saves to it can take tens of seconds if one of its readers has children with millions of descriptors among them.
  Such a child could then see old bytes, as in W2. End those programs. Test: `but_a_slow_look_at_a_reader_keeps_no_other_machine_waiting`.

- **H20.** A call that makes a wide hole may not return for as long as many programs on its machine keep reading the file through a mapping. That machine's writes to the file wait too.
  It takes a call that the guard cannot catch, as in L33. Stop the readers for a moment. Test: scripts.

- **H19.** A call that punches or zeroes part of a page of a mapped file can hang, with that file's users on all machines, if another machine writes into the hole at once.
  It takes a call that the guard cannot catch, as in L33, and a mount whose `max_background` has been lowered or, by the code, over 60 such calls at the same time. Kill the node, and start it again. Use ranges that end on pages. Test: scripts.

- **H26.** On an overloaded host, single renames on healthy nodes have taken from 5.7 to 14.5 s while other nodes were killed, paused or cut off. The cause is not known. No test shows it.
  In the simulator, ten programs that keep moving directories onto one name have also waited up to 7 s when their manager was cut off, and 4.5 s with no fault.

- **H37.** While all connections keep stalling for seconds, a small cluster that has lost three disks can take minutes to become healthy after `accept-loss`. Mend the network.
  One seed in 200 of `larkfs-lab sim --stragglers 8000` has taken over two minutes. No test shows it.

- **H9.** On a slow or starved machine, a read of a file that others keep rewriting in thousands of small places can take over a minute. Saves to that file wait for much of that time.
  It does not end at all while that file's manager changes every few seconds. Leave the nodes some processor time. Test: `a_slow_read_of_a_busy_file_ends_although_its_manager_keeps_changing`.

## Answers can be wrong

- **W2.** With no fault, `sendfile` can give the old bytes of a page with unwritten stores, or go by an old size, while another program on its machine truncates that file, or has waited 2 s in `exit` or `munmap` for its stores to be saved.
  So can a mapping of a file with more than a few dozen such pages. It takes a machine whose processes cannot be searched in 250 ms, and a program that is none of the file's 64 latest readers, nor a child of one.
  Use `read` on such files. Test: scripts, and `nor_is_a_recall_answered_while_a_stranger_may_be_copying`.
  If two machines save stores to one file at once, a mapping elsewhere can show the old bytes for a moment after a program's `munmap` or `exit` has saved them. Call `msync` first. Test: scripts.
  By the code, if a program is killed while it resizes a file, `sendfile` and mappings on its machine can go by the old size for a moment after other machines have seen the new one. No test shows that.

- **W3.** After an append, the descriptor's position is wrong if another machine resizes the file at the same moment, or before the append is saved. So it can be if that happened while this node was away, and the append is buffered
  before the node is back, or is made through io_uring, by a 32-bit program, or in several requests. The bytes go to the right place. Ask `fstat`, under a lock.
  While a node is away, `ulimit -f` can refuse an append that it could not foresee, as after `fcntl`, and an `lseek` whose program gets no core for half a second can give a size near 2^63. Test: scripts.

- **W4.** While a node is away or dead, `FIONREAD` can be wrong, and so can the size that `statx` gives with `AT_STATX_DONT_SYNC`. A file's new owner is refused `fchmod` on one that is away if his program cannot be held: it is being debugged, has 32 bits, or has changed its user since it was looked at. So he is if no file of the mount is open for reading, or if the file's shard is still down 10 s after the node's return.
  Mappings and `sendfile` give old bytes, and `getcwd` an old path, if both of a node's guard processes are frozen with it, as in a paused virtual machine, or if all three are killed outside the package's service, as with their control group.
  Use the package, and shut virtual machines down instead. Test: scripts.

- **W5.** A node whose clock stopped with it, as in a paused virtual machine, can read old bytes until its next renewal is answered, within about 0.4 s of waking. If it is also cut off, that lasts 1.7 s.
  Nothing in the machine shows such a pause, so shut it down instead. Test: `a_node_whose_clock_was_paused_with_it_reads_nothing_stale_as_it_wakes`.

- **W9.** Before Linux 6.13, an append of over 64 parts can be split by another machine's append, if it comes through io_uring, from a 32-bit program, or in one `io_submit` with other writes. No byte is lost.
  On later kernels it takes parts that touch over 2,048 pages between them. Join the parts first, or use `writev`. Test: scripts.

- **W10.** If a program appends to a file just as another machine truncates it, a load of its last page gives `SIGBUS` in a program that is being debugged, or is held for another mount. `sendfile` then gives `EINTR`,
  as it does through io_uring, in 32-bit programs, and on processors other than x86-64. A read from a socket into that page gives `EFAULT`, and in any program a `write` from it can end early.
  The same can follow if a program lengthens a file just as another machine writes behind its old end. Lock the file around the truncation and the appends. Test: scripts.

- **W12.** A lock on a directory holds only on its own machine, because Linux never passes it on: lock a file instead. On a full cluster, a read of its machine's own unsaved appends gives `ENOSPC`.
  A read of over 1,020 KiB can show two versions of a file that is being changed: through AIO or io_uring, by a `readv` of hundreds of small parts before Linux 6.13, if it spans over 8,192 separately written pieces, or if it is overwritten meanwhile and its bytes were not fetched beforehand.
  They are not for a `readv`, a read of over 64 MiB, one beside 128 MiB of others, one that meets lost bytes, or one that writers overtake eight times. Lock the file.
  Test: scripts, `a_machine_can_read_its_own_unsaved_appends_on_a_full_cluster`, `nor_does_one_that_is_too_long_to_be_fetched_beforehand`, `and_shows_one_version_if_the_writer_overtakes_every_try` and `one_of_more_pieces_than_a_plan_holds_shows_one_version`.

- **W13.** While a node is away, or is moving a directory itself, `/proc/PID/cwd` can give the old path of a directory that another machine has moved. So can `getcwd` in a program that is being debugged,
  and in any program if the guard gets no core in time, or for a moment after it is killed. Use relative paths. Test: scripts.
  With no fault, `getcwd` can give `ENOENT` or an old path for a moment while its directory is [being moved or removed](../../docs/semantics.md). Test: scripts, for `ENOENT` at a move.

- **W41.** What is mounted on a directory of larkfs, such as a job's scratch disk, can be unmounted with no warning when another machine moves a directory above it. Programs then read and write what was beneath the mount.
  It takes a program on the mount's machine that looks at the old path during the move. Mount such things outside larkfs, and link to them. Test: scripts.

- **W15.** `sendfile` can give zeroes at the old end of a growing file, if its thread loses its core within a few instructions and the node does not know it for a reader.
  It takes a process that was passed the descriptor, or whose parent opened it and has ended. Let the sender open the file itself.
  The same can befall any sender that then gets no core for 0.1 s as its node's lease lapses. Both are known from Linux's source alone, and need a kernel that preempts its own code. Test: scripts.

- **W17.** When a node's lease lapses, or its machine sleeps, programs that use the mount, or only have their working directory in it, may be traced by `ptrace`. No debugger can attach meanwhile.
  A `write` that is waiting at a full pipe or socket can then return a short count, and `epoll_wait` can give `EINTR`: in 32-bit programs, on processors other than x86-64, under a `seccomp` filter (as in most containers),
  if the node dies or is stopped for good, or if the call begins or an ignored signal comes just as the tracing ends. Check what `write` returns.
  `sendfile` to a socket, `sendmmsg`, and `recvmsg` with control data can be cut short at any tracing. A call with a timeout can wait for longer than that, and a `recv` with `MSG_WAITALL` whose connection then breaks loses its first bytes.
  If the guard is killed or replaced before it has finished such a call, a `writev` or `sendmsg` of several parts can be short too. So can any of them on a kernel with no vDSO, or no 40 spare bytes in it.
  A thread that is cancelled in such a call after the guard's death skips its destructors. Test: scripts, for the debugger.

- **W18.** An append through io_uring with `RWF_APPEND` gives `EAGAIN` if another machine appends to the file at about the same time, and the ring does not show what it is. It takes an entry or a table of parts that has been used again,
  a registered file, a record of over 512 KiB, or a ring that also has a plain write to that place. Nothing is written. Try it again, or open the file with `O_APPEND`.
  A plain write at the end of a file is taken for an append if its entry has been used again, and the ring has an append of the very same bytes to that file. It then misses its place if another machine lengthens the file just then.
  Other calls through io_uring can give `EAGAIN` too: a plain write at the end of a file that another machine writes or resizes, an append that is begun while its node is away, and a read in a process that has a shared mapping ([details](../../docs/semantics.md#writing)).
  On a node with `--risk-wrong-answers`, a plain `write` at the end of a file gives `EINTR` if another machine writes there or resizes the file at the same time, or did while this node was away. So does an `ftruncate` to the old size. Shells and C's `stdio` report that as an error. Use `O_APPEND`. Test: scripts.

- **W24.** While a program that has lost a lock has a file open which has been changed since, no program on its machine can map that file or `sendfile` it: they get `SIGBUS` or `EIO`. Linux would show their pages to the holder too.
  End the holder, or use `read`. Test: scripts.
  A program that is sent the descriptor of a lost lock can still read changed files for half a second. It can change files then too, if it and its ancestors have so many descriptors that a look at them takes over 20 ms. Test: scripts, for the changes.
  `getxattr` still shows a holder new ACLs, and on a node that is not root `stat` shows it a directory's new times. Test: scripts, for the ACLs.
  A holder can also be shown what another machine has changed, with no lock, just after `F_GETLK` said that the lock was free. Test: `a_holder_is_not_shown_what_was_changed_just_after_its_lock_was_found_free`.

- **W21.** When a machine has lost an `flock`, a program that has only inherited another descriptor of that file, from one that has since closed it or ended, counts as a holder. It can change no file until the true holder lets go, and is told by `EIO`.
  So does one that has opened the file and then closed a copy of that descriptor, as a shell does for `<`, if the lock's own opener has ended or has closed its descriptor, or was not seen to have all of the locker's descriptors of the file when the lock was taken, or many share the lock. Let it open the file itself, by name. Test: scripts.
  A program that has opened the file for itself, and is sent the lock's descriptor *before* its node has restarted, can be missed after that, if the process that locked has ended or closed it by then. On a node that is not root,
  or if such programs have over 1,024 descriptors of locked files, so can one that is sent it later. Its changes can then overwrite the next holder's. Test: scripts, for the first.
  To notice later ones, the node holds descriptors of its earlier mount. So while a guard of that mount is stopped, the node's process cannot finish ending or restart itself. Continue or kill that guard. Test: scripts.
  And any descriptor of the locked file that is open for writing, and has never been used to lock, fails with the lock, since it may be the holder's. Open the file again. Test: scripts.

- **W22.** An `flock` or open-file-description lock that goes with a `close` can still refuse a call that does not wait, for a moment, if its machine has 128 page fills and write-backs under way, has calls queued for a whole second, or does not answer.
  Linux then holds back the news of that `close`. Unlock before closing. Test: scripts, for a machine that does not answer.

- **W20.** A walk of a path can give `ESTALE` if another machine has moved a directory below one that used to be inside it. It takes a `rename` on this machine that is slow just then, and a walk that Linux has had to repeat once already.
  Try the call again. Test: scripts.

- **W27.** On a node that runs with `--risk-wrong-answers` and cannot see its callers, a `rename` onto a directory gives `ESTALE`, and changes nothing, if other machines move that directory away twice during the call. Try it again.
  On any node, `getcwd` can fail for a moment inside the target of a `rename` that Linux has had to repeat, and that then fails. Both are known from the code alone. No test shows it.

- **W32.** After `ftruncate` of a file with unsaved stores, `sendfile` can still send bytes that were cut off, and an append can leave a wrong position. It takes another program on that machine that opens the file just then,
  and a manager that twice takes over 250 ms to answer or, for the position, a guard that is as late. What is saved is right, and so is `read`. This is known from the code alone. No test shows it.

- **L10.** A shared `fcntl` lock on byte 128 alone, of a file whose size is 3 bytes or a multiple of 32 KiB, is taken for SQLite's. While one machine has it, another gets `ENOLCK`.
  So it is with byte 0 of a file that begins as LMDB's lock file does. Lock another range. Test: scripts, for byte 128.
  By the code, any program with a shared lock on either byte alone of a mapped file also gets the `SIGBUS` of L37. No test shows that.

- **W30.** A save bears the time of its last `write`, which can be a second before other machines could see it, or more during a fault. If `make` on another machine uses the old bytes in between, it goes on taking its result for up to date.
  `touch` the file after closing it. Test: scripts.

- **W33.** Saving a file's writes moves its change time, so a `stat` after `close` shows a later one than an `fstat` before it. Git then takes a few files in a thousand for modified, even in a fresh clone, until `git status` has run.
  Set `core.trustctime` to `false`. Test: scripts.

- **W35.** A write lease from `F_SETLEASE` is broken when its own holder maps the file, uses `sendfile` on it or appends to it, because the node's guard then opens that file. A program with no handler for `SIGIO` dies of it.
  Do without such leases: in Samba, leave `kernel oplocks` off. Test: scripts.

- **W37.** If two machines append to one file, `sendfile` and `copy_file_range` can report its end before bytes that their own machine has just appended. The copy is a true prefix, and nothing is lost.
  Use `read` on such files. Test: scripts, for `sendfile`.

- **W25.** Bytes that `sendfile` or `splice` has left in a pipe or socket can turn to zeroes if a program on that machine truncates the file to the middle of their page.
  It takes another thread that stores to that page while it is waiting to be written, and a guard that gets no core at that instant. Use `read` on such files. Test: scripts.

- **W48.** If a privileged program's threads begin or end just then, its changes through io_uring can give `ESTALE` while another machine changes the directory's rights every few milliseconds. Use the plain system calls. No test shows it.

## Other promises that are broken

- **B3.** For ten minutes after a machine dies, deleted files that it had closed can keep their room, so that saves get `ENOSPC` although the rest would fit. It takes a cluster that was under 40% full and is then filled,
  or a second death. Test: `files_that_a_dead_node_had_closed_keep_no_room_once_they_are_deleted`.
  For under a second after a start of the whole cluster, `df` shows it as empty.

- **B4.** Users can fill the room that a later repair needs. A missing fragment or a lagging replica then waits until files are deleted. That can be so although two disks are half empty,
  if metadata has filled the rest: data must outlive any two disks. Status says `full`. Delete files, small ones too, or add nodes.
  A move of a replica that only evens out the load waits for room in the same way, and status goes on saying that duties are moving.
  In one simulated run of 100 with a retirement and a lost council, a repair also waited for room without end while status said `degraded`. That was not traced. Test: seeds in `lab/sim/tests/open_bugs.rs`.

- **B5.** Once data and garbage fill the disks, saves go only as fast as the cleaner makes room. So a save can take over 5 s, even with no fault: 8.6 s has been seen on slow disks, 9.7 s beside a hung one, and 10.4 s between two machines' absences.
  If the live data does not fit, a long `write` waits up to 2.2 s for deletes with each of its parts, and nothing bounds the sum. Keep free space.
  Test: `no_writer_that_competes_for_room_on_slow_disks_waits_for_five_seconds`, `one_save_behind_slow_deletes_ends_within_five_seconds`, and seeds in `lab/sim/tests/open_bugs.rs`.
  On disks of any fill, a read of over 1,020 KiB or a save of stores to a mapping can wait 10 s for a hung disk, if the cleaner has just moved that data.
  Test: `a_long_read_of_data_that_has_moved_does_not_wait_for_a_hung_disk` and `a_save_of_stores_to_data_that_has_moved_does_not_wait_for_a_hung_disk`.

- **B6.** Losing a node can cost more than the promised 1/N of throughput. Reads of tiles and small files that no other machine is reading lose up to eight times that, since 8+2 parity must fetch eight blocks to rebuild one.
  A mixed load on links of 50 Mbit/s lost 14% among 12 nodes and 11% among 24, where 8% and 4% are promised, and 26% among 12 with caches of only 4 MiB. Whole files, saves and tiles that many machines read kept the promise when measured alone.
  It matters only in small clusters, until the node is rebuilt. Test: scripts, and `losing_a_node_costs_readers_of_cold_tiles_about_its_share`.

- **B7.** A healthy node that gets no processor time for two seconds loses its lease. With 1,000 nodes on one host that has happened, and calls have taken 15 s. Leave the nodes some processor time.
  And a save that needs nothing of a dead node waits up to 2.2 s if its shard moves just as that node dies. Test: `a_node_that_gets_no_processor_for_three_seconds_keeps_its_lease`, and `a_reader_that_dies_just_as_its_shard_moves_holds_up_no_save`.

- **B9.** `fsync`, `rename` and `link` of a file, and a `rename` of a directory above it, can give `EIO` on a healthy machine although nothing was lost, because nobody can tell. It takes a machine that has crashed or is away,
  and that had the file mapped while it was open for writing there, had created or emptied it in its last five seconds and not yet written it, or went within a round trip of a write or a save.
  `touch` the file to accept it. If it is another user's private file, only that user or root can, and no directory above it can be renamed until then. Test: `a_file_whose_mapping_was_only_read_is_not_held_back`.

- **B11.** A machine that has dropped writes to a file can go on refusing to `rename` or `link` it, although another machine made the file anew while the first was away. It takes a last write that came after the lease had ended,
  or while the file was being saved or changed, since nothing then shows which came first. Run `sync FILE; touch FILE` there, or rename it on another machine. Test: `and_so_is_one_that_is_made_anew_before_its_return`.

- **B12.** A node can take more memory than its `cache` and the 300 MiB that are promised. With a cache of 16 MiB, one program that fills a shared mapping of 120 MiB has taken it to 346 MiB,
  four writers beside four readers of 60 MiB a call to 407 MiB, and scattered stores to a mapping of 240 MiB to 438 MiB. It shrinks once the node is idle. Leave more memory free. Test: scripts.

- **L37.** Once stores to the shared memory of LMDB, or of SQLite in WAL mode, have found no room, every program that has that database open gets `SIGBUS`, even if it only reads. Others get `ENOLCK` until those have gone.
  That is what keeps its confirmed commits. Make room, and start the programs again.
  A writer that is waiting for LMDB's mutex just then waits for ever, if the lock file has over 16 KiB, and keeps the database from all machines. Kill it. Test: scripts, for that writer.

- **B17.** `read` and `write` give `EFAULT` if their buffer is memory that Linux cannot pin, as that of `memfd_secret` is. By Linux's source, so is a graphics card's memory that a program has mapped.
  Nothing is lost. Copy through ordinary memory. Test: scripts, with no graphics card.

## The checks themselves are weak

- **T4.** A few failures were seen once and never explained, or cured only by inference. [journal/checking.md](../checking.md) and [journal/promise-checks.md](../promise-checks.md) have most of them. No test shows it.

- **T5.** With 96 simulated nodes at the peak, the slowest pack takes 2.5 times its time on the wire, and the target is 2. Test: `neither_saves_nor_packs_take_twice_their_wire_time_among_96_nodes`.

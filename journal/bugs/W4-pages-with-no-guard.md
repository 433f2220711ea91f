# W4: old pages when the guard cannot act

**Found by** somebody whom the records do not name. The guides had admitted it, and the first outside check of the promises showed it.

**How it showed.** With node and guard both stopped or both killed, a mapping and `sendfile` gave old bytes, seconds after another node's `fsync`. A machine that sleeps stops both.

**Cause.** Only the guard drops the kernel's pages for a node that is away. Closing the last descriptor of `/dev/fuse` drops none.

## A machine that sleeps: fixed
`larkfs-sleep.service` runs `larkfs before-sleep`, and the guard holds every program that has a file of the mount open or mapped (`sleep.rs`). After `larkfs after-sleep` they are let go
as soon as the guard has begun a lapse, which has a hold of its own, or else when the node has renewed every open file. If that command never comes, the same happens after two minutes awake.

Pausing the node before the sleep would have needed no new code. But a program that then waits for a page cannot be frozen, and the machine would stay awake. A traced thread can be.

A program that opens or maps its first file in the last moment before the freeze is missed. That moment is one search, some tens of milliseconds. No real machine has been put to sleep with this.

## Both are killed: fixed
The node hands a descriptor of the mount and its register of open files to a *reserve guard* (`guard/reserve.rs`). systemd starts that through a socket, outside the node's service.
When the node ends, the reserve does what a guard does. If it is killed too, systemd starts it again at once, with the connection from its descriptor store.

The node's own descriptor store would not do. Only the next node gets those descriptors, up to five seconds later or never, and until then they keep every call on the mount waiting.

With no service manager, the node starts the reserve itself. That forks and takes a session of its own, so it is spared by what strikes the node's children or its process group.
Its process name is `lark-guard`, so `killall larkfs` spares it too. What kills their control group kills all three, and then nobody has a descriptor of the mount, through which alone the kernel takes notices.

## Both are frozen, or the guard is killed during a pause: fixed
The node writes its deadline into the register, and a guard that is at work on a lapse writes the time there every 20 ms. If that is 50 ms late, and no thread of the guard is waiting for a core, the reserve acts (`guard/process/relief.rs`).
It drops the pages of every open file. It inflates none, since the node could not keep that in order with its own answers. Instead it holds the programs that have a file open, so that they wait in `sendfile` and the like,
until the node writes into the register that every size is right again.

Stopping every program that has a file mapped would have been simpler. But one that never touches its mapping would then stand still for as long as the node does.

## The whole machine is frozen: forced
A load from a mapped page runs no code of ours or of the kernel's, and page tables have no timeout. A hypervisor resumes every processor where it was, so a program's next load comes before the first timer interrupt.
Nothing ran before the pause either. The only cures are to refuse all mappings, also of programs that are run, or to have the other machines wait for a silent one for ever.

The window is as small as the guard can make it. Its timer has expired when it wakes, so it drops the pages at once. The hold is reckoned from the deadline, so it begins at once too, and the window no longer grows with what is mapped.

`kernel/absent_guard.py frozen_with_the_reserve_too` shows the case.

## Tests
`kernel/absent_guard.py`, which stops the processes in place of a sleep, and stands in for systemd. `packaging/test` does both under a real systemd, with a unit that needs `sleep.target` in place of the sleep.

## Cost
Reasoned: one more process, which wakes four times a second. A node that starts it stands still once, for the start of a program. After node and guard have both been killed, `FIONREAD` is now wrong, as it is when only the node has been. Going to sleep takes one search longer (measured: 15 ms with a few processes, 0.3 s with 2,000). Open files lose their pages at each waking. There are two new commands, and no format changes.

## `FIONREAD` on a node that is away: open
`do_vfs_ioctl` answers it from `i_size` for every regular file, takes no lock and calls no file system. So nothing of ours can make it wait or fail, short of tracing every program that has a file open, at every lapse.
That cannot outlast a dead node's guard either. Without the inflation it would give the last size that the node knew, but then every copy would stop short. `record/stale_on_absent_node.py pause_node kill_node fionread` shows it.

## Review
The reserve for frozen guards, and for nodes without systemd, was built in the review. `both_are_frozen` and `guard_is_killed_during_a_pause` gave old bytes without it, and `stale_on_absent_node.py pause_both kill_both pages` now passes.
- **The guard traced systemd and the reserve.** Both keep a socket with descriptors in it, and so passed for programs that are about to receive a file. All that systemd started meanwhile was traced too,
  and a guard that was then frozen would have frozen both. Process 1 is no longer held for that reason, and no guard holds another (`hold/guards.rs`). `packaging/test` checks it.
- `packaging/test` had once seen an old page after the reserve was killed too. Its log shows a reserve that was restarted and never ended. That build did not yet put the connection in the descriptor store,
  so the new reserve had only the listening socket, and waited on that. A reserve that is killed within the first milliseconds of its life, before it has deposited the connection, is still lost.
- The handover at waking was read, and no gap was found: a lapse's exposure exists before the guard reports that lapse, and it keeps the same tracers.
- **One failure is unexplained** (T4). On an overloaded host, `both_are_frozen` once had a copy stop at the old end, though the pages had been dropped. In 186 more freezes the hold began at least 0.4 s before the other node's `fsync` returned, and none failed.
  Guards of an older build were running on that host, and those trace any reserve, as described above. That may have delayed it, but was not seen.
  A later reading found no wrong order among the marks. The hold needs three new threads to run in turn and a search, where the drop needs two threads, so a reserve that is short of cores would fail in just this way.
- **Limits** (reasoned). If the guard is killed while it holds programs, they are free for the 50 ms that the reserve waits, and for its search. The reserve has no descriptors of the files and cannot survey them,
  so more than about ten separate dirty pages use up its threads, and programs that map those files are stopped until the node is back. A reserve that a node has started is not replaced if it is killed.

A second review stopped a node without systemd cleanly: with a file open, with a dirty mapping, and just after a pause. Its guard and its reserve were gone within 0.1 s each time, and so was the mount.
The reserve works in `/`, and has nothing of the data directory open. It does share the node's standard error.

## Paths and owners on a node that is dead or away: fixed
**How it showed.** `getcwd` gave an old path on a node that was dead, or frozen with its guard. A file's new owner got `EPERM` from `fchmod` on one that was dead or away.

**Cause.** The kernel answers both from its own copies, and sends no request.

**Fix.**
- On a dead node the guard is the one who answers requests. So it answers its own, to reach each working directory's parent, and drops the directory's name. `getcwd` then gives `ENOENT` (`guard/remains.rs`).
- In the same way it gives each open file to the user who has it open, so that his `fchmod` comes as far as `ENOTCONN`. If there are several users, or it is root, the file gets no owner, and Linux gives `EOVERFLOW`.
  To mark the inode as bad would have been simpler, but would turn every `ENOTCONN` on that file into `EIO`.
- On a node that is away, a program that has another user's file open is traced, and waits in `fchmod` and the like until the guard has renewed that file (`guard/process/owners.rs`).
  To hold the inode's lock would make those calls wait with no tracing. But `lseek` to the end takes that lock too, and a program that waits there cannot be killed ([H12](H12-waiting-programs-cannot-be-killed.md)).
- The reserve makes `getcwd` wait as the guard does, until the node marks the names as confirmed.

**Tests.** `record/stale_on_absent_node.py` with `getcwd` or `new_owner`, under each of its four faults. All but `pause_node getcwd` failed before.
The outside check, which had reported both in most runs, found nothing in one run each of `gale guards` and `gale mix`, with 487,000 calls.

**Cost** (reasoned). More programs are traced while their node is away, with the harms of [W17](W17-what-a-hold-does-to-programs.md). A dead node's guard looks at every descriptor of the machine before it ends.
A node that has once had a file open for reading tells its guard of every renewal. No format changes.

## A node that is killed just as it has replaced its guard: fixed
**How it showed.** The outside check killed a guard and then its node, and got old bytes from mappings and `sendfile`. The node's log showed that it had started another guard in between.

**Cause.** The new guard had not yet been told which files have pages. It dropped none, and marked the work as done, so the reserve did nothing.

**Fix.** When its node dies, a guard drops the pages of every file in the register, as the reserve does. `kernel/absent_guard.py killed_with_a_new_guard` gave old bytes in two runs of four without that. It costs one notice for each open file.

## Review of paths and owners
The harm that the tracing did is under [W17](W17-what-a-hold-does-to-programs.md#review). No way was found, by reading, for a user to gain by the owner that a dead node's guard gives him: every `open` and every change is still refused.

On an overloaded host, hundreds of guards had been seen reading mount tables. Each search read one for every reserve on the machine, as it had before these fixes, and it now passes over reserves.
A guard that was followed with `strace` through a pause, a hold and its node's death, beside two other nodes, read none. It does list the threads of every process at each lapse, and once more when its node ends.

Read in copies of Linux's source: `do_vfs_ioctl` answers `FIONREAD` as said below, and `fuse_abort_conn` ends requests and touches no page.

## What is left
- **All three frozen:** forced, as shown above.
- **All three killed, with no service manager.** Forced: the kernel takes notices only through a descriptor of the mount, `fuse_abort_conn` drops no page, and no process is left that has one. A fourth could be killed with them too.
- **`FIONREAD` on a dead node.** Forced, short of tracing its callers for ever: `do_vfs_ioctl` subtracts the position from `i_size` for any regular file, and cannot fail. A dead node does not know the true size.
- **`FIONREAD` on a node that is away.** It now waits in programs that are traced anyway. To trace every program that has any file open takes one condition less in `foreign_files_of`.
  That was built, and 143 scripted cases kept their marks. It was not kept, since any service with a log on the mount would then be traced at each lapse, with all that it starts, and the other tests were not run with it.
- **`fchmod`** in a program that is being debugged, has 32 bits, or was the file's owner when it was looked at and has since changed its user. Not tried.
  Nor are owners seen to while no file of the mount is open for reading, since the guard then knows of no open file, and a search at every lapse of an idle node is dear.

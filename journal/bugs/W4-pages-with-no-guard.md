# W4: old pages when the guard cannot act

**How it showed.** With node and guard both stopped or both killed, a mapping and `sendfile` gave old bytes, seconds after another node's `fsync`. A machine that sleeps stops both.

**Cause.** Only the guard drops the kernel's pages for a node that is away. Closing the last descriptor of `/dev/fuse` drops none.

## A machine that sleeps: fixed
`larkfs-sleep.service` runs `larkfs before-sleep`, and the guard holds every program that has a file of the mount open or mapped (`sleep.rs`). After `larkfs after-sleep` they are let go
as soon as the guard has begun a lapse, which has a hold of its own, or else when the node has renewed every open file. If that command never comes, the same happens after two minutes awake.

Pausing the node before the sleep would have needed no new code. But a program that then waits for a page cannot be frozen, and the machine would stay awake. A traced thread can be.

A program that opens or maps its first file in the last moment before the freeze is missed. That moment is one search, some tens of milliseconds. No real machine has been put to sleep with this.

## Both are killed: fixed under the package's service
The node hands a descriptor of the mount and its register of open files to a *reserve guard* (`guard/reserve.rs`). systemd starts that through a socket, outside the node's service.
When the node ends, the reserve does what a guard does. If it is killed too, systemd starts it again at once, with the connection from its descriptor store.

The node's own descriptor store would not do. Only the next node gets those descriptors, up to five seconds later or never, and until then they keep every call on the mount waiting.

The kernel takes notices only through a descriptor of the mount. With no service manager, the node would have to start the third process itself, and what kills a control group or every `larkfs` would kill that too. So none is started. `record/stale_on_absent_node.py kill_both pages` shows that.

## Both are frozen: forced, if the whole machine is
A load from a mapped page runs no code of ours or of the kernel's, and page tables have no timeout. A hypervisor resumes every processor where it was, so a program's next load comes before the first timer interrupt.
Nothing ran before the pause either. The only cures are to refuse all mappings, also of programs that are run, or to have the other machines wait for a silent one for ever.

The window is as small as the guard can make it. Its timer has expired when it wakes, so it drops the pages at once. The hold is reckoned from the deadline, so it begins at once too, and the window no longer grows with what is mapped.

**Not built.** If only the two processes are frozen, by `SIGSTOP` or `systemctl freeze`, the reserve could hold the programs. It would need the deadline, a sign of life from the guard, and word from the node that all is renewed.
The same goes for a guard that is killed while its node is paused. `record/stale_on_absent_node.py pause_both pages` shows the case.

## Tests
`kernel/absent_guard.py`, which stops the processes in place of a sleep, and stands in for systemd. `packaging/test` does both under a real systemd, with a unit that needs `sleep.target` in place of the sleep.

## Cost
Reasoned: one more idle process. Going to sleep takes one search longer (measured: 15 ms with a few processes, 0.3 s with 2,000). Open files lose their pages at each waking. There are two new commands, and no format changes.

## `FIONREAD` on a node that is away: open
`do_vfs_ioctl` answers it from `i_size` for every regular file, takes no lock and calls no file system. So nothing of ours can make it wait or fail, short of tracing every program that has a file open, at every lapse.
That cannot outlast a dead node's guard either. Without the inflation it would give the last size that the node knew, but then every copy would stop short. `record/stale_on_absent_node.py pause_node kill_node fionread` shows it.

# W5: A node whose clock had stopped with it read stale bytes

**Found by** the first audit of the code, in its part on the council and the boot.

## How it showed
A hypervisor may stop a paused guest's clock. In the simulator such a node read old bytes for 1.7 s after it woke, a minute after another node's `fsync`.
For the last 1.4 s its own map said that its lease had ended.

## The cause
On hearing that its lease was no longer live, the node waited out the rest of it by its own clock.

## The fix
That wait now ends as soon as the map says *ended* (`council/src/renewal.rs`). Withdrawing the lease also has the guard empty the kernel's caches.
The wait remains while the lease is only *ending*, since the others are then still waiting too.

## What remains
Until a renewal is answered, the node does not know that time has passed. That takes up to 400 ms, or the rest of the lease if the node is also cut off.

These signs were considered. The first two were read in the sources, and the rest are reasoned; none was tried on a paused machine.

| Sign | Why it does not serve |
|---|---|
| `CLOCK_BOOTTIME`, the wall clock | Linux derives all its clocks from one source. QEMU reads the paravirtual clock when it stops a guest, and sets it back to that value before the guest runs again (`kvmclock_vm_state_change`). A wall clock is put right only later, by a program. |
| `PVCLOCK_GUEST_STOPPED` | The hypervisor does set this flag. The kernel clears it at its next read of the clock, and tells only its own watchdogs (`pvclock_clocksource_read`). |
| The processor's counter | Where it runs on and is the clock's source, the clock has not stopped, and the node is right already. A guest that is saved and restored has it set back too. |
| Steal time | It counts time that a processor waited to run. A paused one is not waiting. |
| The hardware clock, `ptp_kvm` | Each follows the host only on some hypervisors and settings. Reading one is a trap to the host before every answer. |
| Probes from other nodes | They arrive some time after the program's call, or never if the node is cut off. |

So the case is forced. Take two runs: in one the machine is paused with all its clocks just before a `read`, and another node saves meanwhile; in the other there is no pause and no save. Up to the next message that it receives,
the node sees the same in both, so it gives the same answer, which is wrong in one. It could avoid that only by waiting for a new message before every answer, which is to have no leases and no cache.
A mapped page would still be read without any call ([W4](W4-pages-with-no-guard.md)).

## The tests
`a_node_whose_clock_was_paused_with_it_reads_nothing_stale_once_it_has_reached_the_council` fails without the fix. `nor_at_the_moment_that_it_wakes` shows what remains, and is expected to fail.

## The cost
None: with a sound clock the lease has always run out before the council ends it.

## Review
The change was read, and no further case was run. It can only withdraw a lease sooner than before.

The argument from two runs holds, given that the machine has no sign of the pause. `pvclock_clocksource_read` was read again, in an older Linux, and does clear the flag and tell only the watchdogs.
QEMU's source was not read again. The argument covers a pause that stops every clock of the machine. It does not show that no hypervisor offers a sign.

A second reviewer found the argument sound for mappings, and too strong for `read`. A node could keep its cache, and still have each call wait for one message that was asked for after the call began. That would be right whatever its clock did.
It would put a round trip into every `read` and `stat` of every machine, and no mapped page would be cured by it. So for calls the case is forced only while answers come from leases, and the other way was not tried.

## The argument, checked again
It holds, and no code was changed. The two runs differ only in what other machines do, so the one way out on their side is never to end the lease of a silent node. A dead machine would then block every save to the files that it had read.
On the node's side, the round trip for each call that the second reviewer describes is no longer open once the kernel answers `read` and `stat` from its own caches.
So the case stays exactly this wide: every clock of the machine stops for longer than a lease, another machine changes a file that it has cached, and it reads that before its next renewal is answered or its lease runs out by its own clock.
Nothing is lost, since a manager refuses whatever is committed under an ended lease. A stopped process and a sleeping machine are not affected, because `CLOCK_BOOTTIME` goes on for both.

## It is a bug again
An audit of the limits found the proof sound only for mappings, so W5 is back among the known issues. No cure has been built.

Any cure for `read` and `stat` must keep the kernel from answering them by itself, since a program may run before the node does. We measured that half, by the mode for machines that can sleep. These are medians of 3,000 calls in two runs, with a release build on a busy host.

| | With timeouts | Without |
|---|---|---|
| `stat` of a file three directories down | 3.7, 3.8 µs | 229, 227 µs |
| A warm `read` of 4 KiB | 1.3, 1.3 µs | 25, 14 µs |

Every virtual machine would pay that, and on top of it a look at the host's clock, or a round trip, for each request. The virtual machine at hand has neither `ptp_kvm`, `vmclock` nor a hardware clock, so only the round trip was open to it.
A thread that watches such a clock would cost nothing, and shorten the 0.4 s to its own interval, but not end it. It could not be tried here. It should set the deadline to the present and void the lease, which also ends the lulls.

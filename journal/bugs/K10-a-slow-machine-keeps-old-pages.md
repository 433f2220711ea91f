# K10: a slow machine keeps old pages

Found by a reading of the journal and the manual for what they admit but did not list, at `200c5ebe`.

## How it showed
The time to drop pages is a constant, not measured. A machine three times slower than the test host can overrun it, and show old bytes after another's `fsync`. Writers of a cached 2 GiB pack also wait 2 to 4 s more after a death, which P17 does not allow for.

The evidence: `keeper.md`, Slow files; f896cd70.

## State
Open. It was taken for a limit for a while, until an audit showed that its argument supposes that programs keep running. `kernel/crowded_sweeps.py one_descriptor` now shows it: one program maps 256 MiB 512 times through one descriptor, and the keeper has one core.

These cures were weighed, and none was built.

| Cure | What stands in its way |
|---|---|
| `SIGSTOP` for the mappers | A shell takes the job for stopped. The stop outlives a keeper that is killed, and `SIGCONT` undoes a user's own. |
| `PTRACE_SEIZE` and `PTRACE_INTERRUPT`, once a sweep is late | The likeliest. It ends with the keeper, no parent sees it, and a user's stop is kept. But the mappers must be found in time, and only `maps` names them. Reading that has no bound on its time, and causes L41. A program that is being debugged cannot be held. |
| Real-time threads that take every core until the sweep has ended | Linux keeps 5% of each second for ordinary programs, which is enough for a load. |
| Others wait until the keeper says that it has swept | The keeper has no key and no socket, and a machine that is cut off cannot be heard at all. It would cure only a paused or crashed node, and needs a message of level 9. |

# CI that reruns nothing

## The problem
CI refused three changes of four, and each failure that was traced was a real bug. So it was right to be strict. But it was neither honest nor early.

| What it did | Why that is wrong |
|---|---|
| A `fixed` case that exited with 2 was tried three times. | That status includes a cluster that never formed, which can be the product's fault. It is rerunning until it passes. |
| All suites ran at once, for 17 minutes. | A failing unit test was reported last. The simulations took the cores from the tests that wait on real clocks. |
| An `open` case that passed three times failed the build. | It guards no promise, and one such stale mark had refused a change. |
| The drills drew their victims afresh, and recorded no seed. | A failure could not be replayed. |
| The 115 planted bugs were patches, which had to apply. | Any nearby edit failed `make lint`. Each bug also needed its own build. |

## The choices
**One try.** No outcome of a `fixed` case is retried. A case that is expected to fail has one try too, since its outcome decides nothing. `make test-long` gives it three, and fails on a stale mark.
At first an exception in such a case was only reported too. A review pointed out that a script could then rot unseen, so three in a row still fail the build.

**Three stages.** Unit tests and simulations come first, then real clusters, and last the cases that load the host on purpose or are expected to fail. A stage that fails ends the run.

**Seeds.** A drill's seed chooses its victims, spans and clients' steps. The first idea was to seed the thread's generator once. But names of namespaces and temporary files come from that generator too, and polling draws
from it a varying number of times. So each drill and each recorder gets a seed of its own, from one generator that nothing else uses.

**Fail points.**

| Option | Verdict |
|---|---|
| The crate `fail` | Its macro returns early or panics. Nearly all of these bugs instead change a condition, and each test program would have to set a scenario up. |
| A constant that is chosen at compile time | It needs a build of the whole workspace for each bug, as the patches did. |
| **A function that is constantly false, unless a feature is on** | Chosen. One build tries every bug, and the program has none of them. |

The cost is about 90 calls in the product's source, which a reader must skip. Of the 32 bugs in the deleted mount and client, three fitted the other client as they were. One more bug, `changes-bear-no-stamp`, was caught only by the deleted client.

**These have no fail point in today's mount yet,** so nothing shows that its checks would catch them: `changes-name-no-caller`, `close-clears-a-loss`, `dirty-pages-dropped`, `displaced-holders-stay`, `dsync-ignored`, `failed-saves-wait-for-viewers`, `full-cluster-buffers`, `guard-sleeps`, `kernel-keeps-rights`, `kernel-misses-growth`, `killed-changes-are-resent`, `late-stores-unchecked`, `lost-locks-stop-nobody`, `names-vouch-for-lost-writes`, `neighbours-take-lost-locks`, `programs-not-held`, `queued-writes-overtaken`, `recalls-are-obeyed-again`, `refused-writes-stay`, `restarts-forget-locks`, `stale-memory-is-trusted`, `unlock-saves-one-file`, `writes-before-listing`. Some concern only deleted machinery.

## The planted bugs after the work on speed
`lab/sim/planted/run` ran at 4f3068ff with `SEEDS=200`, and without `--mounts`. Of its 104 bugs, 97 were caught. The tests missed two.

| Bug | Why | Now |
|---|---|---|
| `merged-pages-unchecked` | It turned off the check of `Write::Expect`, which only the former mount sends. | It leaves out the version that today's merged pages expect. |
| `closed-locks-fence-their-file` | Its test needs a new `open` to come before the loss of the lock, and left that to a race. | The test also has a form in which the `open` has returned before the cut. |

**Five are not known to be caught,** since the run had too little time for the usual 2,000 seeds.

| Bug | State |
|---|---|
| `snapshots-ignore-intents` | Missed in 200 seeds. It used to take about 70, so the simulator may have grown weaker. |
| `snapshots-return-early`, `unlock-too-much` | Missed in only 12 seeds. The first used to take 24. |
| `transactions-span-epochs` | Two seeds of 12 failed, but were not run again without it. |
| `audience-stays-old` | Not run. It needs `--mounts`. |

Six bugs of the former mount have fail points again: `exit-does-not-wait`, `fsync-needs-a-writer`, `losses-are-forgotten`, `stop-saves-nothing`, `stores-are-left-behind` and `unlock-before-saving`.
`exit_does_not_save.py` judges an exit by reading the file on another machine, which itself has it saved. So `exit_before_its_save.py` demands that the program does not end while nothing can be saved.

**The runner takes any failure of a named test for a catch.** Two wrong forms of the mended test were so reported. Run a changed test without its bug too.

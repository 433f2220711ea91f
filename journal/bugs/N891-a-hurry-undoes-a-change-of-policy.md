# N891: a hurry refused or undid a reader's change of policy

Found by looking for the mistake of [N626](N626-N683-J31-a-loan-spoils-nice.md) elsewhere.

**How it showed.** An ordinary user's job had a log's last page mapped while another machine appended. Its `sched_setscheduler` gave `EPERM`, or succeeded and was then undone, in three runs of three.

**Cause.** Before a file grows, the node has its readers run, by making each `SCHED_FIFO` for 200 µs (`mount/linux/hurry.rs`). That set `SCHED_RESET_ON_FORK`, which a user may not clear, and ended by putting back the policy that it had seen before.

| Option | Verdict |
|---|---|
| Lend nothing | A starved reader would then take [padding](../holes-and-padding.md) for data, and hold up others' saves. |
| Put the policy back only if it is still the lent one | It leaves the `EPERM`, and a race between the look and the loan. |
| Leave out the flag | A child of that moment would be real-time for good. |
| **Let the reader inherit the priority** | Chosen. |

**Fix.** A new thread of the node, the lender, becomes real-time and waits for a priority-inheriting futex that names the reader as its owner. Linux then runs the reader at that priority. Its policy and niceness stay its own, and its children inherit nothing.
The wait's own timeout cannot be relied on: the reader can keep the lender from its core, and a lender spins without a look at the time while the reader runs on another. So the errand, at a higher priority, makes the lender ordinary after 200 µs. The note for the keeper now names the lender, and an older keeper does the right thing with it.

**Cost.** One thread is started for each loan, and it may keep a core for those 200 µs. That was not timed.

**Left.** A node and its keeper that are killed together within a loan, while the reader computes on the lender's only core ([K31](K31-a-thread-keeps-a-lent-priority.md)). A reader's `RLIMIT_RTTIME` still counts a tick that falls within a loan.

**Wrong guess.** The first form of the test loaded from the page in each round, and saw no loan in two minutes: the job slept in that fault whenever it was hurried.

**Test.** `programs/hurried_reader_changes_its_policy.py`, which also passes on Linux 6.1 and 6.12.

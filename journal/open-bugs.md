# Tests of bugs that are still open

## The problem
A hostile reading of d214d2e found some sixty bugs, each with a script or a test that shows it. The documents admitted a few, in two lists, and nothing ran the reproductions.
They had to join `make test` without failing it, without hiding other failures, and without failing by chance. [CONTRIBUTING.md](../CONTRIBUTING.md#open-bugs) has the rules; this has the reasons.

## Decisions
- **The scripts stay scripts, with their workloads unchanged.** Each had been seen to show its bug, and a translation could have lost that. Those in `kernel/` shared a hundred lines, which are now in `kernel_cases.py`.
  Their cases belong to different bugs, so each has a mark and a cluster of its own.
- **Each case has its own namespaces.** The scripts stop nodes and hang calls on purpose, so no `finally` of theirs can be trusted. The namespace's first process aborts the case's FUSE connections, kills everything and deletes its directory.
  It does so when the runner dies too, since it watches a pipe. A new namespace copies every mount of the host, and would keep another suite's disk mounted through its power cut, so the runner first lets go of those.
- **Trying again is one-sided.** One sight of a bug proves that it exists, so an `open` case may have three tries to show it. A `fixed` case that shows its bug has no second try.
- **"Could not set the case up" is no verdict.** For an open bug it is listed and fails nothing. For a fixed one it is tried again, and fails the third time, or else a test could pass for ever without judging.
  Some scripts give that status for any unexpected error, so a pass after such a try is listed too, and a failed system call counts as an exception.
- **A Rust test names words of its panic.** `should_panic` would do that, but can neither let a race pass nor say which bug is open. Seeds are marked as races, since any change gives them another history: one of them stopped showing its bug within an hour.

## Figures
With twelve at once, the 113 cases took 249 s and 1,600 s of processor, on 32 cores that other work had loaded to between 30 and 120. No case broke its mark.
Each case's line in `target/test-logs/bugs` has its time and its processor time. The heaviest are those of H9, S4 and B6, with 100 to 200 s of processor each.

## What is weak
- B6 compares rates, and gives no verdict on a busy host.
- B8, T3 and T4 have no test, and H13, W12 and T1 have tests for only some of their cases.
- A script's own reason for failing is its status of 1 with no exception. Nothing checks its words.

# Comparing the mount with a local directory

## The problem
The simulator has no kernel, and the drills check the promises that somebody thought of writing a rule for. Each check from outside
found another wrong answer in what the kernel does by itself: `..` after a move, `ESTALE` from a rename, `fchmod` by a former owner.
We needed a judge that knows all of POSIX without being told. Linux's own file systems are such a judge.

## The design, and what else we considered
**One call at a time.** Then there is exactly one right answer, and no search for an order of events. Races stay with `lab/check` and
`lab/posix`. Much that looked like a race was not one: `link` gave `ENOENT` after five calls in a row.

**Twin processes in a `chroot`.** Each program is two processes with the same user, groups, capabilities and user namespace. Each has
its directory as its root, so `..`, absolute symbolic links and `getcwd` need no translation. The namespace is entered first, because
the kernel refuses to make one after `chroot`. A mount namespace with `pivot_root` would allow either order, but would pin every other
mount on the host.

**A fresh tmpfs as the oracle,** not a directory on the host's disk. It is the same on every host, never reuses an inode number, and can
be mounted `nosuid,nodev,noatime`. The price is three oddities of tmpfs: it cannot zero a range, `truncate` to the same size keeps the
times, and removing an ACL can clear the setgid bit. The first is emulated, and `compare.rs` leaves the other two calls out.

**The generator looks only at the oracle.** So a seed gives the same calls for every version of larkfs, and at any speed.

**The differences are applied while steps are run, not while they are generated.** For example, the session adds an `fsync` just before
another node needs unsaved bytes. Had the generator added it, the shrinker would remove it and "find" a stale read in every trace.

**Each seed leaves out whole topics** (swarm testing). Any `stat` refreshes the kernel's copy and hides a stale one. It also lets seeds get
past a frequent bug to a rare one.

**A cluster for each seed, in memory.** A pause would otherwise cost other seeds their locks. An idle cluster takes 2% of a core, so long
gaps cost next to nothing when many seeds run side by side. A call costs about 1.3 ms of processor time over all processes.

**Times.** A time that a program set must be equal. A time from the clock must not be earlier than the oracle's, which gets each call
first. That catches an update that is missing.

## On the program as it was before these cures
All with `--calls 2000` or fewer. A seed that meets another bug first stops there, and on that program three seeds in four did.

| Bug | Options | Seed | Calls |
|---|---|---|---|
| `..` leads to the old parent | `--longest-idle 5 --pause-rate 50` | 184, 153 | 158, 847 |
| `getcwd` gives the old path | the same | 252 | 72 |
| A moved directory gives `ESTALE` at once | the same | 34 | 251 |
| It gives `ESTALE` only a minute later (the trace passes without its gaps) | `--longest-idle 100 --gap-rate 150 --pause-rate 0` | 1, 90 | 86, 770 |
| A former owner in a user namespace can `fchmod` | `--longest-idle 5 --pause-rate 50` | 3607, 3123 | 615, 755 |
| So can root without capabilities | the same | 359 | 856 |

The former owner was the hard one. The first generator missed it in 2,700 pauses: an owner must hold a descriptor, root must give away that
very file during the pause, and the owner's next call on it must be `fchmod`. Three general changes helped. A resumed node repeats some of
its last successful calls, the others work on those calls' inodes meanwhile, and owners change their own files more often. Even so, seeds
0 to 399 gave only the last row. Seeds 3607 and 3123 are two of ten that we chose because their profiles have namespaces, much `chmod` and
`chown`, and none of the calls that other bugs got wrong.

Two planted bugs, `dirty-pages-dropped` and `unlock-too-much`, are each caught within the first eight seeds of 2,000 calls.

## What else it found, with no fault
- `copy_file_range` into an `O_SYNC` descriptor was not saved, so other machines read old bytes.
- `SEEK_DATA` skipped bytes that had been stored through a mapping, so `cp` copied zeroes.
- `security.capability` survived a write. So could a setuid bit that another machine had just set, because the writer went by its own list
  of such files. A writer holds no token, so only the manager can know: it now clears both as part of the commit (`meta/revocation.rs`).
- `chown(-1, -1)` let anybody clear a setuid bit, and setting a default ACL could clear a directory's setgid bit.
- The kernel decided who may set `user.` attributes on a directory by a sticky bit that another node had changed.
- After another node's `chgrp`, the owner's `fchown` to that same group gave `EPERM`.
- Renames after another node's move gave `ESTALE`, `EACCES`, `ENOTDIR` or `EINVAL`. Renaming a file onto itself gave `EACCES`.
- Buffered writes hid a later `ctime`. An absent ACL could not be removed. A removed directory listed `.` and `..`, and moving a directory
  into it gave `ESTALE`. Root without capabilities could list `trusted.` attributes.

Five differences were not in docs/semantics.md, and now are. A lock on a directory stays on its machine. A directory's size lags with its
times. Both lag longer if its manager stops before it has told the holders; we saw 2.9 s on an overloaded host. An open directory does not keep its removed parent. A write keeps the setgid bit of
a file that its group may not run, as FUSE defines it and as every file system did before Linux 6.2.

## Long runs
On eight busy cores the test makes about 2,500 calls a second. The runs of ten million calls are at the end of this entry.
The first long run had `--calls 10000` and seeds from 0: 198 seeds passed, with two million calls, 550 pauses and gaps of up to 343 s. Five
failed. Two were the sticky bit and one a rename between two links of a file; these were mended after that run, and their traces pass. One was the
removed parent. In seed 190, `link` gave `EPERM` where the oracle succeeded; its trace passes now.

One more failure has since been cured ([resumed-leases.md](resumed-leases.md)). A node was paused for 2.7 s, went on under its old lease, and took a lock. The council ended that lease 1.9 s later, so a
read under the new lock gave `EIO`. We saw it once, on an overloaded host, with `--seed 2027 --calls 10000 --longest-idle 15 --pause-rate 3`.

## Three failures of a later long run
Each now has a scenario that failed before its cure.

| Seed | What went wrong | Cause | Cure |
|---|---|---|---|
| 10603 | `../f` was found in the wrong directory | The working directory was moved and then removed while its node was paused. Repairs skipped removed directories, because no name leads to them | The guard moves the directory to its last parent under a placeholder name, and then drops that name (`tree/removed.rs`) |
| 10517 | A new owner got `EPERM` long after a pause | The descriptor was `O_PATH`, which the node never hears of, so only open files were renewed | Under each new lease the guard finds such descriptors, and working directories, in `/proc` (`copies/unopened.rs`) |
| 11218 | `getcwd` gave `ENOENT`, with no fault | A move of that directory into a removed one had failed. When a rename request fails with `ENOENT`, the kernel drops the old name | The `ENOENT` now comes from the permission check just before that request |

For seed 10603, failing every walk from such a directory with `ESTALE` would have been simpler, but a pause must not cost a right answer. That is now
only the fallback, for a last parent that has been removed too. Our first version let the placeholder's second lookup fail with `ENAMETOOLONG`, and on Linux 7.3
`getcwd` went on showing the placeholder. With `ENOENT` it does not.

These cases are left, all reasoned and not tried:
- `getcwd` can show the placeholder between the guard's two lookups.
- The rename request can still fail with `ENOENT`: if the new parent is removed just after the check, or if the node cannot read the caller's stack.
- An `O_PATH` descriptor in a process that the guard cannot see is not renewed. Nor does such a descriptor keep its node on a roll, so after minutes of rest
  a new owner may get `EPERM` through it until the next `stat`, with no fault.

After these cures, 23 of 24 new seeds passed (`--seed 20000 --calls 4000 --longest-idle 2 --pause-rate 10`). In seed 20020, which was [cured later](directory-times.md), one node showed a directory's
old size 2.1 s after a change. Another node had been paused just after that change, so this looks like the known lag when a manager stops before it has
told the holders. We did not confirm that the paused node was the manager. That lag has since been cured ([directory-times.md](directory-times.md)).

## Allowances that were too wide
| Allowance | What passes now |
|---|---|
| `..` into a removed parent | Every such call is made. `ESTALE` passes only if the path begins by climbing into a directory that was removed over a second ago. |
| Times after stores to a mapping | They go unchecked only while the node itself has unsaved stores. After that the modification time may be no earlier than the last store, until a program sets it. |
| Times after concurrent writes | They may be no earlier than the earliest of those writes, until a program sets them or writes alone. |
| `getcwd` after a pause | Only a path whose every step was right at some time since the pause is asked for again, or the placeholder of a removed directory. |
| Another error in a removed directory | It is a listed difference. The oracle is asked whether the caller really lacks the rights. |

The planted bug `kernel-keeps-rights` had come to be missed. The kernel keeps only attributes that have been quiet for 250 ms, and only for 50 ms, and random calls seldom changed those.
Every run now ends by changing the modes of four files that another node keeps looking at. Five of the first eight seeds catch the bug. The calls before that are unchanged for every seed.

The first long run after these changes found one more wrong answer, in seed 503 of `--calls 3000 --longest-idle 4 --pause-rate 10`. A rename between two links of one file gave `EACCES`,
where Linux does nothing and succeeds. The kernel had the first name cached, so the node took the second lookup for the first, and answered it with a double. The node now remembers
which name the kernel may have kept.

## What it does not cover
Concurrent calls, killed nodes, waiting locks, locks that are lost in a pause (a rival's call is put off until the holder is back), FIFOs, running programs, stores to
private mappings, and writes that are saved only by the passing of time. On a host so busy that a node that was not paused loses its lease,
the node also loses its locks, and the test rightly reports the `EIO` that follows.

## A store that undid a truncation
Seed 30119 truncated a file that had an unwritten store through a mapping, and then read bytes past the new end. The kernel normally discards such a page. But it had been
sent a needless notice of growth, because the client had not counted an earlier `fallocate`, so it kept the page and wrote it back. The client took that for an ordinary write,
which made the file long again.

Counting `fallocate` would have cured the seed, and left the class: the same happened whenever *another* node truncated the file, since the kernel hears of that only afterwards.
So a page that is written back is now a write of its own kind, which the manager cuts off at the end of the file (`Write::Within`).

## An ACL that made a setgid program
Linux lets only a file's owner link a setgid program, and goes by its own copy of the mode. `chmod` already told every kernel of such a change. Seed 31130 found that setting an ACL
can make one too, by giving the group the right to run the file. That is now announced in the same way.

## Three runs of ten million calls
Each ran on separate machines with Linux 6.18, with 25,000 calls a seed. **None has passed without a failure.**

| Code | Calls | Seeds that failed |
|---|---|---|
| 89e5c2f | 10.8 million | 30119 and 31130, above. Three more had not ended when the run was stopped |
| ea94f31 | 10.3 million | 40062: a `chown` that was refused had already removed the program's capabilities. Cured. 40204 was the test's own error: a failing `rename` restarted the second of grace of a removed directory |
| e4c5fef, the same seeds, with up to 26 clusters a machine | 9.9 million; 18 seeds had not ended | 40173 and 40369, below. Both had passed on ea94f31 |

In 40173 a sparse read gave zeroes for data. Its first `SEEK_DATA` gave up waiting for a commit after a second, and so called offset 0 data. By our reading, the commit then ended, and `SEEK_HOLE`
gave 0 as well, which the reader took for the end. A handle now remembers such an answer. That has a directed test, but the seed depends on timing and was not run again.

Seed 40369 was left open. An `unlink` waited 3 s for a paused node, and the file's `ctime` was 2 s earlier than the oracle's. We blamed the test,
but a save that had been held up could [turn that time back](bugs/T4-a-change-time-went-back.md).

The allowances have since been [narrowed again](bugs/T3-the-differentials-allowances.md). That entry has the later runs.

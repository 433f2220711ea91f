# A stale size that asked nobody

**Outcome.** The timeouts have since been [removed](bugs/S2-kernel-timeouts.md), and these rules with them.

**Problem.** On a fresh machine with Linux 6.18, `lseek(SEEK_END)` once gave an old size after another node's `truncate` had returned
(1 look of 800 in `overtaken.py`; the scenario then passed 20 times).

## Wrong guesses
We first suspected the ledger of [kernel-copies.md](kernel-copies.md), and then a difference between kernels. Working through `attr_version`
cleared the ledger. Once the kernel has kept an answer with the new size, every request from before is void and every later one gets the new
size. So a call that *asks* cannot go wrong. That left the calls that do not ask.

## The cause
`fuse_update_get_attr` decides without a lock whether to ask: it does not if `inval_mask` is clear and `i_time` lies ahead. But
`fuse_change_attributes_common` clears `inval_mask` first, sets `i_time` next, and stores the mode and the size last. A call on another core
that looks in between goes by the old values. There are two ways to open that gap:

1. The first answer after a change carries a timeout.
2. An earlier timeout is still running. A notice only sets `inval_mask`, so even an answer with no timeout makes the old one count again.

The gap lasts well under a microsecond, so we aimed at it. After each truncation one thread asks, and three others look at random moments around
the arrival of its answer. On eight quiet cores with Linux 7.3, before the cure:

| | Looks | Old sizes | Time that each wrong look took |
|---|---|---|---|
| A file that rarely changes (1) | 57,960 | 36, of which 15 by `lseek` | 0.9 to 1.7 µs, in the six that we printed |
| A file that has just been looked at (2) | 36,264 | 3 | 2.7 to 3.0 µs |
| The original scenario, which does not aim | 21,465 | 0 | |

A request takes about 200 µs there, so the wrong looks sent none. The code is the same in 6.12. We had no machine with 6.18, and the original
failure left no trace, so that it took this path is an inference: it has the right symptom, and we found no other path that has.
`fstat` and permission checks use the same shortcut.

## Options
| | Why not |
|---|---|
| No timeouts on files | Exact, and the simplest. But every `stat` and `open` pays one or two more round trips, and cached reads will need those timeouts |
| Push every new size to the kernel before the change returns | Every appender of a shared log would hold a token. It cures neither modes nor files that are not open |
| Let a recall wait out the timeout | It adds 50 ms to a save whenever another machine has just looked at the file |
| **Apply news only while no timeout is running** | Chosen (`copies/timeouts.rs`) |

An answer gets a timeout only if the kernel's copy is known to say the same, so applying it changes nothing. Until a revoked timeout has run out,
other answers are voided; `stat` uses the answer itself and does not notice. Only a call that needs the kernel's copy to *change* waits, for at most
75 ms. An inode that has just changed gets no timeout for 250 ms, so that wait cannot repeat at once. At first directories were spared that rule,
and a scenario of 800 `chmod`s took 72 s in place of 13.

A file that is not open is exempt from the first rule. Every other caller reaches it by a lookup of its own, which takes the kernel's lock. Without
the exemption, a walk of more files than the ledger holds would call the guard for each.

After the cure, the same aim gave no old size in 36,771 looks. `torn.py` holds it: its two aiming scenarios fail on the old program only when
cores are idle, and its other two fail anywhere.

## What is left
Only a directory's rights are followed, because its times and link count change with every entry. The kernel does not report `O_PATH` descriptors,
so such a file counts as not open. A change or renewal that brings no new size or rights is applied at once, and can show an old time in the gap.
All three need two threads in the same microsecond. The real cure is in Linux: store the values before marking them valid.

# N963: `larkfs restart` gives `SIGBUS` for a page that never changed

**Who found it.** An independent test of shared logs and locks. 40c8c4e3 has it too. One cause is fixed, and **it is still open**.

**How it showed.** Machines changed a file's size under `flock`, by `ftruncate` up and down and then a write. One restarted its node. A program there loaded the file's first byte through a mapping, waited about 6 s, and died of `SIGBUS`. It took 20 to 60 restarts.

**One cause.** The node had stopped just after a truncation, with a note that its caller might yet clear the rest of the last page. The new node could not tell whether that was over, so it dropped the page, and took the end of that drop for the end of the cut.
But the drop stood behind a fill. Another machine had lengthened the file within the page, so the fill waited for the end of the cut, and was refused after 2 s. Linux tries again before the drop gets the page, and the third refusal is `SIGBUS`.

**Fix** (`inherit_cut` in `vfs/settling.rs`). Whoever can cut is noted by thread. An errand's cut ends with its thread, and a program's as soon as any request shows that the inode's lock has passed. With neither note there is no cut. The drop stays only as a second sign of a program's.

**Cost.** None. It makes fewer drops.

**What is left.** With that fix, the first script still showed the bug in six runs of six, after 1 to 68 restarts, on crowded cores. The log is the same: the kernel has the cut's size, the file is one record longer, and no call is resizing. So that cut is an errand's. It was not traced.

**Tried, by itself.** The errand may be the new node's own. So after a lapse, a cut within a page waited until a notice or the Map token showed that other machines' saves wait for this kernel, and its success then counted as catching up.
The script still showed the bug, after 73 s, and a forced test in the model passed without that change, since such a cut holds the other machine's write back. But the cause above was not yet fixed then. The two together have not been tried, and are the next step.

**Wrong guess.** That the cause which could be forced was the only one. The bug was listed as fixed before its first script had been run again.

**Tests.** `a_load_outlasts_a_restart_that_follows_a_truncation` in `lab/kernel` forces the race, and fails without the fix. `kernel/crash_after_a_truncation.py` showed it in four rounds of six. `kernel/restart_refuses_a_page.py` restarts real nodes for two minutes, and is expected to fail.

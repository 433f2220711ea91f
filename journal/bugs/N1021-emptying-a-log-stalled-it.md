# N1021: emptying a shared log stalled its users, and a `read` gave `EINTR` (a narrow form is open)

**Who found it.** An independent test of shared logs, with no fault. 40c8c4e3 has it too.

**How it showed.** Four machines appended to a log and followed it, and a fifth emptied it. After about one emptying in four, calls on some machine waited 5 to 12 s. Now and then `pread` gave `EINTR`.

**Cause.** A direct write drops the pages that it aims at, both before its request and after the answer, and so waits for their fill. Only then does it raise the kernel's size to the end of its aim.
Once the file has been cut, that fill cannot be answered until the size has fallen, and the size may not fall before such a rise. Only 25 growing pauses and a refusal ended that. The circle closed in five ways, of which traces showed the first, third and fifth.

| How it closed | Fix |
|---|---|
| The write had been answered, and the file was cut while the fill waited for its token. | The write is answered only after the fills of its pages. If the file is cut meanwhile, the size is lowered first (`outwait_fills` in `vfs/writes/cuts.rs`). |
| The file was cut while the append waited for its own token. | It looks again once it has that. |
| The fill came just after the answer. | A read ahead is refused at its third try. Linux asks again for the page that it needs. |
| The write had long raised the size, and the next append was the one that waited. | The rise is believed if nothing else can have given the kernel that size (`writers_own_size`). |
| No write had been answered, but an append had the inode's lock, and was waiting to send its request. Each try waited 20 ms for that lock, and lost the Map token meanwhile. | After one failure it does not wait, if all writers are direct and have `O_APPEND` (`is_pause_in_vain`). |

**Cost.** A write at the end that meets a fill of its pages is answered up to 1 ms after that fill, for which its caller had to wait anyway on recent kernels. It waits 4 s at most. This was not timed. No format changes.

**Wrong guesses.**
- That `lower_amid_write` could do it. It does nothing while the size is about to rise, which is so for every append that lands below its aim.
- That the second and fourth were all. With only those, 7 of 8 seeds of the model still stalled, where 8 had before.
- That the model would show every form. 32 seeds passed without the last fix, and two of four runs on real nodes still stalled for 10 s.
- That such an append waits only for the kernel's last page. It may have aimed at an earlier end, so any fill counts.
- That the last fix was good for every direct writer. The model then failed a `FALLOC_FL_ZERO_RANGE` amid truncations.

**What is left (open).** The last page alone can be asked for between the answer and the moment at which the writer drops it. If the file is cut before that fill has its token, the fill must still fail, unless the file grows past the aim.
With five nodes on one core, that came twice in 113 emptyings, before the last fix was widened. To refuse it at once would end the stall, but a fill of one page may be the one whose failure `read` reports. To hold each `read` at its gate until the last write has left the kernel would cost every follower an errand, and miss `sendfile`. Neither was built.

**Tests.** `emptying_a_followed_log_holds_nobody_up` in `lab/kernel` failed for 8 of 8 seeds before. `nor_does_it_while_an_append_is_on_its_way_out` forces what is left, and is marked open.
`kernel/emptied_log_stalls.py` gave up 32 pages in 20 emptyings before, and none in each of 5 runs since. Only it covers the last form in the table.

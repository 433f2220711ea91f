# N630, N632: a truncation failed, and had been made

Found by an independent test with a studio's programs, at `40c8c4e3`.

## How it showed
Programs stored to a mapped file and trimmed it, while their node was paused, cut off or restarted. At a pause 16 of 18 calls gave `EINTR`, and 8 of those files had been cut all the same (N630).
A program that repeated the call lost its stores, with `EIO` for good (N632): its kernel had kept the old size, and handed over pages past the new one.

## Cause
Linux writes no page back until a truncation is answered, so a lapse could not drop the dirty ones. The keeper and the node therefore refused the truncation, whether or not it had been sent.

## Fix
1. **A truncation waits out a lapse, like any other call.** The keeper hides the dirty pages instead, with two drops each, as it does an anchor's (`keeper/sweep/truncations.rs`). It finds them by splitting each drop that sleeps into 16.
   Before Linux 6.16 it also has them copied for their write-backs, after which they can be dropped.
2. **Those pages then come after the truncation.** Their node had been away, so the manager took them for overtaken, and refused them since it had no record for that node. A truncation now begins that record (`expect_late_stores`).
3. **A stopping node carries out the truncations that hold stores back,** and does not leave them to its successor. Otherwise a clean stop would no longer have saved those stores.

| Other cure | Why not |
|---|---|
| Write the pages back before sending the truncation | They are held back before its request arrives. |
| Refuse only one that has not been sent | A frozen node's keeper cannot tell, and the call would still fail needlessly. |
| Have other writers wait, as for a slow sweep | That wait has an end and the absence has none. A dead machine would delay them too. |
| Answer with success, and hold the caller at an anchor | It waits for no page if the size is unchanged, or if all dirty pages lie past the cut. And a later refusal could not be reported. |
| Raise the node's basis at its own truncation | Another machine's save can come just before that, and old bytes would then pass for stores. |
| Find the pages by `cachestat` | The keeper would have to open the file, which takes a privilege and breaks a write lease. |

## Cost
Two sleeping threads in the keeper for each such page, and up to three more for a page that stands alone, until the node is back. The manager's record has one more entry for a listed writer that truncates. No format changes.

## What is left (N750)
The keeper has half a second. On four busy cores it hid 500 adjacent pages in 0.09 s, with 1,140 threads, and 2,000 in 0.40 s, with 4,540. 500 scattered ones took 0.38 s and 1,921 threads. A mount may have 59,000 dirty.
So it stops at 2,048 threads, or at 256 after 0.2 s. From Linux 6.16, a truncation beside hundreds of dirty pages can thus still be refused. It gives `EINTR` only if no node has taken it, and otherwise `EIO`, as in a crash.
To leave the pages in sight instead would give old bytes with no error.

A second look found no cure, and built none:

| Cure | Why not |
|---|---|
| Refuse each truncation beside dirty pages in a way that Linux repeats, so that they are written back first | It repeats only calls by path, after `ESTALE`, and not `ftruncate`. A FUSE answer cannot carry `ERESTARTSYS`. |
| Hide many pages with one drop | It unmaps them all, but locks only the first. The others can be mapped again. |
| Allow no more dirty pages than can be hidden | That is about 2 MiB, and scattered stores are 20 times slower under 4 MiB. |

## Wrong guesses
- That step 1 was all. With it alone every program lost its stores, which led to step 2.
- That a drop which has taken 1 ms is stuck. On a busy host some had only lost their core, each became 16 more, and the keeper ran out of threads over 16 dirty pages. A drop is now split only if `/proc` shows it asleep.

While the keeper still ran out of threads so, one job died without a message after a cut, probably of `SIGBUS`. That was not traced, and has not come again in over 60 cuts.

## Tests
`lab/kernel/tests/kernel/held_back.rs` has pauses, cuts and lost answers, with and without another machine's save. The keeper's part is in the scripts under N630 and N750 in `lab/bugs/cases`.

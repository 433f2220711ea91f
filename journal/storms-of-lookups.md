# A storm of lookups in one directory

## The problem
A render opens thousands of tiny layers in no order. Its third lookup lists the directory, with inodes and inline bytes, but that is one page of 256 KiB: about 120 layers of 2 kB.
With 3,000 in one directory, each reader asked 3,750 questions, and one manager answered 99% of them. The target is one question for 30 files.

## Options
| Option | Verdict |
|---|---|
| Fetch all pages at the third lookup | A render that wants three frames of 20,000 would take them all, with a token on each. Not built. |
| Larger pages | Answers share a connection with Raft. Not built. |
| **After 16 misses, each within 50 ms of the last, every miss also fetches the next page** | Chosen (`fs/metadata/predict.rs`). A page is fetched only for a miss, so it stops when the program does. It also stops when the table of tokens is three quarters full. |

The first version also did so where no file was ever found. `a_full_token_table_is_cut_down_in_steps` then failed, since it fills the table by such misses, and they were now answered from the listing.
That gain had not been measured, so the rule was narrowed and the test left alone. The times below are from before that, with a workload that finds every file.

## Figures
In `scenes.rs`, a reader of 3,000 layers makes 67 calls.

`scripts/bench-peers lab/rig/rig SYSTEM --nodes 12 --link 10gbit --storm`, in turn on one machine with 32 cores. In the starred runs its cores had to wait for their host.

| Seconds | Before | After | MooseFS |
|---|---|---|---|
| Nine readers at once, the slowest | 3.58, 3.50, 5.67* | 2.37, 3.52*, 2.57 | 5.74, 6.47*, 6.10 |
| One reader | 2.20, 2.03, 3.03* | 1.53, 1.95*, 1.38 | 3.99, 4.69*, 4.38 |
| One reader, again | 0.66, 0.69, 0.90* | 0.69, 0.84*, 0.73 | 2.84, 3.19*, 3.11 |

## Costs, and what is left
- After a storm, a reader holds tokens on files that it may never open, so a save to one of those recalls it. That was so for the first page already. It was not measured at the peak.
- A cold reader still takes twice as long as a warm one. Where that goes was not traced.
- One new name still recalls the whole listing, and no further one is fetched for ten seconds.
- A missing name, a texture's `open`, a cold tile and 96 readers were not measured.
- Since the rule was narrowed, only the client's tests near it have run. It can shift any simulated history with a directory of several pages, so all of `make test` must run before it is merged.

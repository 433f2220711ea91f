# The herd that follows a shard's move

## The problem
At its full size, with 600 nodes on 200 machines, the program that was about to be released had a worse save p99 than 0b44131a. Once or twice in a minute, 80 to 135 of the 150 artists stood still together in `create` or `rename`, for up to 15 s. So did nearly every file browser.
At half the size that had not happened, and nor does it on one host.

| How we knew | What it showed |
|---|---|
| The calls' records | The stalls began within two seconds of each other, and only one of them at the death. |
| The nodes' meters | One or two nodes had answered a sixth of all questions each. One such node had lost its lease. |
| The logs at level `debug` | Those nodes had just been elected for one shard, whose roll had all 600 leases. Their renewals then took over 2 s. That shard moved three or four times in a minute. |
| `perf` on every machine, kept for the busiest | Just after an election the node was reading rows, granting tokens, encoding attributes and touching fresh memory. |

That shard has the directory above everybody's work. It holds 150 artists' directories and 600 tiny files, by which the benchmark's parts say that they are ready.
A new manager takes back every token. Each artist's node then asks for three names there, and the third question becomes a [listing](storms-of-lookups.md). That listing brought every file's inode and bytes, because the node had *once* found a file in that directory.
So 150 nodes asked for 600 files each, of a node that gets a third of a core. It fell behind, gave the shard up for lagging, and the herd began again at the next.

0b44131a has the same rule, and its runs have such stalls of up to 8 s. We infer that this release made each listed file dearer, by a token for its name and by notes of its use. That was not measured apart.

## The options
| Option | Verdict |
|---|---|
| Move the benchmark's tiny files elsewhere | Not done. It would mend the figure and not the product, and a show's top directory has files too. |
| Forget after 10 s that a file was found | Not built. It leaves the herd in the first seconds of a job, which two runs had. |
| Keep a busy shard where it is | Not built. A death moves it anyway. |
| **Bring files only if one of the last two things found there was a file** | Chosen. A scene that is being loaded keeps finding files, and a path that leads through finds only directories. |

## The gain
It is this change alone, `5ae38a21`. All runs were on the same machines, each with a loss of power.

| | Before | After | 0b44131a |
|---|---|---|---|
| Save p99, s | 15.5, 8.6, 7.2 | **3.8, 3.7, 3.8** | 5.0, 6.2, 4.3 |
| `rename` in the slowest 1% of saves, s | 13.0, 7.2, 5.1 | **0.12, 0.05, 0.08** | 0.59, 4.1, 0.56 |
| Showing a directory, p99, s | 15.6, 11.4, 9.7 | **1.8, 1.4, 1.4** | 2.0, 3.9, 2.5 |
| Read and saved, GB/s | 9.6, 8.4, 9.9 | **10.5, 11.0, 10.3** | 8.3, 8.3, 8.8 |

The third run before and the first after logged at level `debug`. The runs after came later than those before, and only 0b44131a's took turns with both.
The counts of questions for opening scenes, which `scenes.rs` holds, did not rise past their limits. Their times were not measured again.

## Wrong guesses
We first suspected the minute's snapshot, and then the quicker elections of this release. Earlier we had put such stalls down to a starved browser that was slow to give its tokens back.
We also took a run at half the size, which had no stall, for a sign that they had gone.

## What is left
A move still takes back every token of the shard, and a herd that really wants the files would still swamp a weak manager. Nothing bounds the work that a new manager accepts at once.

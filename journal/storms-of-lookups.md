# Opening a scene

## The problem
A render opens thousands of tiny layers in no order. Almost no time goes to their bytes, which come with their inodes. There were three faults:

- **One large directory.** Its third lookup lists it, but that is one page of 256 KiB: about 120 layers of 2 kB. With 3,000 layers each reader asked 2,600 to 3,750 questions, and one manager answered 99% of them.
- **Many small ones.** Each cost its inode, two lookups and a listing. A *rush* lists at the first lookup, but a scene in no order returned to each directory too late to keep one going ([metadata.md](metadata.md)).
- **One new frame** made `ls -l` of 20,000 take 8 s where it had taken 2.

The target is one question for 30 files. And whatever is fetched in bulk comes with tokens, which a later save must recall, and for which it waits if their holder has died.

## One large directory
| Option | Verdict |
|---|---|
| Fetch all pages at the third lookup | A render that wants three frames of 20,000 would take them all, with a token on each. Not built. |
| Larger pages | Answers share a connection with Raft. Not built. |
| **After 16 misses, each within 50 ms of the last, every miss also fetches the next page** | Chosen (`fs/metadata/predict.rs`). It stops when the program does, when the table of tokens is three quarters full, or when somebody changes the directory. |

The first version also did so where no file was ever found. `a_full_token_table_is_cut_down_in_steps` then failed, since it fills the table by such misses. That gain had not been measured, so the rule was narrowed and the test left alone.
By itself, that version took the slowest of nine readers of `bench tree` from 3.58, 3.50 and 5.67 s to 2.37, 3.52 and 2.57. MooseFS took 5.7 to 6.5.

## Many small ones
| Option | Verdict |
|---|---|
| List subdirectories ahead, as a walk does | It would hide the round trips. But each is in a shard of its own, whose roll the reader must join by a commit, and an artist's directory may lie beside the assets. Not built. |
| A rush that starts with more credit | A scene of 250 directories needs about 150. Random lookups among ten million files would waste as many full pages. Not built. |
| **A listing of up to 64 names earns its credit back with its first lookup** | Chosen. A rush also begins once files have been found in six new directories in quick succession, and it asks for a new directory's listing in place of its inode. |

So a directory is listed only when a program has named it, and one that walks through it holds the token on its times in any case.

## Giving back wrong guesses
Both changes hand out tokens on files that nobody opens. A client now notes which of those are never used, and gives them back once a second has passed in which none was used for the first time (`fs/metadata/guesses.rs`).
Without that, a save in place waits for the lease of a dead render that has opened only a neighbour, for five minutes after the scene was loaded. With it, that is so for one or two seconds.

Giving back *every* unused token would be simpler. But a render opens its textures over minutes, and each would then cost a question that it does not cost today. So a first page that three lookups have called for is kept, as before.
A directory whose inodes have been given back is listed again once three more are wanted.

## One new frame
**The wrong guess was the questions:** the listing after a new frame takes only 24. The time goes to the kernel. A recalled listing ended the loan of every name in it, and each was then looked up and lent again.

| Option | Verdict |
|---|---|
| A recall that names the changed entry, and leaves the rest | The reader would keep the token, so every frame would recall every reader. Not built. |
| Keep the loans behind a shut gate, and check them against a new listing at the next walk | One `stat` would fetch 20 pages, and take the token again after each frame. Not built. |
| **In a large directory, each name of a page gets its own token** | Chosen (`manager/ask.rs`). A loan outlasts the listing if its name has one. No format changes. |

A name gets that token only together with its inode's, which any change of the name recalls anyway. So no save has a further holder to wait for.
It also mends a cost of [withholding listings from onlookers](onlookers.md): `ls -l` of a watched directory would otherwise ask about every name.

## Figures
`scripts/bench-peers lab/rig/rig SYSTEM --nodes 12 --link 10gbit --scene`, three runs each in turn on a quiet machine with 32 cores. Eleven renders open each scene at once. "Before" is `f87ba01c`.
Each of the first three rows is changed by one of the three cures, in the order above.

| | Before | After | MooseFS |
|---|---|---|---|
| 3,000 layers in one directory, the slowest, s | 4.17, 4.16, 4.17 | 2.75, 2.80, 2.70 | 6.44, 6.35, 6.40 |
| 1,000 layers in 50 directories, p99, s | 1.11, 1.12, 1.33 | 1.01, 0.99, 1.00 | 2.11, 2.15, 2.05 |
| Listing 5,000 frames after a new one, s | 0.37, 0.43, 0.38 | 0.09, 0.07, 0.08 | 0.21, 0.20, 0.19 |
| The same, cold | 0.42, 0.44, 0.49 | 0.42, 0.50, 0.36 | 0.27, 0.21, 0.24 |
| A name that is not there, p99, ms | 0.48, 0.53, 0.87 | 0.42, 0.44, 0.42 | 0.72, 0.72, 0.68 |
| A texture's `open`, median, ms | 0.41, 0.47, 0.48 | 0.41, 0.40, 0.41 | 0.51, 0.50, 0.48 |
| Its p99 (but see below) | 2.4, 21, 34 | 33, 19, 4.7 | 1.4, 1.1, 1.6 |
| A cold tile, p99, ms | 5.9, 6.4, 5.4 | 5.3, 6.4, 6.1 | 1.1, 1.1, 1.1 |

On a shape that had not been tried before, with the benchmark mended (`--layers 1500 --layers-per-dir 8 --scenes 2`). Here "before" has the further pages already:

| p99 | Before | After | MooseFS | After, over MooseFS | Target |
|---|---|---|---|---|---|
| The layers, s | 1.74, 1.80, 1.80 | 1.54, 1.52, 1.54 | 3.22, 3.12, 3.30 | 0.48 | 0.5 |
| A name that is not there, ms | 0.44, 0.47, 0.47 | 0.41, 0.41, 0.39 | 0.71, 0.67, 0.73 | **0.58** | 0.5 |
| A texture's `open`, ms | 2.2, 2.0, 2.3 | 1.5, 1.7, 1.6 | 0.93, 0.85, 0.89 | **1.8** | 0.5 |
| A cold tile, ms | 5.3, 5.9, 5.5 | 5.8, 5.0, 5.7 | 1.05, 1.06, 1.09 | **5.4** | 1 |

Questions of one reader, with four nodes. Each scene also has 32 textures.

| | 0b44131a | Before | After |
|---|---|---|---|
| 3,000 layers in one directory | 2,654 | 2,641 | 81 |
| 1,000 in 50, for three scenes | 209, 207, 173 | 259, 227, 167 | 125, 101, 81 |

With 20,000 frames, on three cores of a very busy host and in one run each, a listing with `stat` took 1.7 s cold and 0.08 warm, both before and after. After one new frame it took 1.7 s before, and 0.9 after.

**A texture's `open` seemed to take 20 to 30 ms at the p99.** That was the benchmark. Its renders are threads of one process, and Linux takes that long to enlarge their table of descriptors, even for `/dev/null`. It is now enlarged beforehand.

### What a read-only `open` asks
Since N211 it gets the right to the file's pages. That costs no further question, because the inode's token includes that right. These are questions for each file, on real nodes:

| | 0b44131a | Now |
|---|---|---|
| Cold, in a directory of 60 | 0.12 | 0.12 |
| Again | 0 | 0 |
| After another machine's save | 1 | 1 |
| Beside another machine's writer; with a `read` | 3; 4 | 3; 3 |

## What is left
- **The kernel's requests.** A cold layer behind two misses takes eight: three `LOOKUP`, `GETATTR`, `OPEN`, `READ`, `FLUSH` and `RELEASE`. An errand then lends its name. That is now nearly all of a scene's time. No answer to a program may have a timeout (`vfs/loans.rs`), so a missing name costs one request each time.
- **A directory costs at least one question,** so a scene with 20 layers in each cannot reach one for 30. The first in each shard also waits for a commit.
- **A cold tile** was not changed, and its tail was not traced. It is 2 ms in `bench tiles`, and over 5 here, where eleven readers begin on the same 32 MB at once.
- A listing after a new frame still fetches every inode again. The client cannot tell beforehand how many names of a page are new.
- A directory that is changed during a storm gets no further page for ten seconds. One with over 32,768 names gets no tokens for them.
- A name's token takes 256 bytes, so a client's table holds about a quarter fewer files of large directories (reasoned).
- 96 readers were not measured, and nor were saves at the peak beside a storm.

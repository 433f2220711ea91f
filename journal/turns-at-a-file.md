# Turns at a file

**The problem.** A writer gave its token to any reader after 5 ms, so a save in place cost a commit and two rounds of recalls for each 5 ms that it spent writing ([N693](bugs/N693-N695-N452-a-save-in-place-is-sliced.md)).

**The limit.** A save in place must take the pages from every reader once, and commit once. So it costs what a save by `rename` does, and the slowest of one round of recalls. An emptying costs a further commit and a round of notices.

**The choice.** A writer that is at work puts off a reader's recall (`fs/files/turns.rs`). No message or record changes, and every answer is one that a slow machine could have given before.

| Part | Rule | Why |
|---|---|---|
| The turn | It ends when the program saves, unlocks or closes, rests, or has kept readers for 1 s. | An endless writer must not shut readers out. |
| A long turn | 2.25 s, in the first 10 s of a save that has written less than twice what it replaces. | Such a save will end, and half of it is of no use to a render. With a dead writer's lease that is still under the 5 s of P17. |
| Rest | Each write earns 1 ms for a KB, or 8 ms in such a save, up to 0.5 s ahead. So do the bytes that it replaces, and twice the wait for its token. | A starved thread rests too, and it may do so before its first write. A cut after a longer rest costs less than the rest did. |
| No credit | Appends, synchronous writes, and writes of under 512 bytes at the end of a file, except in such a save. | Logs and databases are whole at each call. |
| Rivals | A writer has no turn for 2 s after another writer has recalled it. | That one may read before each write, and would make one change for each turn. |
| The share | Readers then keep the file for a quarter of their wait, up to 250 ms, while they keep filling pages. | Otherwise each would get one fill for a turn. |
| Together | The reader that has recalled the writer lets all waiting readers pass (`manager/handover.rs`). | With writers between them in line, each sat out a turn of its own. |
| Progress | Readers pass a waiting writer after 400 ms without any answer, and no longer 400 ms after its recalls began. | A crowd is slow without being stuck. |
| An emptying | It keeps readers out for up to 1 s while openers learn the size, instead of 30 ms. | They found the file empty, and were recalled again. |

## Figures
**The model of Linux,** with 100 readers and a round trip of 2 to 4 ms. A scene of 1 MiB is saved in 64 calls, by a thread that twice lacks a core for 300 ms. Each figure is the mean of three saves, from `saves_of_several_lengths_beside_a_farm`.
The model charges no processor time, so its slices cost far less than real ones.

| By `rename`, s | In place | Before: s; tokens; recalls for each reader | With turns | Readers' longest wait, s | Half-written reads, before and now |
|---|---|---|---|---|---|
| 0.64 | Over old bytes | 0.66; 3; 1.1 | 0.64; 1; 0.4 | 0.67 | 1,043; 0 |
| 1.91 | Over old bytes | 3.56; 64; 28 | 1.91; 1; 0.4 | 1.95 | 5,366; 0 |
| 1.91 | `O_TRUNC` | 3.97; 65; 104 | 1.99; 1; 2.9 | 2.09 | 2,011; 0 |
| 1.91 | Beside mappers | 2.84; 64; 48 | 1.92; 1; 1.4 | 1.91 | |
| 4.03 | Over old bytes | 4.92; 64; 16 | 4.03; 2; 0.4 | 2.31 | 8,008; 257 |
| 4.03 | `O_TRUNC` | 5.04; 65; 16 | 4.07; 2; 4.5 | 2.36 | 8,080; 195 |

**18 real nodes on four busy cores,** of which 16 read. The calls have 4 KiB, and every byte was checked. The programs took turns, and each figure is the median of three or four saves in one run, in seconds.

| | 5d8b73bc | With turns | Reading beside |
|---|---|---|---|
| 20 MB by `rename` | 0.15, 0.14, 0.11 | 0.17, 0.18, 0.14 | 0.23, 0.14, 0.16 |
| Over old bytes | 1.02, 0.59, 0.78 | 0.18, 0.15, 0.13 | 0.24, 0.17, 0.18 |
| `O_RDWR` and `O_TRUNC` | 0.85, 0.72, 0.88 | 0.20, 0.18, 0.14 | 0.17, 0.18, 0.19 |
| Their tokens; the slowest read | 18 to 28; 1.65 | 1; 0.37 | 1; 0.37 |
| 4 MB beside mappers | 0.24, 0.23, 0.23 | 0.07, 0.06, 0.05 | 0.06, 0.06, 0.11 |
| Their slowest load | 0.12, 0.13, 0.13 | 0.19, 0.21, 0.15 | 0.08, 0.09, 0.22 |

Beside 12 readers, `cp`, a header that is patched last, and stores with `msync` each took one token too. Beside nodes of 40c8c4e3, a new writer has its turn and an old one is sliced as before.

**Each part by itself.** Each was switched off alone, in the model.

| Without | What happens |
|---|---|
| The turn | The "before" column, which has no other part either. Three tests of `saves_in_place` fail. |
| The share | Reading 4 MiB beside an endless writer takes more than one turn. |
| Serving together | A reader beside five writers waited for over 2 s. That was before the rule for rivals, which covers much the same. |
| Counting progress | A reader passes a writer whose seven holders answer 80 ms apart. |
| The emptying's patience | A reader finds the file empty if an opener is 84 ms away. |

None but the first changes the figures of the first table, where all machines are quick.

## What it costs
- A reader waits for the save, where it used to get a part of it at once. Beside a program that never stops writing, it waits 1 s and then reads for 250 ms.
- A program that has written a megabyte and rests without saving keeps a reader elsewhere for up to 0.5 s.
- A second writer that is in line behind such a reader waits with it.
- A lone writer pays a few additions for each call.

## Reading beside the writer
In this design a node that cannot store to the file gets the pages of the last save, and each commit recalls them. After an emptying, readers wait for a turn as above. It is in the commit "Try serving readers beside a writer, with a switch for each part of a turn", and was rejected.

- **It gains a save nothing.** The readers must be recalled once either way. It only moves that round to the commit, and repeats it for each commit of a long save: 6 recalls for each mapper in 4 s, against 2.4.
- **It gives renders half-written scenes.** A save commits by itself after a second. In the save of 1.91 s, 1,510 reads were half old and half new, where a turn gives none.
- **Mappers do gain:** their longest load falls from the length of the save to 33 ms.
- **It breaks rules that programs rely on.** Five tests of the model fail. They were read, and not traced further:

| Test | What it shows |
|---|---|
| `a_reader_gets_the_same_attributes_before_and_after_it_reads_an_earlier_write` | An `open` no longer saves the file, so it changes under `tar` (N211). That is the design itself, and [semantics.md](../docs/semantics.md#writing) rules it out. |
| `an_append_that_waits_for_a_locked_file_overwrites_no_save` | Likewise, a reader lacks a write that has returned. |
| `so_it_is_at_whichever_step_its_call_stands_still` | A read lacks a write that an earlier read has shown, against P5. |
| `a_write_that_begins_after_another_machines_truncation_is_not_refused` | Writes are dropped with `EIO`, with no fault. |
| `a_turn_costs_no_more_in_a_crowd_ten_times_as_large` | A lock's turn costs more in a crowd. |

Keeping the rule for `open`, and passing only the loads of mappings that exist, would need a new kind of request. It would still have the last three to mend, and it would speed up no save.

## Wrong guesses
- I took the limit of a turn to bound a reader's wait. But a new manager's recall began a second turn, so a reader waited for over 5 s through a failover. A writer now has no turn under a new manager until 6 s after its last one began.
- I let a lengthening amid a save stay out of line, taking it to be as safe as a `fallocate`. It is not ([N961, N962](bugs/N950-N953-N954-N961-N962-what-turns-broke.md)).
- A recall went round a reader's first fill after 5 ms, since among 400 readers one fill is always slow. Beside one reader with a slow link, that took a save from 263 ms to 37. But reads that would have got the whole old scene got the new one, cut short (N953), so it has gone. The figures of real nodes above were taken with it, and the model's first table is the same without.
- I took 1 MB a second for the slowest save. A test's save of 1 MiB in 4 s was cut 47 times, so a save that will end may now be eight times slower.
- At first every call earned credit, and an unbuffered log kept its follower waiting for a second. An existing test found that.

## What is left
- A save that outlasts 2.25 s is cut once for each turn, and its readers then get half of it. A longer turn would break P17 if its writer died.
- A reader that is halfway through the file when a save begins gets parts of both versions, as on a local disk.
- A shell's `>` closes a descriptor after the emptying, which saves. Readers can then find the file empty, and the save takes two tokens. So it is for one that sets the file's size, or whose machine gives up a lock or moves a directory meanwhile.
- A writer elsewhere that is in line behind readers has its inode's lock meanwhile, so its kernel cannot take the size of a commit. A turn is shorter than the 3 s after which a notice is given up (K52), but a turn and a failover together are not. That is reasoned, and has not been seen.
- A save's first recall waits up to 250 ms for a reader's fill.
- Two machines that write at once still take turns of 5 ms.

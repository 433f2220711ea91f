# Hundreds of machines on one log

## The problem
An independent run had 400 machines append a line to one log every 5 s, and the log stood still ([N690](bugs/N690-N691-a-long-queue-was-never-answered.md)).
Once that was cured, each append still cost a notice and a question for every machine that had the log open. Whoever waits has it open, so waiting made each call dearer.

**The limit.** An append between `open` and `close` needs the open, a mark, its bytes stored, a commit, and the other kernels' answers. With a round trip of 2 ms and disks of 1 ms that is about 20 ms.
None of those steps need exclude another appender's, so N machines that never rest could make 50 N appends a second, until the manager's processor is full. The aim was 500 a second among 400.

## What each change gains
The figures are from `lab/kernel/tests/kernel/crowded_logs.rs`: the simulator with the model of Linux, and those times. Messages take no processor time there, so trust the counts before the rates.
Each of 100 machines opens the log, appends a line and closes it, five times.

| | Requests for an append | Notices | KB sent | Appends a second | With `O_SYNC` | Among 10 machines |
|---|---|---|---|---|---|---|
| Before | 97 | 89 | 396 | 252 | 73 | 210 |
| A busy file's attributes come with one extent, not 256 | 97 | 90 | 40 | 308 | Not run | 210 |
| And notices go in rounds | 40 | 30 | 25 | 308 | 810 | 188 |
| And appenders share a turn | 8.2 | 3.0 | 7.9 | 2,758 | 1,593 | 324 |

### No extents (`manager/facts.rs`)
Without a token the asker throws them away. Questions that are asked in order to read, or that bring the Map token, still get them.
The prototype sent none at all. But a reader that cannot find a segment asks with a plain look whether the file still points to it, and would then never have reported lost data in a busy file. So one extent stays.

### Rounds of notices (`manager/notices.rs`)
A save joins the file's next round. A node has one notice under way, which stands for the version that was applied when it left. A save waits for all nodes of its round but its own.
- **A round that overlaps the last is [paced](#the-pace-of-rounds).** A lone writer never overlaps, so it never waits for that.
- **A node that has the size gets no notice.** The prototype compared sizes, and so could miss a cut and a regrowth. Now each change says in its effects whether it resizes a file, and the manager notes that version as the change is proposed.
  A node counts as told only by a notice that it has answered with the file still open. Its own commit does not count, since its kernel takes a size only as the call ends.
- **A read without a token earns the next notice,** since those bytes may have been [lent](inode-lock.md) to the kernel.
- **A truncation joins no round.** It may keep its token through its notices, and an earlier notice may be waiting for that token.

The prototype numbered the saves, and went through all openers for each. Versions need no second count, and only a round goes through the openers.

**Cost.** A notice that comes while another is under way now waits for it, which took a tenth off ten machines' rate until they shared their turns. A round that is paced can add up to 1 ms to a save for each opener.

### A shared turn (`manager/appenders.rs`)
An appender that has recalled its rivals passes the turn on, and stays counted until it is answered. Readers, truncations and other writers wait at the head of the line until all such are answered.
Where an append lands is still decided by its commit, under its token, so nothing about its place has changed. The prototype found this harmful without the rounds, since the queue was what throttled the notices.

## On real nodes, messages are what counts
With those three, 400 nodes on 100 machines made 168 appends a second, with a median of 1.6 s and a p99 of 6.9 s. The manager's machine was full, and mostly with packets.
On one host, a profile of the manager among 100 nodes agreed: it answered 14 questions and sent 7 notices for each append, and its own records took under a tenth of its time.

The figures below are of 64 real nodes on four cores of a busy host, with disks in memory. Each cell has two or four runs of 6 s, alternated with its neighbour's. Every line was checked.

| | Open, append, close: questions | Notices | Appends a second | Append and `fsync`: questions | Notices | Appends a second |
|---|---|---|---|---|---|---|
| The three above | 13.1-14.1 | 6.1-6.4 | 208-244 | 8.4-8.6 | 4.8-4.9 | 344-434 |
| And attributes in the notice | 8.2 | 8.8-10.8 | 179-374 | 4.7-5.1 | 7.3-9.0 | 254-473 |
| And a pace that goes by the last round | 5.4-5.9 | 3.1-3.9 | 326-398 | 0.4 | 1.9 | 583-599 |
| And one look for an append that was overtaken | 4.8 | 2.8 | 413-442 | Not run | | |

In the last row's alternation the row above it made 339 and 515 appends a second, with 5.4 to 5.6 questions, so only its count shows a gain. The code from before all of this made 67 a second there, with 60 questions and 53 notices.
An append that lands behind others' had asked for the size until it had not changed, and then once more. If a direct append's first look gives its kernel the size, later saves bring their own notices.

### Attributes in the notice (`fs/session/size_notices.rs`)
From level 9 a notice brings the file's attributes, and says which of that node's own commits they include. Behind others' appends a size cannot tell that.
The node takes them in place of an answer only if they could have been one: it holds the Size token, no other notice is in hand, and it has seen nothing later from that manager. They never lower a size. Otherwise it asks, as before.

**By itself it gained nothing that the runs can show.** Notices became quicker, so more of them were sent.

### The pace of rounds
The first pace was the prototype's 100 µs for each notice. A notice takes far longer on a busy machine, so rounds followed each other without a break, and took the time from the appends.
Now a round waits four times as long as half of the last one's notices took. Half, so that a slow or dead node does not set the pace; and at most 1 ms for each notice, since half of two can be waiting for this very save.
In the simulator, where messages are free, it costs up to a fifteenth among 100 machines (2,553 to 2,387 a second), so no test there shows its gain.

## Readers
A reader needs the Map token, and so has all appenders save. With appenders in line between them, each reader did that by itself. Now all that wait go with the first, as they do behind a writer.

| Appends a second among 40 machines, in the simulator | Before | After |
|---|---|---|
| With no reader | About 1,100 | The same |
| One other machine follows the log, ten times a second | 1,063 | 1,063 |
| Eight do | 623 | 863 |
| Four read all of it, again and again | 255 | 377 |
| Four of the appenders' own machines follow it | 181 | 181 |

No append took over 0.6 s, and no read of the whole log, with 2,300 lines or more, over 0.3 s. The last row is N182: those machines need the Write token for an append, and must wait for whoever has their last page.

**Not built: reading without stopping the appenders.**

| Option | Why not |
|---|---|
| A token for the pages below the end, which appends do not recall | A follower wants the last page, which it would not cover. And the mount takes Map to mean that the size is exact, in fills, sweeps and recovery. |
| Lending the pages without a token | Each save would wait 20 ms for them to go. |
| Direct I/O for a reader that opens a busy log | It lasts for the handle's life, older kernels cannot map such a handle, and a follower mostly opens first. |

## A notice's time limit (K52)
The independent run logged "a file has grown elsewhere, and the kernel could not be told in time" a thousand times. A notice gave up after 3 s in which a call on its machine had waited for the token, and the save then returned.
That limit is for a circle of waits. But a long line looks the same, and so did a question that the manager was slow to answer. Twelve cached appenders with slow disks show it six times in the model.

Now the time counts only once the question has been answered, and begins again whenever the file's size has changed. In a circle the token stays where it is, so the size soon stops changing.

**Wrong guess.** That only a truncation keeps its token through its notices, so that no other notice needs a limit. That was built, as "Let no save stop waiting for a kernel that lacks its size", and passed 60 seeds of `turns.rs`.
But a synchronous append whose length cannot be seen keeps the token for its next piece, and two of those hung (N314's test).

## What is left
- **Appends that need the Write token go one machine at a time (N910):** those with `RWF_APPEND`, and those through the page cache. They make 50 to 65 a second in the simulator, and each costs a notice for every opener.
  Not tried: looking at the call before asking for the token, when the file is busy, so that `RWF_APPEND` could do with the Append token.
- **A mark rewrites the file's list of marks.** Among 400 machines an append sends 33 KB in the simulator, against 4 among 20. Reading that list was about a twentieth of the manager's time among 100, so one row for each mark was not built.
- **A lone appender beside 400 idle openers** still sends 400 notices for each save. Their kernels need the size, for their next append's position.
- **A line of writers that leave the size as it is** can still make a notice run out of time.

## Tests
`crowded_logs.rs` fails if an append costs twice as much among 200 machines as among 20. It also kills an appender or the manager, cuts an appender off, and empties the log, amid calls of five kinds, and checks every line.
It has the followers and the time limit too. `fs/tests/fs/notices.rs` has the rule for reads, and a notice that comes late, and `openers_hear_of_every_append.py` counts one machine's notices on real nodes: 8 before, and 1 now.

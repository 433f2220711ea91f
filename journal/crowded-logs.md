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
- **A round that overlaps the last is paced,** at 100 µs for each node that the last had to tell. A lone writer never overlaps, so it never waits for that.
- **A node that has the size gets no notice.** The prototype compared sizes, and so could miss a cut and a regrowth. Now each change says in its effects whether it resizes a file, and the manager notes that version as the change is proposed.
  A node counts as told only by a notice that it has answered with the file still open. Its own commit does not count, since its kernel takes a size only as the call ends.
- **A read without a token earns the next notice,** since those bytes may have been [lent](inode-lock.md) to the kernel.
- **A truncation joins no round.** It may keep its token through its notices, and an earlier notice may be waiting for that token.

The prototype numbered the saves, and went through all openers for each. Versions need no second count, and only a round goes through the openers.

**Cost.** A notice that comes while another is under way now waits for it, which took a tenth off ten machines' rate until they shared their turns. A round that is paced can add 40 ms to a save among 400 openers.

### A shared turn (`manager/appenders.rs`)
An appender that has recalled its rivals passes the turn on, and stays counted until it is answered. Readers, truncations and other writers wait at the head of the line until all such are answered.
Where an append lands is still decided by its commit, under its token, so nothing about its place has changed. The prototype found this harmful without the rounds, since the queue was what throttled the notices.

## Tests
`crowded_logs.rs` fails if an append costs twice as much among 200 machines as among 20. It also kills an appender or the manager, cuts an appender off, and empties the log, amid calls of five kinds, and checks every line.
`fs/tests/fs/notices.rs` has the rule for reads, and `openers_hear_of_every_append.py` counts one machine's notices on real nodes: 8 before, and 1 now.

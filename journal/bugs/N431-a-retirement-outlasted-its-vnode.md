# N431: after a crash, stores were dropped and `msync` succeeded

**How it showed.** In the search for [N430](N430-a-store-was-not-saved.md). That scenario's four programs and its witness were run in `lab/kernel`, with preempted threads and eight pauses, cuts or kills to a seed.
Two seeds of about 400 lost a confirmed store for good. Release 0b44131a has the same code.

**Cause.** It takes four steps on one machine.
1. A mapped file's writes are dropped, and its programs are told. Its vnode is retired, and a note says so for the node's next process.
2. The programs close the file. The kernel forgets the vnode, since an absence has taken its name, and the next `open` gets the same number.
3. The note went only with the last reference to the vnode's `FilePages`. The witnesses of a sweep keep one for 5 s. If the file is closed during a sweep, the next `open` takes it over, and the note then stays for as long as that is open.
4. The node restarts, and retires the new vnode. A retired vnode's write-backs are dropped in silence, since its handles are taken to have failed. These had not, so `msync` found nothing to save, and nothing was logged.

**Why earlier searches missed it.** They killed nodes and made short pauses. Step 1 needs a loss, and step 4 must follow it closely.

**Fix.** The note goes with the last handle. And a write-back is now dropped in silence only if every mapper of its vnode has failed. Otherwise the file is fenced.
That also covers a note that an older program has left, and a handle that a fence has spared on a vnode that it has retired. An `open` that is under way does not count, since it is going to be refused.

| | `retirements.rs` | 20 files, on five real nodes |
|---|---|---|
| Before | A confirmed store is lost. | 9, 8 and 10 confirmed stores were lost. |
| The fence alone | `fsync` fails, with no need. | Not run. |
| Both | The store is saved. | None was lost or refused, in three runs. |

The scenario's own programs showed it on real nodes too: 2 of 20 files lost a store at a kill, 4 s after a pause that had cost a lock.

| Option | Why not |
|---|---|
| Retire at a restart only if the vnode's handles have failed. | It would guess at what the note should say. A lost lock's failure can be cleared while the vnode stays retired. |
| Never give a vnode's number out again. | An inode has few aliases, and the table does not outlast the process. |

**Cost.** None, unless a write-back is dropped.

**Tests.** `lab/kernel/tests/kernel/retirements.rs`, and the planted bug `retirements-outlast-their-vnodes`. Only that plant reaches the new fence.

**Not examined.** `FilePages` has other notes that outlast its last handle in the same way: `WillAsk`, `Written` and `Readers`. None of them makes a node drop anything.

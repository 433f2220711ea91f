# N854, N855, N796, N797, N880: whom a halt reaches

All come from [the fix for N720](N720-N722-N724-N725-what-follows-dropped-writes.md). An independent test of that fix found N854 and N855, and N796 and N797 were known from reading it. **N880 is open.**

## How they showed
| Id | What happened | Cause |
|---|---|---|
| N854 | A crash dropped a launcher's heartbeat in its locked pid file. A job that it started afterwards got `EIO` for every change. | The halt barred all changes, so that no journal could be ended. |
| N855 | A node crashed amid one job's write-backs. Another job of that user could not write its own locked file, in 8 rounds of 12. | A restarted node did not know who had opened its handles, so the lost stores counted for all that user's locks. |
| N796 | A child's thread opened and wrote a journal, and ended. A crash dropped that, and the parent went on to save its locked file. | An author that could not be seen counted only for a lock whose taker had the lost file open. |
| N797 | A region of Berkeley DB was not refused, if its program was ending as its writes were dropped. | The same. A program that is ending has no descriptors left. |

N796 was shown on real nodes. Its first script had the child simply exit, or be killed, and showed nothing: the child's last `close` waits for the node, so the look nearly always finds it. N797 was shown only with the client's model of the kernel.

## Fix
We looked for one rule, and found two. The questions are different: who depends on the lost writes, and what they must not do.

**Who.** The node keeps the evidence, and guesses only where none is left.
- Each handle that can write has a note of the thread that opened it, so a restart forgets nobody (N855).
- A `close` of a file that has lost writes waits until their authors have been looked at. An exit closes, so no process can end unseen while its node is there.
- For an author that has ended all the same, the file's opener stands in. If that has ended too, all the user's locks are halted, as the manual has always said (N796, N797).

**What.** A journal of the lost writes must have existed when they were lost. So the holders may make and change newer files, and append to older ones, which was never ordered after the locked file (N854).
A shard's inode numbers only rise, so the node keeps one number for each shard: the first that it has made since the loss. A second restart forgets those, and all files count as older again.

## What was rejected
- To spare a program that began after the loss. A script that holds a lock ends its journal with `rm`, which is just such a program.
- To end the halt once the locked file's descriptor has given `EIO`. Another of the lock's programs may not have heard, and a script may ignore it.
- To bar only files that the holders have written. A journal that is being replayed is only read, and then removed.
- To save each write to a small locked file before it returns. That would end N880 for pid files, but adds a replicated write to each turn at a contested counter. It has not been built or timed.
- To look at each writer's ancestors while its user holds a lock, so that they are known before it ends. Beside one launcher's pid file, every job would pay for that.

## Cost
- One more note for each handle that can write.
- After a loss beside any lock of that user, a `close` of the lost file waits for one look.
- If both the author and the opener have ended, the user's other jobs on that machine must lock their files anew. They had been spared. It takes a thread that ends and leaves its file open with unsaved writes, or an outage of over a minute.
- While a lock is halted, each `unlink` and `rename` on that machine looks its names up first.

## What is left
**N880.** The launcher's jobs still cannot overwrite, remove or rename a file from before the crash. Nothing tells that from the end of a journal.

**N815** now has a test. A look that fails says nothing, so its program is either refused or let through, and the second loses data. To wait instead would hang for as long as an `execve` that waits for the node.

## Tests
`lab/bugs/run N854 N855 N796 N880`, and `dependents.rs` among the client's tests.

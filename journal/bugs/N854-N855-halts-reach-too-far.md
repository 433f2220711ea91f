# N854 and N855: a halt reaches jobs that have lost nothing

Both are **open**. They are needless errors, and costs of [the fix for N720](N720-N722-N724-N725-what-follows-dropped-writes.md) (`dbb99cf7`). An independent test of that fix found them.
No cure has been built. Each narrows a rule that keeps confirmed commits, and there was no time left to attack the result.

## N854: a lost heartbeat fails a launcher's later jobs
**How it shows.** A launcher keeps its pid file locked, and writes a heartbeat there. Its node crashes. A job that it starts afterwards gets `EIO` for every change, in 3 runs of 3.

**Cause.** A locked file that loses writes raises `Halt::AllChanges`, so that its journal is not ended. That holds for all who act for the lock, and so for all the taker's descendants.

**Cures that were weighed.** To spare a program that began after the loss is unsafe: a script that holds a lock ends its journal with `rm`, which is just such a program.
To bar only unlinks, renames, truncations and overwrites of files that existed at the loss looks sound. It needs each file's age, also across a second restart.

## N855: a crash amid one job's write-backs halts its user's other jobs
**How it shows.** A node crashes while Linux writes back a job's mapping. Another job of that user, which has saved everything, cannot write its own locked file. That was so in 8 rounds of 12, and in none after `msync`.

**Cause,** from reading. The lost stores' authors are the file's mappers. A restarted node does not know the threads of the handles that it has inherited, so `may_follow` counts them for every lock of their user.

**The cure to try.** Note the opener's thread with each handle that can be mapped for writing, as `Note::Joiner` does for regions. To spare unseen mappers without that could bring back N724, since a mapping needs no descriptor.

## Tests
`lab/bugs/run N854 N855`, both marked `open`.

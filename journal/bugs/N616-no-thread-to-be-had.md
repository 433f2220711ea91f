# N616: A quiet node panicked if it could start no thread

Found by an independent test of the core, at `40c8c4e3`.

## How it showed
After some seconds with no disk work, a save ended the node while `clone` gave `EAGAIN`, as when a job has used up the machine's process ids.

## Cause
Every thread of a pool for disk work ended when it was idle, and the next job asserted that a new one could be started.

## Fix
Each of the three pools starts one thread with the node, which stays. If no further one can be had, the jobs wait for it.
The node's other threads were looked through: none that it starts after its own start panics if that fails.

## Cost
Up to three more threads in an idle node, each of which wakes every five seconds. While no thread can be had, a stuck job holds up its whole pool.

## Test
`operations/no_thread_to_be_had.py` fails without the fix.

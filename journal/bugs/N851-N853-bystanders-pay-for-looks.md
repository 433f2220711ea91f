# N851 and N853: bystanders paid for looks

**Found by** an independent test of the fixes for N720 (`dbb99cf7`) and N625 (`74b574aa`), which had caused them. Neither was released.

## N851: a halted lock slowed every program
**How it showed.** A crash dropped a line of a daemon's log, which halted the lock on its pid file. The daemon never wrote that file again, so it never unlocked.
From then on, 40 saves of another user's job with 10,000 descriptors took 6.7 s, where they had taken 0.41 s.

**Cause.** Any lock that was lost, in doubt or halted made each change look at its caller and all its ancestors. But `Halt::ThisFile` bars only writes to its own file.

**Fix.** `Session::look_into` is told which file is being written. It makes no look if the only troubled locks are such halts on other files.
The report proposed to leave those halts out of each look. But a look renews the age of all that is known of its thread, so an old verdict on the halted lock would have passed for a new one. A look that is made therefore still covers every troubled lock.

**Cost.** Each change still walks the troubled locks, in memory.

**Test.** `only_those_who_write_the_halted_file_are_looked_at`, in the client's `dependents.rs`, counts the looks. The first script judges by time, so it is no case.

## N853: looks that waited in line counted as failed
**How it showed.** One user had lost a lock. Another's 400 workers had 15,000 descriptors each, on four cores, and 321 of them got `EIO`.

**Cause.** Sixteen looks run at once, and a look's 20 s began when it joined the line. A program whose look has failed counts as a holder of every lock.

**Fix.** The 20 s begin anew whenever the line moves, and when the look starts.
To count from the start alone, as the report proposed, would not do. Stuck errands keep their places, so behind sixteen of them a look would wait for ever, and bring N684 back.

**Cost.** Those workers wait for their looks, as they did in the last release. Looks at a common ancestor are still not shared.

**Tests.** Those in `looks.rs` and `lines.rs`. The first script takes over a minute of four cores, and is no case.

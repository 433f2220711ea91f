# N114: a restore kills a running program

Found by an independent test of the fixes to restore and backup, at `75048e77`. 0.2.0 has it, and the fix of N110 brought it back.

## How it showed
A program died of `SIGBUS` when another machine restored its file.

## Test
`lab/bugs/scripts/history/restore_kills_a_running_program.py`

## Cause
The file was restored in place. Linux gives `ETXTBSY` only on the machine that runs it.

## Fix
A file that begins as ELF does is replaced by a rename. The mode is no guide: libraries lack the execute bit, and documents that have it would get N110 back.
A later test found that a program which ran on the restoring machine was refused, since the check of the right to write it gave `ETXTBSY`. That now counts only for a restore in place (`restore_refuses_a_program_that_runs_here.py`).

## Programs that cannot be renamed over
A rename would part a program from its other names (`linked`) or its owner, and the command cannot tell whether another machine runs it. So it now refuses, and says to delete the file first. A file that the user cannot read counts as a program if it is executable.
To rename anyway was weighed: names outside the restored tree would keep the newer program in silence. The case `linked` demands that the refusal changes nothing, and that the advice works.

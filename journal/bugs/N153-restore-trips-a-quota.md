# N153: A restore's spare copy takes its tree over the quota

Found by an independent test of the operator's tools, at `80e61eec`. It is the price of [N1](N1-restore-destroys-every-version.md)'s fix, and 0.2.0 does not have it.

## How it showed
A tree of 602 MiB had a quota of 650. While its file of 600 MiB was restored, a colleague's opens gave `EDQUOT`, and so did the restore's later files, which it named.

## Cause
The old version is saved whole under a spare name before the present one is touched, and the quota counts both.

## Fix
A restore in place never used its copy, except to prove that the old version can be read, and to find out which attributes the user may give a new file. It now reads the version through, and tries the attributes on an empty file. The copy is made only if the restore in place fails.
A file of 150 MiB, cached, on three nodes of a busy host, then took 0.14 to 0.18 s in three runs. It took 0.52 to 0.84 s at `0b44131a`.

A restore by `rename` still needs quota for both versions, as `cp` and `mv` do, and the manual says so. To exempt the spare names would let any user past a quota. A file with no name would narrow that to a moment, and was not built.

## Test
`history/restore_trips_a_quota.py`

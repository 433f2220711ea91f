# N662: one job's restart makes other machines take gigabytes

Found by an independent test of load and size, at 40c8c4e3.

**How it showed.** A job had 4,000 files of one directory open with `O_RDWR`, and its node was restarted. Other machines took 1.1 to 2.3 GB, in 3 runs of 3. With 12,000 locks and a pause, two took 2.1 and 2.7 GB.

**Cause.** A client sends a change for every file at once, and a manager took about 240 KB for each that it held. It admits 16,384.

**Fix.** The boxing of the handler for [N691](N690-N691-a-long-queue-was-never-answered.md) cured it. With 800 files, the largest other node took 368 MiB before, and 36 MiB now. With 4,000 it now takes 141 MiB. Each figure is of one run.
A client still does not bound its changes in flight, nor a manager its requests by bytes, which stays open as N691.

**Test.** The case `restart_fills_a_managers_memory.py`.

# N830: a restart killed a healthy job beside a failed descriptor

Found by an independent test of the fix to [N600](N600-a-failed-descriptor-dropped-others-stores.md), which had brought it. It was never released.

**How it showed.** A program kept a failed descriptor. A job opened the file later, and saved through a mapping. After `larkfs restart`, the job got `EIO` and `SIGBUS`, on all three kernels.

**Cause.** The new node fenced each file that had a failed handle, in case the old node had died amid that fence. That hit the healthy job's pages too, at every restart.

**Fix.** A fence has a note of its own while it runs, and only those that have not ended are repeated, for their own vnodes.

**Test.** The case `restart_kills_a_job_beside_a_failed_descriptor.py`.

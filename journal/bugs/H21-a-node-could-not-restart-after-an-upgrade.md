# H21: a node could not restart itself once its program had been replaced

**Found by** a tester of the operator's tools.

**How it showed.** The program's file was replaced while nodes ran, as an upgrade does, and `accept-loss` then founded the council anew. Each node ended with "cannot restart", and the command waited for it. Nothing was lost, and systemd would have started them again.

**Cause.** The node ran itself by its program's path, which Linux then gives as "larkfs (deleted)".

**Fix.** If that path has gone, it runs `/proc/self/exe`, which is the same version as before.

**Test.** `operations/restart_after_an_upgrade.py` fails without the fix. **Cost.** Such a process has the name `exe` in `top`. No format changes.

## Review
A second tester founded the council anew three times in a row around one real process, whose program was replaced twice and then deleted. It restarted itself each time, every file was right, and it stopped cleanly.

# N721: exchanging a file with a directory hung after another machine's restart

Found by an independent record of clients' requests.

**How it showed.** A machine looked at a file, and restarted its node. Another then called `renameat2` with `RENAME_EXCHANGE` on that file and a directory. It had not returned three minutes later.

**Cause.** Both sides of such an exchange are announced as moved. A node passes over what it knows to be no directory, but a restarted one knows no kinds. So it tried to walk into a file, again and again.

**Fix.** Following ends as soon as the attributes show that it is no directory. That also covers a vnode that a full table has dropped, and the announcements of older managers, which leaving the file out of the announcement would not.

**Cost.** None.

**Test.** The case `exchange_hangs_after_a_restart.py`, which hung before.

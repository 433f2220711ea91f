# W28: a read into a shared mapping gave `EBADF`

**Found by** a tester of the clients.

**How it showed.** With no fault, a program read one file into a shared mapping of another, while four others on its machine opened the mapped file for writing and closed it. A read failed within 25 tries, in three runs of three.

**Cause.** The node also writes such a read's bytes to the mapped file ([L13](L13-zeroes-are-saved.md)), through any handle that is open for writing. It chose the handle first, and then waited for the file's stores and for room.
Another program's handle could be released meanwhile.

**Fix.** The handle is chosen after each wait (`Writer::handle_for_mapping`). The reader's own mapping always keeps one open.

**Test.** `kernel/read_into_a_mapping_beside_closes.py` fails without the fix. **Cost.** None. No format changes.

By the code, the bytes still count as that handle's. If it is closed while they find no room, they are dropped sooner than stores would be, and every handle of the file reports that. No test shows it.

**Review.** A tester made 87 such reads beside 2,065 opens and closes, through three short pauses of nodes. None failed, and after each `msync` a third machine read the right bytes.

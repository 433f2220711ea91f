# W8: after `umount -l`, open files gave wrong sizes

**Found by** the first audit of the code, in its part on the mount and the kernel.

**How it showed.** With the mount detached, `lseek(SEEK_END)` gave 10,000 for a file of 10 bytes, and a size near 2^63 after a pause. `sendfile` gave bytes past the end.
The same happened if a directory above the mount was renamed, or another file system was mounted on top.

**Cause.** The guard puts the kernel's size right by calls through the mount, which it reached by its path. When that failed, the node carried on as if the kernel's copy were right.

**Fix.**
1. The node keeps a clone of its mount that is attached nowhere, and the guard goes in by that (`anchor.rs`). Unlike a descriptor of the top directory, it does not make `umount` fail.
2. With that clone the kernel never lets go of the file system, so the node watches the mount table, and stops when its mount has left it. That now includes `umount -l` while files are open.
3. If the guard cannot reach a file all the same, as on a node that is not root, the `lseek` or the fill that needs it fails with `EIO`.

**Tests.** The four cases of `kernel/detached_mount.py`, each of which failed before.

**Cost** (reasoned). After `umount -l` the node saves what is unsaved and stops, so files that are still open fail, where they used to be served until they were closed. One more thread in each node. No format changes.

## Review
`anchor.rs` was read, and no new attack was run. A restart that once took over 8 s between attaching and serving was not reproduced. The anchor makes no call that waits for the mount.
The likelier cause is `LockNotes::open`, which after a crash may search every descriptor of the machine twice.

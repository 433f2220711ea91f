# W15: `sendfile` gave zeroes during a clean stop

**How it showed.** One machine appended to a file and sent it, another truncated it, and the first one's node was stopped. In the first stop, a copy of 12,288 bytes succeeded with 1,036 zeroes that nobody had written.

**Cause.** A stop begins by taking the mount off its directory, and the guard reached inodes through that directory. So it could no longer lower the kernel's size of a file.
A fill that found the end of the file was then answered all the same, in the hope that the kernel would take the end from it. The kernel does not if a write has touched the inode meanwhile, and the padding passed for contents.

**Fix.** The guard's way into the mount no longer depends on the directory ([W8](W8-detached-mounts.md)). Where it still fails, as on a node that is not root, the fill fails with `EIO`.

**Tests.** `outside/zeroes_at_a_stop.py`: zeroes in the first stop before, and none in 33 stops after.

**Cost** (reasoned). On a node that is not root, such a copy fails a moment before the stop would have failed it anyway. No format changes.

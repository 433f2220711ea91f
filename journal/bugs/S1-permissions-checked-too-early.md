# S1: a permission was checked before its change, and not in it

**Found by** the first audit of the code, in its parts on security and on metadata.

**How it showed.** In a sticky directory, a user's `rename` replaced the file that another user had just made and saved. A former owner's `chmod 666` landed on root's file.
A `rename` that its user had parked inside the kernel took effect ten seconds after root had closed the directory.

**Cause.** The kernel and the node checked, and the manager then applied the change whatever had happened since. On a local disk an inode's lock joins the two; between machines nothing did.
The user chose the length of the gap, with unsaved writes or with a page that is slow to fault in.

**Fix.**
1. A change names its caller: user, groups, capabilities and user namespace (`meta/caller.rs`). The manager applies the rules of Linux in the plan that it commits (`shard/rights.rs`):
   write and search on directories, sticky directories, a moved directory's `..`, protected hard links, modes, owners, times, truncation by path and `O_TRUNC`, ACLs, `user.` attributes,
   file capabilities, and the setgid bit. The node's own checks (`calls/owners.rs`) are gone. Nothing is compared with an earlier state, so a busy name starves nobody.
2. Across shards, each shard judges its own inodes as it prepares. A change to a directory's rights waits for the intents that were judged by the old ones.
   No new one is prepared meanwhile, or a user could keep a right by using it without a break.
3. A new inode's group and ACL are worked out again in the plan that gives it its name.
4. A `chmod` that shares a commit with writes is left out of it unless its caller is the owner then. The writes are saved either way.
5. A caller that `/proc` does not show has unknown groups, which only its kernel knows. The kernel's word holds for one `rights_version` of each inode. Otherwise the answer is `ESTALE`,
   and the kernel checks again (`fuse/calls/rights.rs`).

Search permission on the directories further up is checked only during the walk, as on a local disk. `RENAME_EXCHANGE` is not supported at all.

**Tests.** `protocol/client/tests/client/rights.rs` races each call with each way of losing its right, at 16 distances, within and across shards. Its tests fail if changes name no caller and
inherit from an old state. The cases of S1 in `lab/bugs/cases` use real kernels, and `security/hidden_caller.py` covers the fifth point.
The planted bugs are `changes-name-no-caller` and `rights-change-under-intents`.

**Cost** (reasoned). Each change reads the caller's `status` and namespace in `/proc`, and carries its groups. One by somebody other than the owner reads the inode's extended attributes.
A directory's `chmod` waits for the renames into it from other shards that are under way, and so for a coordinator that is down.
A hidden caller that relies on a supplementary group makes one more attempt after each change of a directory's rights, and gets `ESTALE` if they change again during that one.
A hidden caller other than root can no longer use `CAP_DAC_OVERRIDE` or `CAP_SETFCAP` to change the files of others.

**Formats.** Wire: `Submit::caller`, `SetAttr::is_touch`, `Prepare::caller` and `rights`, `Peeked::dir`. Wire and disk: `Refusal::Denied`, `Attr::rights_version`.

## Review
- `security/unusual_callers.py` compares the mount with a tmpfs, for random owners, modes, ACLs, groups, capabilities, `setfsuid` and user namespaces, and twenty calls. In over 400 cases the manager refused
  nothing that Linux allows. The only difference was the setgid bit that docs/semantics.md names, which the script now avoids.
- **Found:** a call through io_uring was judged by the groups that its worker thread was made with. A server that changed its groups got `EACCES`. Such a thread now counts as hidden, and keeps
  what it shows (`fuse/credentials.rs`). `security/ring_worker.py` fails without that.
- Read, and not run: a directory's double would let a hidden caller's parked `rename` be judged by later rights. But a node that is root gives no double to a thread that is walking a path, so no way to one was found.

## Capabilities that are raised after a worker was made
A change through io_uring gave `EACCES` if its thread had raised a capability since its first use of io_uring. The worker shows the effective set that it was made with, and acts with its submitter's.
But a process can only lose permitted capabilities, so the worker's permitted set holds all that its submitter can have raised. The change now names those too (`Caller::permitted`).
Like an unknown group, they count only if the kernel has allowed the call by the inode's present `rights_version`. Otherwise the answer is `ESTALE`, and the kernel checks again.
For a sticky directory, the kernel's word covers the inodes that the thread's last two lookups found. A worker whose submitter has called `setfsuid` is treated in the same way.

**Tests.** `security/ring_capability.py`, `security/ring_capability_shapes.py`, which compares seven calls with a tmpfs, and `a_capability_that_may_have_been_raised_counts_only_on_the_kernels_word`. Both scripts fail without the fix.

**Cost** (reasoned). Each lookup notes what it found, in a bounded table. **Format.** Wire: `Caller::permitted`.

## Second review
**Found:** the opposite case was still open. A worker kept the capabilities that it was made with after its thread had dropped them, and the manager took them for certain. So that thread's parked `rename` replaced a file
in a directory that had been closed meanwhile. A capability is now certain only if every thread of the process still has it. `security/ring_dropped_capability.py` fails without that.
No way was found to gain by a permitted capability: it counts only where the kernel has allowed the call by the inode's present rights, and the kernel checks after the lookups that are noted (read, not run).

# Owners, link counts, late answers and locks on directories

[kernel-copies.md](kernel-copies.md) and [mount.md](mount.md) left several gaps in names and rights, most of them reasoned and never tried. This time each
got a scenario that fails first. Figures are from Linux 7.3, and the kernel's source was read at 6.12.

## A former owner
The kernel judges `fchmod` and the like by its own copy of the owner, so the node repeats the check. That check asked whether the caller had `CAP_FOWNER` or
`CAP_CHOWN`, and allowed the call if it could not look. But anybody can have every capability, by entering a user namespace. An outside check did that while the node
was paused, and set mode 666 on a file that root had taken away.

The check now follows the kernel's own rule: a capability counts only over an owner that the caller's namespace maps (`credentials.rs`). A caller that the node cannot
see has no capabilities. Root is the exception, or a node in a container could not serve its host's root at all. Writing the scenario in more shapes found more
holes: a root that has dropped its capabilities, and `touch`, which we had listed as harmless. `owners.py` tries five identities with five calls each, and all
are now refused.

The opposite error is a new owner who gets `EPERM`. The kernel gives that answer without a request, in `setattr_prepare`, and no notice can set an owner. So it cannot be
cured while the node is away. It used to last until somebody called `fstat`; now the node renews every open file when it gets a new lease. The differential
test showed that the kernel goes by its copy of the group too, so a change of group is now announced as a change of owner is.

## `link` gave `ENOENT` for a file that had a name
After an `unlink` the kernel takes one off its own count, and `vfs_link` refuses a count of zero. If another machine has added a name that the kernel has not
heard of, the count reaches zero wrongly. We had called this a race of one call. It happened in 5 of 100 rounds once a scenario aimed at it. Later the differential test found it
with no race at all, because the node had begun to void some answers on purpose.

| Option | Why not |
|---|---|
| Repair the count just after the `unlink` | A `link` may already be waiting for the inode's lock, and sees the zero first |
| Hold the lookups that find the file during the `unlink` | `linkat` by descriptor makes no lookup |
| Always show one link too many | `stat` shows the same number |
| **Raise the count before the `unlink` is answered** | Chosen (`copies/links.rs`) |

The manager's answer now says how many links are left. If any are, and the kernel's count may be below two, the guard asks for the attributes and is shown one
link more than there is. Nobody else sees that answer. Removing a file's only name, as a save does, costs nothing new.

## Renaming a file onto itself
Linux does nothing when both names are one inode, and checks no permissions. Our doubles made the two differ, so the call could give `EACCES`. The second
lookup of a `rename` now gets the number of the first, if the first name still leads to the file.

## A late answer from a node that has stopped
A timeout starts when the caller next gets a core. We had left the case in which the node stops meanwhile, because telling the guard of every grant would put a second
process on the path of every lookup. It need not: the node writes the inode's number into shared memory, and puts off a shared timer ten times a second. The guard sleeps
until that timer fires (`guard/watchdog.rs`).

An ordinary program cannot be starved for a whole lease, because Linux keeps 5% of each core from real-time programs. The scenario therefore starves a real-time caller
with one of higher priority. It saw a stale size and a stale mode before, and sees neither now.

Two cases are left, both reasoned:
- An inode that the late answer is about to create cannot be expired. No path reaches it, as its directory has been expired. But the starved call itself may return a descriptor
  for it, by creating the file or with `O_PATH`.
- Timeouts count in jiffies, which stand still while a machine sleeps. Programs are frozen before the devices are suspended, and thawed after those resume, so a timeout
  survives only if all of that takes under 50 ms. We could not suspend the test machine. The only cure is to grant nothing, which makes a `stat` six directories deep cost
  1,040 µs instead of 1.4.

## Locks on directories cannot be passed on
`flock` calls the file's `flock` operation if there is one, and otherwise locks locally (`fs/locks.c`). `fcntl` does the same. FUSE's `fuse_dir_operations` has neither
operation, in 6.12 or in the later patches that we found. On 7.3, with the node stopped by `SIGSTOP`, both kinds of lock on a directory were granted at once, while both
waited on a file. So the node never hears of them, and can neither pass them on nor refuse them.

| Idea | Why not |
|---|---|
| The guard locks each directory that is open on another machine too | Every `ls` would need a call to the manager. A refused `LOCK_NB` leaves no trace, so the guard would never know to let go |
| Watch `/proc/locks` | The lock has been granted by then |
| Refuse the lock from a BPF security module | Such modules must be enabled at boot, and refusing would break programs that lock a directory on one machine only |

The README says so. A lock file inside the directory works.

## One read, one version
The kernel passes a `read` on in parts of at most 256 pages of the caller's buffer, and the parts do not say that they belong together. So the promise holds up to 1,020 KiB,
which fits at any alignment. A local ext4 does not keep long reads whole either.

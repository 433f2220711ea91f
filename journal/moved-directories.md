# When another machine moves a directory

Figures are from Linux 7.3, five nodes on a very busy host, so the times are rough. The kernel's source was read at 6.12.

## The problem
An outside check moved `wip/shot` to `final/shot` on one machine while a program worked inside it on another. Five seconds later
`../texture` was still read from `wip`, and `../render` was made there. It also found two ways to get `ESTALE`. Opening a file in the moved
directory failed 20 times in 200 while an unrelated rename was running. Renaming the directory again, a minute later, failed every time.

All three have one cause. The kernel has a single dentry for each directory, and that dentry's parent has no timeout.

| What the kernel does | The result |
|---|---|
| `..` follows the dentry's parent (`follow_dotdot`). It first checks the caller's right to the directory, and sends no lookup | The old parent |
| `getcwd` follows the same pointers, and sends nothing at all | The old path |
| A lookup under the new name moves the dentry, but only *tries* the rename mutex and the old parent's lock (`__d_unalias`) | `ESTALE` if either is taken. The kernel walks once more, and then gives up |
| A `rename` between directories holds that mutex during its own lookups | `ESTALE` every time. Doubles hid this for 60 s after the last lookup, which explains the minute |

## Options
Only the last was built. The others were ruled out by reading the kernel.

| Option | Why not |
|---|---|
| A new inode number for a directory after each move | Lookups never fail, but programs inside keep the old dentry. We could only fail all their calls |
| Invalidate the old name | That unhashes the dentry and leaves its parent, so `..` is still wrong |
| Answer the lookup with a symbolic link to itself, and repair the tree during `readlink`, which holds no lock | `lstat` would show the link |
| Have the guard replay the `rename`, which waits for the locks instead of trying them | It needs false answers to two lookups and a rename, and write access. It can move the wrong dentry if the old name has been used again |
| **Have the guard look the new name up until the kernel has moved the dentry** | Chosen. Every answer is true, and no privilege is needed |

The node now records where its kernel has each directory (`tree/table.rs`). We had avoided counting the kernel's references for files,
because of the memory. Directories are few, and an entry is a small fraction of the kernel's own inode. The table is exact, so
directories no longer use the 60 s memory in `moves.rs`. Files still do: their names are not unique, and nothing wrong comes of that timer.

## `..` can wait, so it is never wrong
A move recalls the directory's attributes, and the kernel asks for those before it follows `..`. The attributes name the parent.
If that is not the parent in the table, the answer is held until the repair is done. This needs no notice, so it also holds after a
pause or a long rest.

The difficulty was deadlock. The kernel also asks for a directory's attributes in the middle of a `rename`, with the very mutex held that the repair
needs. My first design held every caller for 250 ms and then failed it with `ESTALE`, to make it drop its locks. But the kernel retries only
once, so a second move would have reached the program. The request does not say which case it is, but `/proc/PID/stack` does: a
caller inside `link_path_walk` holds no directory lock. Those callers wait, and all others are answered at once.

Knowing who is safe to hold also stops the repair from starving. A try for a shared lock fails whenever anybody is *waiting* for that lock, so three
programs that create files in the old parent could defeat the guard for ever. After a failed try, the node holds the walkers of the
directories involved, and the queue drains.

## `getcwd` cannot wait, so the node must be told
| Whom to tell | |
|---|---|
| The holders of the tokens that the move recalls | A busy directory has no holders, and idle tokens go back after five minutes |
| Every node | 600 messages and connections for each `rmdir` |
| A new token for each directory in the kernel's cache | The kernel keeps them until memory is short, so nodes would never leave a roll. `chdir` sends no request, so we cannot tell which matter |
| **The roll of the old parent's shard** | Chosen. It is replicated, so a failover loses nothing, and changes of owner use it already |

A node stays on a roll for 60 s after it has found a directory there. The guard reads `/proc/*/cwd` every 25 s, and the node looks up the names
above each working directory again. `idle.py` moves directories after 460 s of rest.

Two nodes that each move a directory which the other has would wait for each other: each repair needs the mutex that its own node's rename holds. I first let
that wait run to its limit of 2 s whenever a working directory was affected, thinking it rare. Three nodes that shuffled seven directories, with programs working in them, hit the
limit in a third of their moves, and single calls took over 4 s. Waiting cannot help there, as one side must give way in the end. A node that is itself moving a directory now keeps
the other waiting for 100 ms at most, and only for a working directory.

## Results
| | Before | After |
|---|---|---|
| Scenarios of `moves.py` that fail, of the first 9 | 8 | 0 |
| Opens that give `ESTALE` amid unrelated renames, of 200 | 20 | 0 |
| Renaming again after 62 s | `ESTALE` | works |
| Moving a directory that another node works in, median | 3 to 6 ms | 10 to 17 ms |
| `rmdir` of a directory that another node has seen | 2 to 3 ms | 7 to 14 ms |

Renames of files, and so saves, send nothing new. A move or removal of a directory now waits for everybody on one roll, and so for about two seconds if one
of them has just died. If that shows at 600 nodes, the manager could leave out the nodes that it has never told of the directory.

## What is left
[W13](bugs/W13-old-paths.md) has since made `getcwd` wait wherever this page says that it is old, and repairs the tree after a killed `rename`.
- A node that is stopped or cut off cannot be told, and `getcwd` asks nobody. It gives the old path until a moment after the node is back.
- A lookup of the old name, between the move and its repair, makes the kernel unhash the dentry. `getcwd` then gives `ENOENT` until the repair ends (3 of 783 calls in that
  shuffle). Every true answer to such a lookup unhashes it, and the two errors that do not (`EINTR`, `ENOMEM`) reach the program.
- Only root can read a stack. Another node holds every caller for at most a second, and then gives `ESTALE`. With each node in a process namespace of its own, where it
  sees no caller at all, four scenarios without lock contention and one with little passed. Of two with heavy contention, one got `ESTALE` and the other a late `getcwd`.
  We did not run a node as an ordinary user, because the host's `/dev/fuse` is closed to them. Without `CAP_DAC_READ_SEARCH`, all nine passed.
- When a `rename` is killed while it waits, the kernel unhashes the directory by itself. `getcwd` inside it fails until the name is next looked up. This is reasoned.
- A path through two directories whose moves were both missed can still give `ESTALE`, if the kernel finds a lock taken at each. This is reasoned.
- The stack's function names are not a stable interface. `moves.py` would be the first to fail if they changed.

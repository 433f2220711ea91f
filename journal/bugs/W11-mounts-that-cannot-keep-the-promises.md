# W11: a node that could not see its callers gave wrong answers

**Found by** somebody whom the records do not name. The guides had admitted it, and the first audit of the code counted it as a bug.

**How it showed.** With each node in a process namespace of its own, one `rename` succeeded on two machines, and calls in a moved directory gave `ESTALE`.
`larkfs status` from outside that namespace got `ECONNRESET`. Before Linux 6.6, shared mappings failed with nothing logged (B8).

**Cause.** A request does not say which system call it comes from. Linux sends no `rename` if both names lead to one inode (`vfs_rename`: `if (source == target) return 0`), so the node must know that a lookup is part of one,
and only `/proc` tells it. The node mounted all the same, with a warning at best. As for commands, a peer in an outer namespace has process 0, and the library's call for its credentials took that for an error.

**Fix.** The node refuses, before it has written anything (`fuse/needs.rs`).
- It must be root with `CAP_SYS_ADMIN`, `CAP_SYS_PTRACE` and `CAP_DAC_READ_SEARCH`, be able to read a kernel stack, and run on Linux 6.6 or later. `--risk-wrong-answers` turns these into warnings.
- A process namespace of its own is harmless to the programs inside it, as in a container that runs both. A program outside it gets `EACCES` from every lookup and open, and the log says why. The same flag lets it in.
- A `/proc` of an outer namespace is always refused, since the node would look at, and even stop, other processes than it meant to.
- Commands work from outside the namespace.

The lab's clusters and `make test` give the flag when they lack the privilege, so they work for an ordinary user.

**Under the flag** a `rename` by a caller that the node cannot see can still have two winners. Two cures were considered, and neither was built. A double for every lookup that may be a rename's would give `open` another inode
than its neighbours have, with pages and locks of its own. `ESTALE` for such a lookup makes the kernel try once more, but all unseen callers have process 0, so the node cannot tell that try from another program's first.

**Tests.** `known/unseen_callers.py`, and in `bad_input.rs`, `a_machine_on_which_the_mount_could_not_keep_its_promises` and `a_program_outside_the_nodes_process_namespace`.

**Cost.** Nodes that ran without root, in an unprivileged container or on Linux 5.13 to 6.5 no longer start without the flag. That includes the stock kernel of Debian 12.

## Review
Nothing was found. As an ordinary user, `scripts/demo` works, and so do the suites `bad_input`, `cluster` and `scenarios`, less the tests that need root. The other suites were not run so.
With the nodes in a process namespace of their own, a loop device on a file of the mount, an overlay above it, an `open` through io_uring and programs in inner namespaces all work.
With the programs of 93debf7, `known/unseen_callers.py` has two winners in 63 of 300 renames.

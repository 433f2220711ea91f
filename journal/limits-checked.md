# A second reading of the limits

## The problem
A limit excuses a wrong answer for good, and several had been argued only by whoever gave up on them. A model that wrote none of them read each against the source of Linux 6.12, and of 6.1 where that is named. Nothing was run.

## Arguments that fail
| Id | The argument | Its gap | What would mend it |
|---|---|---|---|
| K13 | [Two histories cannot know each other's numbers](inode-numbers.md). | They need not. That entry itself names a cure: a random generation in each inode and each name, which turns the wrong file into a dangling name. It was left for its cost. | That has [been built](inode-numbers.md#a-generation-the-rest-of-k13). |
| S8 | [No request can be put back](limits-of-writes.md). | From Linux 6.9, `fuse_resend` (fs/fuse/dev.c) queues every unanswered request again, bytes and all. A plain `write` can also be read again from its caller, as the former mount did, and as this one reads AIO's control blocks. | It is a limit only for `sendfile` and asynchronous writes before 6.9. It is an open bug again. |
| H19 | [It takes root to lower `max_background`](limits-of-writes.md). | The mechanism is as described, but programs can use up 65,535. Each `POSIX_FADV_WILLNEED` of one page is a background read for which nobody waits, and `fuse_readahead` gives way to congestion only for pages beyond those asked for. They would all have to be unanswered at once. | The manual now says so. The node could refuse reads ahead once most of that room is taken. |
| N177, for `read` | [The node does not know that there is a write](order-of-writes.md). | A `read` passes the gate, which waits for the inode's lock after a lapse. It does not after a new modification time, a direct handle's mapping, or [a recall that has done without the lock](inode-lock.md), although the node knows of each. | Let the gate wait then too. Until then this is an open bug, since the order of writes has no exception. |

## Arguments that hold in part
| Id | What holds | What does not follow |
|---|---|---|
| K52 | `fuse_do_setattr` calls `fuse_set_nowrite` before its request, and releases it only with the answer. If a call that must save or resize holds another machine's inode lock meanwhile, [something must give way](inode-lock.md). | A plain buffered write need not wait: it could be marked and answered before it has the token. That was not tried. What gives way is a timer of 3 s, after which the truncation succeeds. |
| N181 | `fuse_fsync` and both kinds of write take `inode_lock`, which no signal ends, and `fuse_dev_do_write` refuses `ERESTARTSYS`. So it is in 6.1 too. | As for K52, a plain buffered write need not keep the lock while its node is away. The case `behind_write` has just such a holder. |
| W2, W15, N84 | `filemap_splice_read` takes its pages unlocked, and then reads the size. `fuse_notify_store` raises the size first, and `fuse_page_mkwrite` sends nothing. | [Their entry](limits-of-mappings.md) names a narrowing of each that was not built, so the limits are narrower than the manual's. W2's and W15's waits still run out, and carry on. |
| L13 | `invalidate_complete_folio2` looks at no count of references, and `mapping_evict_folio` spares mapped pages. | Nothing shows why the witnesses, which report the loss after a recall, cannot do so after a resize. The node is running then. |
| W3, W18 | `generic_write_checks` chooses the position before any request, and no flag of the call is sent. | The former default mount passed five of these cases, by tracing the caller or reading its ring. They are limits of a mount that does neither. |
| N177, for mappings | `fuse_fill_write_pages` unlocks each page that is up to date before any request. | A direct handle has no such moment. So this is the price of [caching every handle that can read](cached-or-direct.md), as B17 is that of the other half of that rule. |
| N170 | `btrfs_fileattr_set` takes the attribute only for an empty file, and an extent that a snapshot shares is always copied. | A node could rewrite an older directory's files one at a time while it has room, and those that a start must write first. So that part is work not done. |
| W49 | No such call reaches a plain FUSE mount. | [A `fuseblk` mount was built](syncfs.md), and passed on 7.3. It was dropped for its side effects, which makes this a choice there. |

## Arguments that hold
| Id | What was read |
|---|---|
| K10 | `filemap_fault` and `filemap_map_pages` ask nobody, and `mmap` sends no request, so neither the sweep's end nor the number of mappings can be known elsewhere. |
| L12, L41 | `fuse_vma_close` only calls `write_inode_now`, and a reader in `fs/proc/task_mmu.c` can make the last `mmput`. |
| W4, W5 | As K10: a mapped page needs no call. W5's argument from two runs needs no source. |
| K51 | `vfs_copy_file_range` calls `generic_copy_file_checks`, which cuts the length, before `rw_verify_area`. |

The arguments in [limits-of-linux.md](limits-of-linux.md), [limits-of-room.md](limits-of-room.md) and [restore-limits.md](restore-limits.md) already have two readers. They were read once more without the source, and nothing else was found. L51 was not checked, since neither kernel has that fault.

## A wrong guess
A `fuseblk` mount looked like a cure for L12, since a comment in `fuse_file_release` says that its release is synchronous. The code below it does that only for virtiofs, and a write-back holds the file open in any case.

## A third reading
Another model, which wrote none of the product either, judged these as they were proposed.

| Id | The argument | Verdict |
|---|---|---|
| N181, behind a buffered write | The cure above: answer the write while its node is away, so that it gives up the inode's lock. | **The limit holds.** The node could not tell whether such a write came before or after a save that another machine makes meanwhile, so it would have to drop it. A live program's call that now waits and succeeds would lose its bytes, to let a dead one end sooner. `fsync` and `O_DSYNC` would keep the lock anyway. |
| N370 | A save that has stored to other bytes of a page, and one that has also stored the old value to the absent machine's byte, send the same page. | **It holds.** `fuse_writepages` sends whole pages. One answer must serve both, and to keep the absent machine's change would undo the second save in silence ([N98](bugs/N98-late-write-undoes-a-save-by-mapping.md)). 0b44131a's default mount chose that. An error is the safer answer, although P6 is weaker by it during an absence. |
| N35 | [Samba replaces the time that `stat` gave](bugs/N35-smb-shows-an-old-time-while-a-file-is-open.md). | **It holds.** In 4.17.12, the end of `open_file_ntcreate` does so under no setting. Samba 4.23 was not read again. |
| N212, for shared pages and a descriptor that a stranger has sent | [One inode has one copy of each page, and a write-back names no process](lock-holders.md#what-linux-hides-n212). | **It holds.** A page that is taken from one process comes back by `filemap_map_pages`, with no request. What the holder sees is the latest save. |
| N212, for an orphan that keeps a lock by a mapping | Only `/proc/PID/maps` names it, and reading that can deadlock. | **It fails.** The orphan need not be named. If the known holders have been reaped, nobody has the descriptor and no `RELEASE` has come, somebody unseen has the lock. The rule for programs that cannot be told, which goes by the user, could apply just then. |
| N212, for what [that cure](lock-holders.md#what-linux-hides-n212) leaves | A process that is stuck in its exit may be the one that has the lock. A search is good for half a second. | **It holds** for the exit, whose `FLUSH` may be waiting for the verdict. The half second is a price, and not Linux's: without it each write beside a lost lock would search every process. |
| W37, for a cached append of unknown length that ends with a page | [Nothing says which piece is the last](bugs/W37-a-copy-missed-its-own-append.md#appends-that-may-go-on). | **It holds.** In 6.12, a piece that ends in a page which is not up to date looks the same whether or not more follows. A short one that ends with a whole page is nearly always the last, but `fuse_perform_write` goes on after a passing fault or a want of memory, so that would be a guess. |
| N177, for a `read` that has passed the gate | [`fuse_cache_read_iter` asks once](order-of-writes.md#drops-that-the-node-knows-of-n213). | **It holds,** as for a fault. For a 32-bit caller it is work not done: `/proc` shows its call too, by other numbers. |
| K9 | [A load of racing appends](bugs/K9-wrong-bytes-after-a-restart.md) shows it in 4 runs of 4 of the old commit, and in none of 8 now. | Closed rightly. It is no limit, and the entry says that the tie to the first sighting is an inference. |
| W13, for a lookup of the old name | [No answer keeps the dentry and is true](bugs/W13-old-paths.md#two-limits). | **It holds.** "Still there" would be true of a call that began before the move, but the node cannot tell that request from one that began after it. Judged by reasoning, and `d_splice_alias` of 6.12. |
| W13, for a mover that returns from an absence | Each kernel needs its own `rename` answered before it can follow the other's. | **It holds.** `__d_unalias` only tries the lock that a `rename` keeps until it is answered. No test forces the case. |
| W19, for a copy under another name | Each of its calls is answered rightly. | **No bug.** P7 is about the file, and the copy has all that was written to it. |

## A fourth reading
A further model that wrote none of the product read these against `mm/filemap.c`, an older `fs/fuse/file.c`, and the source of 0b44131a.

| Id | The argument | Verdict |
|---|---|---|
| N375 | [Linux drops a later page's error](bugs/N375-a-read-ended-short.md). | **It holds.** `filemap_read` returns what it has copied, and `fuse_short_read` runs only for a reply with no error, so no end of the file is made up. A node that starts on an empty disk [does it too](promise-checks.md#finds). |
| N301 | [A manager of 0b44131a frees segments without asking](resizers-that-outlast-a-node.md). | **It holds** while such a node can become the manager. That release does take a note that it cannot decode for an empty cell, so the other half was rightly cured. |
| N314 | [Neither kernel's size can rise before its own append is answered](inode-lock.md). | **It holds in part.** Of two such appends, one must be answered first, since `fuse_perform_write` raises the size only at its end. The node also gives up beside another machine's plain save, where there is no circle. That is a choice, which spares a message. |

## A fifth reading
An independent review, by a model that wrote none of them, read the entries that have been added, widened or left behind since 41b98ee4. It read the journal's arguments, and not Linux's source, and ran nothing.
A true limit needs a proof, or a real attempt that has failed. That a cure has a price is not enough.

### True limits
| Entry | Why |
|---|---|
| W5, for mappings | Proved. A load makes no call, and its program may run before any other. No test shows this part, since W5's is about `read`. |
| N212, for pages | Proved, as before. The part about stores has rightly gone. |
| K11 | A local disk does the same. The entry has only become narrower. |
| N370, between machines that are present | **By an attempt, and not by its proof.** The two stores send the same page only because both machines have it, and one owner for such pages would order them. That [was built](bugs/N605-a-crash-amid-a-truncation-undid-a-store.md), and lost direct input beside a mere reader. What is left is still a confirmed store that is undone in silence, and the entry's heading speaks only of an absence. |
| L18, without its exception | Proved, as before. The exception (N1120) and the rollback with memory (J5) are rightly bugs again. |
| K7 | The entry has become narrower. To wait for a store that may have hung [was built](bugs/K7-a-save-did-not-survive-two-losses.md#a-store-that-is-merely-slow-j4), and broke P17. |
| `sync`, for having no result | Proved. The call returns nothing. |
| J2, for another machine's write | The page must go, or it would show old bytes, and Linux drops it whether or not it is pinned. The loss is reported. No test is marked as this limit. |

### Not shown to be limits
| Entry | The gap |
|---|---|
| W15, the rest | **A bug.** Timers of 1 s and 100 ms still end in wrong bytes. Waiting for every stalled thread would cover registered files, and [was left for its price](bugs/W15-zeroes-during-a-clean-stop.md). A node could refuse a kernel that lacks `schedstat`. Nothing was tried for a reader that sleeps for memory. Its `limit` case, `unrelated_sender.py`, has readers with descriptors, which the fix is meant to find, so it shows none of this. |
| `sync`, for giving up after 30 s | **A bug, by choice.** A timer turns unsaved writes into a call that returns as usual. It could wait, as for a hard NFS mount, and the price is a shutdown that hangs. |
| S2, as widened | **A bug.** Both new waits were bounded, by 1 s and 10 s, until the fixes of W15 and J18. They are a fair price for right bytes, but no proof, and S2 was no limit before. The entry also says too little. An append stands still with a buffer that never comes, with no starved thread, and other machines' reads then wait too. A short direct read holds up growth as well ([N813](bugs/N813-a-direct-read-goes-on-in-the-pages.md)). |
| L33 | **Not shown.** The new `EIO` drops stores that a local disk keeps. [Three cures](bugs/L33-stores-into-a-new-hole-were-lost.md) were weighed, and none was built. It belongs with L33's row among the known issues. `EOPNOTSUPP` loses nothing, and is an answer that `fallocate` may give. |
| J2, for a shortening and for a write through `O_WRONLY` on the same machine | **Not shown.** A local disk loses nothing there. The second drop comes from the choice to make such handles direct. The witnesses hold the input, and no attempt was made to save it where nobody else has written. |
| Holders of a lost lock, for a descendant that is stuck in `munmap` or `execve` | **In part.** Its mappings cannot be read just then, and to pass it over could undo a save. To drop all of that user's stores after 2 s is the price of N212's fix, and nothing else was tried. |
| W18 | **In part,** as before. It is a limit of a mount that does not read the ring, and the former mount passed. Its silent half, L8, is rightly a bug again. |

### What docs/semantics.md now promises less
| Sentence | What it narrows | Its row among the known issues |
|---|---|---|
| After two stores to one byte, "the other machine's stores to that page are dropped". | P6, which keeps all stores to different bytes of a page. Those go too, even another program's that raced with nobody. | None |
| After that, "mappings go on working", and `close` fails only "until an `fsync` has". | The rule under P7 that the descriptors of dropped writes fail for good. It had one such exception, for an unlock with no room. | None |
| `sync` and `syncfs` "give up" after 30 s, and `syncfs` "can also give `EIO` needlessly". | The rule that calls wait for a cluster that is out of reach, and P16's list of errors. Both calls saved nothing before, so this is a gain all the same. | None |

The other new sentences narrow nothing, or name their row.

After those verdicts, the saving of `sync` and the error for stores into a hole were taken out again, so W49 and L33 are among the known issues. S2 has moved there too, and the two narrowings by colliding stores are N1082. What is left of W15 is still among the limits, against its verdict.

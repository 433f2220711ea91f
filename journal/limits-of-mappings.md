# What Linux leaves a mapping, checked against its source

## The problem
A review called a dozen known bugs of mappings and lapses limits of Linux. A limit excuses a wrong answer for good, so each argument was checked in Linux 6.1 and 6.12, and each was run.
Five of them were wrong, wholly or in part. The verdicts below are one reader's, who did not write the review.

## Called limits, and cured
| Id | The argument, and its gap | Cure | Test, which failed before |
|---|---|---|---|
| N44 | "Linux keeps no copy of a page from before a store." The node can. | [Copies of pages](#copies-of-pages). | `dirty_pages_wait_for_a_paused_node` and the two after it; `other_bytes.rs` |
| L28, N84 with a page yet to be filled | "`fuse_page_mkwrite` sends no request." But the fault before it does, if the page is absent. Only an `open` had the other machines save their stores. | A file's first fill under a handle that can store does so too, beside its mark, so that it adds no round trip. | `second_run_stores_too.py opened_before` (22 of 60 before, 0 after); `both_store` |
| L14 | "`fuse_set_nowrite` holds pages." It does, until the truncation is answered, and the keeper can answer it. | It now refuses a truncation that a frozen or dead node had begun, and not only one in the spool. A node that wakes gives the call up, and doubts the kernel's size if it had an answer ready. | `truncation_in_the_way.py`. Up to about 256 dirty pages were hidden before, by the drops that stuck on them. |
| L13, for a read of this same mount across a lapse | "`invalidate_inode_pages2_range` drops pinned pages." But the node has that very read in hand, and it waits through the whole absence, so the loss was certain and not rare. | Such a read gives `EINTR` if its buffer is a shared mapping of the mount (`mount/pinned.rs`). | `direct_input_during_a_lapse.py` |

No test forces the instant at which a node has a truncation's answer ready as it freezes.

### Copies of pages
After an absence the file may hold another machine's save, so comparing a dirty page with it would take old bytes for stores. The node now keeps what it has filled under a handle that can read and write, up to 64 MiB for all files, and compares with that (`vfs/writes/copies.rs`).
An overtaken commit then writes only the stored runs, so that the manager checks only those.

| Option | Verdict |
|---|---|
| Pin the file's extents at the lapse | A node that is cut off can fetch none, and the cleaner may move the bytes. |
| Keep references to the cache's blocks | A page could keep a whole block alive, so the bound would mean nothing. |
| Evict the oldest copies | Every cold read through `O_RDWR` would then be copied once more. Without eviction only the first 64 MiB are. |
| Always compare with the copy | A mistake in keeping the copies would then damage files with no fault. They are used only after an absence. |

A page with no copy counts as stored to throughout, so any save to it drops the file's stores, with an error. That is so beyond the 64 MiB, after a restart, and after a `write` to the page. A commit names at most 2,048 runs, and beyond that each page's are checked as one range.

## The limits that hold
| Id | In Linux | Why nothing cures it | What is done |
|---|---|---|---|
| N84, L28 | `fuse_page_mkwrite` (`fs/fuse/file.c`) only waits for the page's write-back. `file_update_time` sends nothing. | If two machines have a page, both orders of their stores give the same requests. Giving such pages to one machine at a time made readers of an `r+` mapping 20 times slower. | Stores to different bytes are all kept. `both_have_the_page` runs both orders, and one must fail. |
| L13 | `invalidate_complete_folio2` (`mm/truncate.c`) looks at no count of references. `mapping_evict_folio` does, but spares every mapped page. | No call waits for a pin, or unmaps without dropping. A read from another file system sends no request. | [Witnesses](dirty-pages.md) give `EIO` after a recall. |
| L12 | `fuse_vma_close` calls `write_inode_now`. Before 6.16 a page counts as written once it is copied, so that waits for no answer. | The exit makes no other request. | The file stays marked, and an `open` elsewhere waits. |
| L41 | `m_start` and `show_smaps_rollup` (`fs/proc/task_mmu.c`) hold the address space, and their `mmput` can be the last. | The reader then does the waiting, and the program ends with no request. | The same. |
| W2 | `invalidate_inode_pages2_range` waits for a page's write-back, and `munmap` for the same answer. `filemap_splice_read` takes no lock on a page that is up to date. | Two machines' unmappings would each wait for the other's pages. | `fsync`, `msync` and `close` wait for all pages. Up to 32 are hidden from mappings meanwhile. |
| W4, K10 | `filemap_fault` and `filemap_map_pages` (`mm/filemap.c`) ask nobody, and a mapped page needs no fault at all. | Some process must run to drop the pages. | `read` and `stat` expire by themselves. |
| W5 | Every clock of a paused guest stands still. | [Two runs cannot be told apart](bugs/W5-a-stopped-clock.md). | `larkfs doctor` has a note in a virtual machine. A warning would give such machines the status 1 for good, and hide real ones. |
| W15 | `filemap_read` and `filemap_splice_read` take their pages, and then read the size. `fuse_notify_store` raises the size before it copies. | A pipe holds a page just as a stalled reader does, and may hold it for ever. | The page is evicted or waited for, and known readers are made to run. |
| K51 | `generic_copy_file_checks` (`fs/read_write.c`) cuts the length before `rw_verify_area` asks, and `filemap_fault` tests the size first. | The size cannot be raised for a node that is away. | `EPERM` or `SIGBUS`, and never a false end. |

## Waits
| Wait | Now |
|---|---|
| `collect_write_backs`, 2 s behind a truncation | It goes on waiting. From 6.16 the drop of a dirty page waits at that very place with no limit, and the truncation then goes first as a parting commit. 960 seeds of `machines_that_resize_one_file_with_no_lock_fail_no_call` had no hang there. No test fails with the timer. |
| `with_witnesses`, 250 ms | It goes on waiting. The timer stood for three circles, which are now looked for: a request has locked a witness that Linux had reclaimed, the bar holds the splice, or a truncation holds the write-backs. I had missed the third: `links_hold_up_no_machine_that_edits_the_file` then stalled in 7 runs of 96, against 1 with it and 1 with the timer. No test fails with the timer. |
| `Padding::evict`, 100 ms, and `await_holders`, 900 ms | They stay, as W15. To go on waiting would let one unread socket stop a log's writers on every machine. Neither a failed call nor a lost lease would take the page from its holder. |
| `make_way`, 250 ms | It stays, as W2. When it runs out, every page that can go still goes. Giving up the lease would turn two racing `munmap`s into lost locks. |

## Narrowings that were not built
- **W2:** `make_way` could answer all write-backs but one, as the keeper does, and so hide any number of pages from mappings. `sendfile` and truncations would remain.
- **N84:** every refill could have the other machines save, and not only the first. That costs a message for each pair of machines after each write.
- **W15:** the node could search `/proc` for running threads that have the file open, and hurry those too.

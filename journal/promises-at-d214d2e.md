# What larkfs promises, at d214d2e

This list is fixed: it says what was promised at that commit, and is not edited when the documents change. [lab/outside](../lab/outside/README.md) checks a record of calls against it,
and [journal/promise-checks.md](../journal/promise-checks.md) has the verdicts. [semantics.md](../docs/semantics.md#promises) says what is promised now.

A *record* has, for every call, its node, arguments, answer, and times of start and end on one clock, and it has the times of every fault.
Every byte that is written names its file, place and write. "Saved" means that the call named in the row returned success.
A call that failed, or whose node died in it, may take effect once at any later time, or never.

The user's promises (U) outrank the documents. Where a document makes an exception, the promise stands without it, and the exception is noted.
Sources: B the user's requirements, R README.md, P docs/promises.md, S docs/semantics.md, O docs/operations.md, Sec docs/security.md and SECURITY.md, A ARCHITECTURE.md, H `--help`.

## The user's promises
| Id | Promise | Source | Broken when the record shows | Exceptions that the documents make (they do not count) |
|---|---|---|---|---|
| U1 | A write is saved once `fsync` returns, and then survives the crash of any one node, its writer and manager included. | B | After a crash, a read that began after the `fsync` lacks the write and every later one. | None. |
| U2 | Every read returns the latest saved data for that block. Nobody sees stale contents after another client's `fsync` has returned, by `read`, a mapping, `sendfile` or `copy_file_range`. | B | A look that began after the `fsync` returned gives older bytes, bytes never written, or ends before the saved end. Paused and cut-off nodes count. | Node and guard both frozen or both killed; sleep; unwritten stores on a lapsed node; zeroes when a thread gets no core; `--cached-reads` (R, S "What can still be stale"). |
| U3 | Every read returns the data that was last written on its own node. | B | A look on node n that began after a `write` or store on n returned gives older bytes or an older size. | None. |
| U4 | Writes from one client to one file appear to all readers in the order issued. | B | A reader sees write k and, in that look or a later one, lacks an earlier write of that client; or what a crash leaves is not a prefix. | A read of over 1,020 KiB is split (P). |
| U5 | With two nodes of a stripe group down, reads may wait or fail, and never return wrong bytes. | B | A byte, zeroes included, that belongs to no write that the read may return. | None. |
| U6 | Losing one node costs at most about 1/N of total throughput. | B | The other nodes' bytes a second during the fault are well under those before it. | None. |
| U7 | A dead node's manager duties move within seconds; any one workstation can die without stalling the studio. | B | A call on a healthy node waits over 5 s after one fault. | Up to 5.8 s and 13 s on nearly full disks; 15 s with 1,000 nodes on one host (P). |
| U8 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | B | Any answer during a fault that no run without it could give: bytes, size, position, path, permission, error or signal. | Sizes and positions near 2^63; `getcwd`; `EPERM` for a new owner; `EINTR` and `SIGBUS` after a lapse; short cached reads (P, S). |
| U9 | A node that comes back with an old or empty disk catches up before it votes or answers. | B | After such a return, any node gives an older answer than was saved, or a saved change is gone. | Two replicas away and a third rolled back by half a second; a founder with `--new`; a machine rolled back with its memory (P). |
| U10 | Data that was confirmed as saved is never lost. | B | With no later write to those bytes, a final read lacks them; or older bytes come back over them. | A store to a shared mapping without `msync` can undo another machine's save to that page; two machines that store to one page; three lost disks (P, S). |
| U11 | Throughput grows with the number of machines. | B | Total bytes a second do not rise with N. | None. |
| U12 | A crash in the middle of a stripe, 400 readers of one hot block, and cleaning on disks over 85% full harm nothing, also for a reader that lags. | B | Any other row is broken under those three loads. | None. |

## Data
| Id | Promise | Source | Broken when the record shows |
|---|---|---|---|
| D1 | `close` saves as `fsync` does, and reports failure. | R P S | As U1 and U2, with `close` as the save. |
| D2 | A `write` with `O_SYNC` or `O_DSYNC` is saved when it returns. | P S | The same, with that `write` as the save. |
| D3 | A clean stop saves all that its node has buffered, if the cluster is in reach and has room. | P O | A `write` that returned before the stop began is missing after it. |
| D4 | Saved data survives a crash or power cut of all nodes at once. | P | As U1, after all have been killed and restarted. |
| D5 | After another node's save, nobody sees an older size, also through a descriptor that was already open. | P S | `stat`, `fstat`, `lseek(SEEK_END)` or the end of a read gives a size that no allowed version has. |
| D6 | A mapping is never stale on a paused, cut-off or dead node, as long as its guard can run. | P S | As U2, through a mapping, with the guard running. |
| D7 | Nor are `sendfile` and `copy_file_range`, and they stop where the file now ends. | P S | A copy has older bytes, zeroes that were never written, or the wrong length. |
| D8 | A copy or a mapping does not fail because the file is written or resized on its node while another node truncates it. | P | `EINTR`, or `SIGBUS` for bytes that existed throughout. (Known bugs: appends, `ZERO_RANGE`, short copies, and after a lapse.) |
| D9 | Truncating, lengthening and punching holes are atomic, keep their place among the writes, and are saved when they return. | P S | A look matches no version between the last such call that had returned and the last change begun. |
| D10 | `SEEK_DATA` and `SEEK_HOLE` never pass data off as a hole. | P | A range that is reported as a hole had data throughout the call. |
| D11 | A file that is saved over in place, with `O_TRUNC` or `ftruncate`, shows the new contents and nothing of the old. | P | Old bytes after the save. |
| D12 | Stores to a shared mapping are saved by `msync`, `fsync` and `close`, also while other machines store to other pages. | P | A later read lacks the store. |
| D13 | One read of up to 1,020 KiB sees one version, and no later read on any node sees an older one. | P S | A read mixes versions; or a read gives a version older than one that an earlier read, on another node than the writer's, gave. |
| D14 | All the promises about data hold for a stream of small writes. | P A | Any of them is broken for writes of up to 64 KiB in sequence, with other threads and nodes reading and calling `stat`. |
| D15 | Nodes that write different bytes of one block all keep theirs. | P S | One node's saved bytes go back because of another's write elsewhere. |
| D16 | A read never returns wrong bytes, whatever is down or damaged; lost bytes never read as zeroes. | R P O A | As U5, with three or more down, or damaged disks. |
| D17 | Appends of up to 512 KiB from many nodes are not lost, doubled or interleaved. | P S | The final log lacks a saved record, has one twice or in pieces, or has one before a record saved before it began. |
| D18 | With five nodes or more, once status says `ok`, everything can be read and written with any two down (with three or four nodes, any one). | R P O | With two killed after `ok`, a read or save fails or does not end. |
| D19 | With six or more zones of one size, the same holds with a whole zone down. | P O | The same, with a zone killed. |
| D20 | Once more is lost than parity covers, status says `lost`, through any restart; reads of those bytes give `EIO`; `fsck` and `accept-loss` name the files; the rest can be read. | P O | After three wipes: status `ok` with a file unreadable, a read that gives bytes or never ends, or a file not named. |
| D21 | A node that may hold the last copy is not given up without an operator; if its disk returns, so does its data, also after many machines booted without their disks, and after `accept-loss`. | P O | Saved data is unreadable after the disks are back. |
| D22 | The scrub finds and mends silent damage. | P | After damage and two scrubs, a read fails with two nodes down. |
| D23 | Other machines see a write by itself about a second later. | S | With no fault, a read several seconds after an unsaved `write` lacks it. |
| D24 | With `--cached-reads`, reads are not torn, nor stale on a node that is paused with its guard. | P S H | As U2 and D13, on files of 256 KiB or more that are opened read-only. (Exceptions in S "Cached reads".) |
| D25 | If another machine has changed the file since a page was filled, only the bytes that were stored to are written. | S | Bytes of the page that were not stored to go back. (Known bug: three gaps.) |
| D26 | What a crash leaves of unsaved writes is a prefix of them. | P | As U4, after the writer is killed. |

## Names, attributes and locks
| Id | Promise | Source | Broken when the record shows |
|---|---|---|---|
| D27 | Create, link, rename and unlink are atomic, durable, applied once, and visible everywhere when they return, across directories too. | R P S | No single order of the calls explains every answer and the final tree. |
| D28 | `O_EXCL`, `RENAME_NOREPLACE`, and the same `rename` on two machines, have one winner. | P S | Two succeed, or none. |
| D29 | Symbolic links are so too, whether they are read or followed. | P | `readlink` or an open gives a target that had been replaced. |
| D30 | Changes of times and extended attributes are so too. | P S | A later look gives an older value. |
| D31 | A right that is given or taken away (mode, owner, ACL, a directory above) is so on every node when the call returns. | P Sec | A later open or `stat` on another node goes by the old right. |
| D32 | A former owner keeps no rights through a descriptor, on a node that was paused too. | P | Its `fchmod` succeeds after the `chown` returned. |
| D33 | `..` and `getcwd` follow a directory that another node has moved, before that `rename` returns. | P S | They give the old parent or path afterwards. (Exceptions in S.) |
| D34 | A listing shows each name that lasts through it exactly once. | P S | Such a name is missing or doubled, or a name is shown that was never there during it. |
| D35 | A file that is renamed into place is whole, whether it was closed first or not, and has the mode that it was given before. | P | A load finds no file, a part, a mix, the wrong mode, or a version replaced before the open began. |
| D36 | Concurrent moves make no directory loop, and `rmdir` never takes a file with it. | P | A directory or a created file is missing from the final tree. |
| D37 | A file that is removed or replaced while open on another node stays readable there, whatever the cleaner does, through an absence of up to ten minutes. After that it is right or gives `ESTALE`. | P S | A read through the old descriptor fails or gives other bytes. |
| D38 | `flock` and `fcntl` locks exclude across the cluster and through a manager's death. Unlocking saves. | R P S | Two increments of one value under the lock both succeed, or a holder reads an older value. |
| D39 | A read or write under a lock that was lost fails, through any descriptor; it is never applied over another holder's, nor dropped silently. | P S | The same, with the holder paused or cut off. |
| D40 | Locks on ranges, shared or exclusive, conflict when they should and only then. | P | Two conflicting holders at once, or a refusal with no holder. |
| D41 | A lock is released within seconds of its holder's death. | P | A waiter waits over 10 s after the death. |
| D42 | A read ends, however often others change the file. | P | A read does not end. |
| D43 | Programs run from a mount unchanged, but for the differences that S lists; limits are as stated (255 bytes, 65,000 links, 4,096 locks, 128 KiB of attributes). | S | An answer differs from a local disk's, and S does not list it. |
| D44 | A write clears setuid bits and `security.capability`; the mount is `nosuid,nodev`. | S Sec | The bits remain after a saved write by an ordinary user, or have power. |

## Faults
| Id | Promise | Source | Broken when the record shows |
|---|---|---|---|
| D45 | No call fails on a node that has not itself crashed, except `ENOSPC` on a full cluster, and `EIO` for lost data or a lost lock. Calls wait; they do not fail. | P S | Any other error, or a signal. |
| D46 | When one node dies or goes silent, no call on another waits over 5 s. | P R | Such a call. |
| D47 | That holds on disks that are 85 to 90% full, and no save fails while the live data fits on the nodes that are up. | P | Such a call, or `ENOSPC`. (Known bug: 5.8 s and 13 s.) |
| D48 | That holds when one machine is sick: it drops large packets, 30% of packets or all TCP; its disk hangs, fails or is damaged; it keeps crashing. | P | Such a call. |
| D49 | A sick machine's duties move, status says what is wrong, it returns by itself, and it can have no healthy node quarantined or its lease ended. An overloaded one is never taken for sick. | P O | A healthy node loses a lock, or is listed as sick; or the verdict stays bad after healing. |
| D50 | A clone of a running node's directory is refused for good (status 78), and the real node keeps its lease. | P O | The clone serves, or the real node loses a lock. |
| D51 | A clean stop costs next to nothing, and a call that needs nothing of a dead node waits at most 500 ms more. | P | A longer wait, on a quiet host. |
| D52 | A reboot rebuilds nothing that is still there. | P O | Repair moves data for a node that is back within `lost-after`. |
| D53 | After any faults have healed, every call returns, every node can save, and the cluster returns to `ok` with no operator, also if a node is gone for good. | P O | A call that never ends, a node that exits or does not start, or a verdict that stays bad. (Known bug: disks full of metadata.) |
| D54 | A node that returns with a damaged disk catches up before it votes or answers; a sound disk keeps all that its node acknowledged. | P | As U9. |
| D55 | A program that waits for the cluster can be killed, and that harms nothing. A handled signal ends a wait for a lock at once, and other waits after 10 s, but not a `write`, a `close` or a change. | P S | The process outlives `SIGKILL`, or another row is broken afterwards. |
| D56 | A drained node holds nothing that is needed; forgetting a dead node harms nothing, and is refused if it would lose data. | P O H | Any loss after drain, stop and wipe, or after `forget`. |
| D57 | Changing the key in three steps stops and harms nothing. | P Sec | Any error or long wait meanwhile. |
| D58 | A full cluster harms nothing that is saved. Reads and deletes go on, the writer gets `ENOSPC`, and writing resumes once space is freed. | P S O | A loss; a read or delete that fails or hangs; a save that succeeds and is not there; `ENOSPC` long after space is freed. |
| D59 | A node never takes more of its disk than its `capacity`, except for the copy of a shard that cannot work without it, nor more memory than `cache` and 300 MiB. | P O H | Its directory or process is larger. |
| D60 | A disk that something else has filled stops no save, also among three nodes. | P O | A save fails or hangs. |
| D61 | Under the package's service no save lands in the bare mount point, programs can save during shutdown, and a machine boots without its cluster. | P O | A file in the bare directory; a failed save; a boot that hangs. |
| D62 | No call, however much it covers, costs its node the lease; a request that crashes its manager is given up with `EIO`. | P S | A lock is lost with no fault; a request that goes round for ever. |
| D63 | Wall clocks do not matter. | P O | Any row is broken after a jump of the clock. |
| D64 | The verdict of status is true: `ok` means writable and fully redundant, `unavailable` that nothing is known to be lost; `fsck` is clean on a sound cluster. | O H | `ok` while a save fails or D18 is broken; `lost` while everything can be read. |
| D65 | Machines can be started in any order after a power cut; a mount left by a crash is cleared; a machine with a new address or an empty directory rejoins. | O | A node does not mount. |

## Security
| Id | Promise | Source | Broken when the record shows |
|---|---|---|---|
| D66 | Nobody without the key reads or changes data, or stops a node with anything short of a flood. Traffic is encrypted, and cannot be replayed. | Sec R | Plain text on the wire; a stall, a crash or a change after a stranger's traffic. |
| D67 | An ordinary user of a member cannot get round permissions or ACLs, run operator commands, or stall other users' machines. | Sec O | Such a call succeeds; a call on another node waits over 5 s because of that user. |
| D68 | `--http` is off unless asked for, changes nothing, and shows no file names. | Sec H | A file name in an answer. |
| D69 | A node refuses a key file that others can read, never logs a key, and refuses a peer or disk of an unknown format. | Sec O | It starts; the key is in a log. |

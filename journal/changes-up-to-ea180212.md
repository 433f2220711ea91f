# What had changed between 0.1.0 and ea180212

This was the changelog of that commit. It lists each fix with its cost, and most of that concerns the old mount, which has gone.

## Upgrading
**The wire and disk formats have changed, with no conversion.** Nodes of this version cannot join a cluster of version 0.1, and refuse its data directories.
Copy the files out with 0.1, and into a new cluster with this version. The same holds for builds between the two. The wire format is now 5 and the disk format 4, and a disk with a lower number is left untouched.
**Earlier unreleased builds have used those same numbers for other layouts, and nothing detects that.** Never mix such builds, nor start this one on their data directories.
The package now listens on port 274, which an ordinary user cannot take. A node that is not root, or runs on Linux before 6.6, refuses to mount unless it is given `--risk-wrong-answers`.

## Added
- Status has a new verdict, `lost`, which lasts through restarts until the missing disks return or an operator accepts the loss. Reads of lost bytes fail with `EIO`.
  The metric is `larkfs_cluster_data_lost`.
- `larkfs accept-loss` names the files that have lost data. With `--yes` it lets the cluster carry on without that data.
- A machine with a sick link, a hung or failing disk, or a crash loop is quarantined. Its duties move, its data is rebuilt, and status names it.
- `larkfs protect-mount-point` makes the mount point refuse writes while nothing is mounted on it. The package and the service run it.
- Under systemd, the boot waits up to `boot-wait` for the mount, and programs can still save during a shutdown.
- A node refuses to start from an empty data directory if `/etc/fstab` lists a disk for that directory and the disk is not mounted.
- Two programs that wait for each other's `fcntl` locks get `EDEADLK`, if one shard manages the files.

## Changed
- `capacity` now covers a node's metadata and logs too. Writers get `ENOSPC` at that limit, and deleting always works.
- `df` counts only the machines that are up, and status says `full` whenever `df` shows 100%.
- Status counts a machine that is down for as long as anything depends on it, and says `degraded` while a replica of metadata stays behind.
- If more than two machines come up with empty disks together, they get no duties until their disks return or an operator runs `larkfs accept-loss --yes`.
- A node whose data directory is a clone of a running node's exits with status 78, and no longer disturbs the real machine.
- After a lock has been lost, its holder can change no file until it has let go, and its machine's other programs do not get that lock. A lock that nobody else took during a pause is given back.
- The holder of a lost lock gets `EIO` or `SIGBUS` for whatever has been changed since, in any file. Programs that only wait for that lock, or only share a log with its holder, lose nothing.
- A lock that has gone with a `close` no longer refuses a call that does not wait.
- Giving up a lock first saves what its holder has written, in any file.
- A killed program ends only once its writes are saved, unless their saving stands still.
- A store to a mapping gives the file new times, even if it changes no byte.
- SQLite in WAL mode, and LMDB, get `ENOLCK` on a second machine.
- On a cluster that is nearly full, `write` saves before it returns, and so reports `ENOSPC` itself. After writes have been dropped, `fsync`, unlock, `rename` and `link` of that file fail.
- `larkfs accept-loss` also works when most of the council's disks are gone, and after a restore from backups. It then restarts every node.
- `larkfs drain` and `larkfs forget` go by what a node really holds, and wait or refuse while other data is out of reach.
- A clean stop waits for as long as writes are being saved, and the node ends with status 1 if it gives any up.
- `accept-loss --yes` does not accept a loss that a machine which is off may undo, until that machine is named with `--gone` (L46).
- `fsck` and `accept-loss` exit with 2 if they could not name every file that is known to be unreadable.
- The capacity in `df`, in status and in the metrics no longer includes drained machines.
- A node stops if its data directory or one of its files is deleted or replaced. It refuses a key or a directory that another user owns, and a directory that was made on another machine until the operator has said that it was moved.
- A member starts whatever answers at its `--join` addresses. Use `--new` only once.
- The scrub resumes after a restart, and also checks the store's own tables.
- A file whose writer has crashed or is away with unsaved writes cannot be renamed or linked until one `fsync` of it has failed, and even then replaces no other. Until then no directory above it can be moved, and the node's log names the file. `touch` accepts the file as it is.
- After a power cut or a restore, status is `degraded` and then `settling` until all data has been verified and all names compared. Files that a restore has left without a name go to `/lost+found`.
- `larkfs accept-loss` replaces a shard whose copies are all gone. Of two clusters that it has made out of one, the smaller stops when they meet.
- Messages go round a path on which connections stall, and status names its ends.
- `umount` stops the node with status 1, so that systemd starts it again. `larkfs warm` skips holes.
- Each node has a second, reserve guard process. The package holds the mount's programs while the machine sleeps.
- `larkfs-lab bench peak` saves and reads with the calls that real programs make. `--plain` gives the earlier workload.

## Faster
- Programs that save in many small writes wait about a third less at the peak.
- A `chmod` or a change of times just before `close` is saved with the file's data, which spares such a save one round of replication.
- Read-ahead looks further across the files of a directory, and follows files that are read in no order.
- Hundreds of nodes can cache one large directory. `chown` and `rmdir` call only the nodes that have seen the file.
- A machine that is loading files holds up other machines' saves a little less, and reads about 4% more slowly meanwhile.
- A node with a large store starts sooner, and needs under a third of the memory to do so.

## What the fixes cost
[journal/cost-of-fixes.md](cost-of-fixes.md) has the measurements, and each entry in [journal/bugs](bugs/README.md) its own cost. Measured together, the fixes make a save in calls of 4 KiB take nearly twice as long, and work on small files a tenth to a half longer.
The peak's save p99 went from between 175 and 317 ms to between 199 and 595 ms, on a noisy host. These are the costs of the earlier fixes.
- The kernel keeps no names or attributes, so a `stat` or a walk of a tree takes about eight times as long.
- Small reads, small writes and stores to mappings take about twice as long. While a machine has a writable mapping, its small reads take longer still.
- AIO carries out one request at a time for each thread. On a nearly full cluster, each `write` takes a commit.
- A program waits in `exit` for its saves, and cannot be killed there while its machine is cut off.
- A large read of a file that never stops changing may hold that file's saves up for seconds.
- Overwriting an existing file, and each first write after an `fsync`, take one more commit: about half as long again for a small save. That write waits while its machine is cut off.
- While a node is away, its guard may trace the programs that use the mount. A truncation waits for each machine that has the file open.
- Among three nodes that are short of room, data that the cleaner moves has two copies until it is rebuilt.
- A third machine that comes up without its data disk gets no duties until `larkfs accept-loss --yes`.
- After a machine has died, the files that it was writing cannot be renamed or linked until `sync` or `touch` has been run on them, even if nothing was lost.
- Stores keep fragments that have been moved, on up to 12% of a disk, so that backups taken in turn are whole. That room counts as free, except after a restart.
- SQLite in WAL mode saves each commit before it confirms it, also with `synchronous=NORMAL`.

The costs of the latest fixes follow. **None was measured, unless it says so,** and what was measured ran on a busy host. No benchmark has been run since these fixes.

Speed:
- A log that is written now and then takes three commits for each save, where it took one (B9).
- Each `open`, `close` and lock looks at its caller in `/proc` once or twice more. While a lock is lost, so do reads of whatever has changed (L29, S7, W21, W24).
- A killed program with unsaved writes takes as long to end as one that exits: up to 2 s on a machine that is cut off, and 5 s if its shard is down, where it took 250 ms. A reviewer measured 1.7 s for the first, and 3.3 s on a full cluster (L28).
- A truncation or a first write takes one more round trip if other machines are writing the file, and up to 3 s if one has just died or has a killed program's writes (L28).
- A lock call that is refused takes three more round trips, and up to 2 s if the holder's node has just fallen silent. It was measured at 14 ms, and at 0.1 s beside 32 programs that polled (W22).
- A write through io_uring takes a commit of its own if its file may have no descriptor left to close (L29). An append that the ring shows no longer does (W18).
- A truncation that meets a notice of growth asks for the file's size once more if the first question takes over 250 ms (W32).
- A truncation to the middle of a cached page waits for the guard, however slow that is (W25, L31). An `msync` after a store that changed no byte takes a commit (W23).
- Lengthening a file that is open for reading takes a trip to the guard, and so does making a hole in one that may be mapped. With a store before each call, they were measured at 15 ms and 6 ms, where they took 5 ms and 3 ms. Such a hole raises no `inotify` event (L32, L33).
- Each call of a program that the guard holds takes two more requests of `ptrace` (W17).
- A `rename` or `rmdir` whose directory another machine has just moved or removed takes up to two more round trips. If that happens twice to a `rename` whose caller the node cannot see, it gives `ESTALE` (W27).
- Each reading of a caller's memory takes a second short-lived thread (S8). A change that takes effect after its caller has been killed takes one more notice to the kernel (W34).
- A change across shards that was under way when its manager went silent may have to start again (H22).
- `fsck` and `accept-loss` ask every shard for its records of losses, and may walk the tree three times (W31).
- `fsck`, `accept-loss` and `where` take an empty commit for each name, and fail for a shard that cannot commit. `fsck` was measured at up to twice as long (L38).
- A read of over a mebibyte takes twice as long to fail at lost bytes. If it has waited for bytes that were out of reach, it fetches all of them again (W36, W43).
  `accept-loss` asks to be run again if a machine that some file needs did not answer during its walk (W38).
- With `--risk-wrong-answers`, each write that extends a file waits for a save. Streams of small writes were measured at up to 19 times as long (L27).

Availability:
- A machine that is cut off takes writes only to files that had unsaved ones already, or that it has just made. Other writes wait (B9).
- A directory above a dead machine's unsaved file cannot be moved until somebody has dealt with that file (W19).
- While a program that has lost a lock has a changed file open, no program on its machine can map that file (W24). Unlocks can give `EIO` for stores that another program has lost (L30).
- After a lapse, a live program can lose its unsaved stores if another writer of that file on its machine has been killed. Its `close` then fails (L23).
- While a node is away, programs that have another user's file open are traced too (W4). To finish a program's `write`, the guard puts 40 bytes of code in that program's copy of the vDSO. On processors other than x86-64, such a `write` is cut short (W17).
- An `exit` waits for its stores for as long as their manager is away, and the programs that map that file may be stopped meanwhile (L12).
- A user who has over 512 MiB of writes waiting on one machine has further ones copied twice, and gets `ENOMEM` from `sendfile` and asynchronous writes (S8).
- A disk whose margin a repair has taken accepts no new metadata until files are deleted (B4).
- Moved fragments now stay for good on up to 12% of a disk, and so may the bytes of deleted files. After a restart they count as used, which was measured at 11 to 14 s and can last six hours (L18, B3).
- After a restore, `accept-loss` waits for up to ten minutes while files are copied back (L18). A third container whose host has booted without its data disk gets no duties until `accept-loss --yes` (L21).
- A program that has LMDB or SQLite in WAL mode open gets `SIGBUS` once stores to their shared memory have found no room. Others get `ENOLCK` until it has gone (L37).
- A start from a backup or a drained disk can take 2 s longer. If it is from a history that a restore of all machines has left, it waits for an operator. Hellos have one more flag, and their answers two (L34).
- After a restore or a move of its data directory, a node reads its whole store once, and status is `degraded` for that long (L35).
- A clean stop, and so a shutdown, can take about ten minutes. systemd shows the service as failed after one that has given up writes (L36).
- An unlock waits for other machines to drop their pages of each file whose stores its machine has just saved for a mapping with a closed descriptor, even another program's (L39).
- `df` shows too little during a drain, so that a nearly full cluster can say `full` and refuse `fallocate` (B13). Three or four serving machines are `degraded` while drained ones make them five (B14).
- While a hole is being made in a file that may be mapped, an ignored signal can interrupt the program's other threads. If the guard is killed or paused just then, the call gives `EIO` although it has made its hole (L33).
- If a file is closed while stores to it wait for room, the next unlock of each program that may have mapped it gives `EIO`, even if they are saved in the end (L30).
- A file that is all hole shows one block while it is mapped and open for writing. `tar --sparse` can warn that a file with unsaved stores has changed (W29).
- A node that has restarted itself after an upgrade still runs the old program, under the process name `exe` (H21).
- If a new replica stops just as it joins a group of three, that group waits for it or for the one that it replaces (H18).
- With `--risk-wrong-answers`, a `write` at the end of a file can give `EINTR`. That was measured in 39 of 360 commands that raced for one name (L27). While a lock is lost there, new orphans and services can get `EIO` (L24).

Formats, all within wire format 5 and disk format 4:
- Each inode has three more numbers, and each change and intent one (W24). Each fragment's entry in a store has a rank (L18), and a node's record in the council a depth (L21). The mark of a loss has lost a flag (W19).
- The wire has the new requests `FinishCloses` (W22) and `SaveAbandoned` (L28), a commit that expects a version (L28), and puts that may take a disk's margin (B4). A store can be told to take back moved fragments (L18).
- On the wire, a `rename` or `rmdir` can name the directory that it must remove (W27).
- The wire has the new request `ListLosses` (W31). The data directory has the empty file `fragments.check` until a restored store has been read (L35).
- The notes of locks in `/run` have more fields, and older ones are still read (S7, L24). The data directory has a copy of them, in the file `locks` (L24).

## Fixed: lost data and false reports
[journal/bugs](bugs/README.md) has the latest of these in full, under the ids that are given here.
- Writes could be dropped while `fsync`, `close`, an unlock or a `rename` succeeded, and a program with threads could exit before its output was saved (L1 to L3, L22).
- A call that had failed, or whose program had been killed, could take effect later, over another machine's save (L4, L5).
- Two machines could hold one lock, and a lock did not protect other files. SQLite and LMDB could lose commits (L6, L9, L10, L24, L25).
- AIO and the flags of `pwritev2` could truncate, shuffle or overwrite saved data (L7, L8, L27).
- An unlock could succeed although its program's stores or writes to another file had been dropped, also if it had unmapped that file first (L30).
- With no fault, a killed job's writes could land on its second run (L28), and a program that had a file only in an io_uring could exit before its writes were saved (L29).
- Lengthening a mapped file, or punching a hole in it, could have zeroes saved over another machine's write (L31, L32), or lose the stores that were made there before the call returned (L33). A program could exit with its stores unsaved as their manager changed (L12).
- A mapped page could undo other saves, be left unsaved, or be saved as zeroes (L11 to L14).
- Mounting a data disk late, draining, forgetting, cloning or restoring machines could destroy data or put it out of reach (L15 to L21).
- A user's `rename` or `chmod` could take effect after the right to it had gone (S1).
- Status could say `ok` with three members of a group in one zone, and `safe` while a store was still closed (B1).
- A restore from backups of different ages could leave a file with no name, or with two and one link (L18).
- A file that was moved while machines were being backed up in turn could be whole in no backup (L18). The cure also covers long rounds, and nodes that restart during them or are not restored.
- After a restore of all machines, one later backup or one drained machine stopped the cluster, and the advice in the log gave up all saves since (L34).
- Later directories that were put back one at a time after such a restore could be taken for old ones, and have their metadata set aside (L34).
- A backup that had been read while its node ran, or put back only in part, was believed. Status said `ok`, and new images on two other machines then lost files (L35).
- A clean stop gave up after 20 s although its writes were being saved, and exited with 0 (L36).
- SQLite in WAL mode could lose a confirmed commit as the cluster filled up (L37).
- Two machines that were put back to snapshots from before the cluster grew could serve old files beside the real ones (L40).
- `accept-loss --yes` gave up files whose machine was only switched off, and `forget` then agreed to give up that machine's disk (L46).
- While a machine was cut off from some others, `fsck` could call sound files dangling, and `accept-loss --yes` then removed their names (L38).
- A read of over a mebibyte could show two versions of a file if some of its bytes were out of reach as it began (W36).
- Killing a program could drop a live program's stores to the same mapped file, with `EIO`, although all that it had left was saved (L44).
- When the council was gone, `--gone` with a word that was one node's id and another's name gave up both (L50).
- A container's first process got `ENOSYS` from a call in which it was held, if it was sent a signal (W17).
- A write that another thread's `close` had overtaken could land on a save that was made after its program had ended (L49).
- `accept-loss` exited with 0, and could say "no loss", when it had failed to check the files. It now exits with 2 (W45).
- A change through io_uring could be allowed by a capability that its thread had dropped, if another thread ended just then (S9).
- A program with no handlers got `EINTR` if it was suspended after waiting for ten seconds (W40). It is now suspended when its call has ended.
- The next holder of a lock could read an old value from its mapping, and so undo an update, if the last holder had closed the mapped file's descriptor (L39).
- After a restore, `accept-loss` could name files as lost while they were being copied back (L18).
- Containers whose hosts had booted without their data disks were taken for new images (L21).
- A live program's unsaved writes were dropped with those of another that wrote the same file, and was killed, lost a lock or found no room (L26).
- Status and `fsck` could say "safe" after files had been lost.
- Files could be lost when several machines booted without their data disks and later got them back.
- A save could land on the local disk under the mount point, where the next mount hid it.
- A program that had lost its lock could overwrite the next holder's data through another descriptor.
- A store to a mapping could undo a truncation.
- Writes that were answered during a clean stop could be dropped.
- `copy_file_range` into a descriptor with `O_SYNC` was not saved.

## Fixed: wrong answers
- Names and attributes could be stale for 50 ms, and a user could stretch that to read behind mode 700 (S2).
- `open` with `O_CREAT` could give `ESTALE`, `tar` could see a finished directory change, and `touch` could go back in time (W6).
- A short `writev` append could be interleaved, and a `rename` through io_uring could have two winners (W9).
- Mappings, sizes, positions and `getcwd` could be old amid truncations, during a long pause, after sleep, after `umount -l`, or with the guard dead (W2 to W4, W8, W13 to W15).
- Machines with one name that swapped addresses gave `lost` and `EIO` (W7). A long `read` could see two versions, and a removed directory gave `ESTALE` (W12). `getxattr` could give an old ACL (W16).
- Appends through io_uring were refused amid another machine's (W18).
- `fsck` and `accept-loss` missed lost files that were moved during their walk (W31). `df` offered the disks of drained machines (B13), and status said `ok` with one of five drained (B14).
- `accept-loss` could advise deleting sound files whose machines had not answered (W38). After a large loss among hundreds of nodes, it and `fsck` would name no file (B15).
- A program that only waited for a lock got `EIO` when another on its machine lost that lock (W21). A file's `ctime` could go back (T4).
- `sendfile` could give zeroes while one machine truncated a file and another appended to it (W25).
- A directory that one machine moved, just as another replaced it by `rename` or removed it, was shown empty on the second (W27).
- After `ftruncate` of a file with unsaved stores, `sendfile` and an append's position could go by the old size, if another program had opened the file meanwhile (W32).
- A lock that was granted just as its lease ended made its holder get `EIO` for files that nobody had changed (W26).
- A `read` into a shared mapping could give `EBADF` when another program closed the mapped file (W28). `tar --sparse` archived zeroes for a file with unsaved stores (W29).
- The holder of a lost lock could read what the next holder had changed (W24), and a lock could outlive its `close` (W22).
- A second `rename` of a directory published a file that lacked writes (W19). A file that had only been opened was held back after its machine died (B9).
- The guard's tracing cut writes to pipes and sockets short (W17). `getcwd` gave an old path on a dead node, and a new owner got `EPERM` on one that was away (W4).
- `sendfile`, `copy_file_range` and mappings could stop short on a node that was stopped or cut off, and could show zeroes that nobody had written. They now wait.
  Two rare races give `EINTR` or `SIGBUS` instead, and are listed as known bugs.
- `lseek` and `fstat` could, very rarely, give a size from before another machine's change.
- `..` and `getcwd` did not follow a directory that another machine had moved, and calls in that directory could give `ESTALE`.
- A file's former owner could still change its mode from inside a user namespace.
- Setuid bits and file capabilities could survive a write, and changes to special mode bits or to a file's group did not reach other machines' kernels.
- `link` could give `ENOENT` for a file that had a name, and a rename between two links of one file could give `EACCES`.
- `SEEK_DATA` skipped bytes that had been stored through a mapping.
- A directory's times and size could lag by several seconds when its manager failed.
- A lock that was taken just after a pause could be lost.
- If a program was killed in a call that changed a file's size or owner, its own machine could go on using the old one, so that `sendfile` ended early and loads gave `SIGBUS` (W34).

## Fixed: stalls
- A cluster did not start after a power cut if its addresses had changed, if one disk hung, or if a stranger answered at a seed's port (H2, H5, S3).
- A read, an append or a lock could wait for ever (H1, H3, H9, H10), and one waiting `rename` could freeze a healthy directory (H4).
- A read of a file that others kept rewriting began again whenever the cleaner moved a part of it, and so might never end (H9).
- A user could take a node's memory by opening directories (S5), and a disk that others had filled could stop its store for good (H8).
- A node could not start from a live backup, on a disk that others had filled, or with a bad sector in its identity (H6), and a user could keep it from its port (S6).
- Saves waited for as long as one path dropped large packets (H7), and for 24 s behind a silent guard (H11). Deep trees could cost a node its lease, and stall all moves of directories (S4).
- Saves got `ENOSPC` while there was room: among three nodes, after a cut, or with unequal disks (B2, B3). Repair could go on for ever on disks that were 60% full (B4).
- On full disks, stripes that one disk had refused kept their room on the others, until saves got `ENOSPC` (B5).
- A read of data that the cleaner had moved waited up to 10 s for a hung disk (B5). A repair waited although the room that metadata keeps free on other disks would have done (B4).
- Losing a node cost readers of hot tiles up to eight times its share (B6), and a congested network could cost healthy nodes their seats (B10).
- Every call on a file could wait for ever, if its last reader closed it amid appends and truncations (H16).
- When a manager went silent while a node was filling a mapped page, its shard could stall for 25 s or more, and that node lose its lease (H22).
- A busy machine with many open files that others were writing could fall ever further behind, hang its calls on them, and lose its lease again and again (H23).
- After a machine had stalled, its calls on a file could hang for good, if it was appending to that file and reading its pages while another machine truncated it (H34).
- A `rename` or `fsync` never ended while another machine kept writing that file over a busy or slow link (H24).
- Punching a hole in a mapped file could hang beside another machine's writes, or for as long as programs kept reading the mapping (H19, H20).
- A node could not restart itself once an upgrade had replaced its program (H21). A killed node never ended if it was reading a `writev` from a mapping of its own mount (S8).
- A shard of three replicas could lose its majority for good to one lost disk (H18). A program that the guard was holding could keep another from being killed (H12).
- A user could stall his machine's node with descriptors or locks (S7), and take its memory with waiting writes (S8).
- One `close` of a file with very many small writes could freeze node after node.
- A large read of a file that kept changing never returned.
- A large read of a file that had just been saved could take minutes, if other machines stalled meanwhile (H30).
- After a death on nearly full disks, saves could fail with `ENOSPC` for ten minutes.
- Two programs that both upgraded a shared `flock` waited for ever.
- A replica of a large, busy directory never caught up.
- With many machines off, repair filled the links without rebuilding anything.
- A bad sector or a truncated database made a node crash at every start.
- A call could wait for 6 s if the connection that carried its reply had failed.

## Known to lose data
Some cases remain. The README lists them first among its [known issues](../docs/known-issues.md).

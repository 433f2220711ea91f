# The simulator restores disks and loses the council

## The problem
The random runs destroyed one disk at most. Restores of several, and the loss of the council, were tried only in directed tests, on a quiet cluster.

## What was built
`larkfs-lab sim --disaster` (`lab/sim/src/disaster.rs`) backs each machine up at a random moment, under load and amid the seed's faults. Then all disks are put back, once or twice; or some are, beside machines that run on; or most seats are emptied.
A third of the restores are snapshots. In half of the seeds more faults strike while the cluster comes back, each just after an operator has begun `accept-loss --yes`. The operator then runs that command until status says `ok`, four times at most.
It is an option, so that the other seeds keep their histories. With `--retire`, a node is drained during the backups.

The ordinary checker would take a restore for lost saves. So its history ends at the disaster, and other users (`archive.rs`) write each file once, and then only move or delete it. These are judged:
- No file has a wrong byte, and none is unreadable unless the command named it.
- After a restore, every file that was saved before the oldest backup and not deleted has a name and is whole. Naming it is not enough, unless something had filled a disk.
- After emptied seats, every file from before the last calm is whole, or was named, or its shard is a placeholder.
- What is saved afterwards outlives a power cut.
- No inode number is given twice, no file that is begun after a disaster points to a segment from before it, and no lease is held by two processes.
  The exception is a council that starts by itself from backups: it cannot know what it gave out after them, and repeats leases. Addresses have a random part for that reason.

It does not try cramped disks, which keep no remnants, nor judge the files that are saved while the cluster comes back, except for wrong bytes.

## What it found
Of the first 600 seeds, 78 and 294 lost a file. In both, some machines had been restored, and [only the others had its remnants](bugs/L18-the-council-is-gone.md#long-rounds-restarts-and-machines-that-run-on).
That was traced in the first, and both pass with its fix. In 430 the command waited for a node whose machine had been restored from before its new image. That is right, and the guide and the simulated operator now name it with `--gone`.
`make test` runs thirteen seeds.

## Review
A reviewer ran 150 new seeds from 5000 with all of those cures, and 24 more with `--retire` on clusters of other sizes. None failed.
Of 100 from 8000, 8063 did. Its operator named a machine as gone that had died before it could join, and went on doing so when the command said that it knew none of that name. The operator now leaves such a name out, and the seed passes.
Seed 294 has another history now. A build that had `take_back` and no later cure still passes it. There the lost file's shard finds three segments lost, and has one back half a second later, before the rest are accepted. So its cause is inferred to be that of 78.

The verdict is strict about wrong bytes, and about old files after all disks were restored. It is weak in these ways:
- A file that the command names, and that then comes back, is not counted against it. Only directed tests judge that. The simulated operator also waits for the shards for longer than the real command.
- Any seed that fills a disk may lose any file, if it is named. After a restore of just two machines, which parity covers, only files from before the oldest backup are judged.
- The operator names with `--gone` whichever node the command waits for, and three failures of the command go unreported.
- It does not count a file's names, nor look for deleted files that have come back.

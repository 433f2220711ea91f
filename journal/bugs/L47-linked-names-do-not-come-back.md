# L47: A name that was made by `link` does not come back with its shard

**Found by** a tester of the operator's tools.

**How it showed.** Files were published in other directories by `link` and `unlink`. Six machines of nine were given up, so that a few shards had no copy. `accept-loss --yes` removed the names of those shards' files
from sound directories, as `dangling`. All the machines came back, and the command was run again. Status said `ok`, but those files were in `/lost+found`, as `0-INODE-`. Their bytes were right.
It showed in two runs of two, and in two more on twelve nodes. Files that had been published by `rename` got their names back in two runs of two.

**Cause.** An inode remembers the name that it was made with or moved to (`shard/src/links.rs`), and not one that it was given by `link`. So the dangling name was the only record of it.

| Option | |
|---|---|
| An inode remembers a linked name too | It saves one name of each file, and costs every `link` a record. Rejected |
| Names that lead into a placeholder stay, and give `EIO` | `rm -r`, `rsync` and a restore from a backup all look a name up before they replace it, so each would fail. Clients, `unlink` and `rename` would have to learn of inodes that do not exist. Rejected |
| **The directory's shard keeps a record of each such name that it removes** | Users see what they saw before. Chosen |

**Fix** (`operator/names/withheld.rs`). Before names are compared, those whose shard is no longer a placeholder are put back, where the directory still exists and the name is still free. The comparison then mends any link count.

**Tests.** `what_lay_below_a_lost_shard_stays_within_reach_and_the_rest_returns_with_its_disks` now has a file with four linked names, and fails without the fix. `operations/linked_names_return.py` runs on real nodes.

**Cost** (reasoned). One record for each name that is removed, for good if the shard never returns. One more call to each shard after a cold start. The shard key `g` is new.

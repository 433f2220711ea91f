# L47: A name that was made by `link` does not come back with its shard

**Found by** a tester of the operator's tools.

**How it showed.** Files were published in other directories by `link` and `unlink`. Six machines of nine were given up, so that a few shards had no copy. `accept-loss --yes` removed the names of those shards' files
from sound directories, as `dangling`. All the machines came back, and the command was run again. Status said `ok`, but those files were in `/lost+found`, as `0-INODE-`. Their bytes were right.
It showed in two runs of two, and in two more on twelve nodes. Files that had been published by `rename` got their names back in two runs of two.

**Cause.** An inode remembers the name that it was made with or moved to (`shard/src/links.rs`), and not one that it was given by `link`. So the dangling name was the only record of it.

**Attempts.** None yet. An inode could remember a linked name too, which would save one name of each file. To save all, names that lead into a placeholder would have to stay, and users would need a way to remove them.

**Test.** `operations/linked_names_return.py`, which is marked as a race.

**Cost.** None, since nothing was changed.

# Truncating a file of very many extents

**Problem.** A disk image or a database has an extent for each scattered write. Truncating it, or punching a hole, removed
them all in one Raft entry: that stalls five nodes, and past a point fits in no message. Deleting was already done in parts.

| Option | |
| --- | --- |
| Truncate in steps from the end (6fb6bec) | Small. But readers see sizes that nobody set, a client that dies leaves one for good, and it does nothing for holes. |
| Give the file a new extent map, and reap the old | Only for a size of zero, and every segment's pointers name their inode. |
| **Record the hole, and clear it afterwards** | Chosen. |

The change cuts the extents at the hole's edges, removes up to 512, and records the range that is left (`shard/holes.rs`).
Views skip that range, so the change is atomic. The manager clears it 512 extents at a time before it answers, and before any
other change to that file; a new manager finishes what it finds. The cleaner needs to know nothing: a pointer that it moves
stays inside the hole. An ordinary truncation is still one entry.

Left as it was: a commit that *overwrites* many small extents removes them in its own entry. That is bounded by the commit's
bytes, and is refused if the entry would pass 32 MiB. That turned out to be a serious mistake, and the recorded hole has since
become a special case of pending writes (`shard/pending.rs`, [bounded-work.md](bounded-work.md)).

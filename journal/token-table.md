# Costs that grew with the cluster: the token table and announcements

## One bit for each grant
**Problem.** The manager kept a record of about 100 bytes for each grant, and stopped granting at 500,000. So 400 nodes that cached 1,250 files of one directory
ended all caching in that shard. The aim is 400 nodes with 20,000 files each, which is eight million grants, or three times as many with names and pages.

| Option | Memory for eight million grants, by calculation | Verdict |
|---|---|---|
| Raise the bound. | 800 MB | Too much for a workstation. |
| Recall the oldest grants when the table is full. | 50 MB | The nodes would evict each other for ever. |
| A list of eight-byte grants for each token. | 80 MB | It needs no other change, but is still 250 MB with names and pages. |
| **A bitmap of holders for each token.** | 4 MB | Built (`manager/grants.rs`). |

The difficulty is that a surrender can be overtaken by a new grant of the same token, and a bit does not say when it was set. The table keeps two upper bounds instead: the last
grant of that token, and the last grant to that lease. A release is ignored only if both are later, and that is always safe. A recall is exact, because its token is withheld meanwhile.
A surrender used to name the serial of its grant, which may be minutes old and would nearly always be ignored. It now names the last serial that the node has seen from the shard.

The bound is now 500,000 different tokens, and a token that somebody holds is granted to everybody. Nothing is evicted at that bound; idle tokens come back after five minutes.

## Announcements go to those who have seen the inode
**Problem.** A `chown`, an `rmdir` and a move of a directory called every node on the shard's roll, and so did the deletion of a removed directory. All nodes are on the rolls of the shards
near the top of the tree. The holders of tokens are not enough, because a kernel uses owners and the names of directories long after their tokens have gone.

| Option | Verdict |
|---|---|
| Use the open lists. | They lack directories and `O_PATH` descriptors, of which the node never hears. |
| The manager remembers what it has shown to whom. | After any failover it knows nothing about old files, and those are the ones that `chown -R` meets. |
| **Both sides keep a Bloom filter of what was shown, and a new manager fetches the node's.** | Built (`manager/audiences.rs`). |

A filter has 16,384 bits and is never cleared, so it can only name too many nodes. The first announcement in each term still goes to the whole roll, and fetches the filters. A node that has seen
tens of thousands of inodes in one shard fills its filter, and is then told everything about that shard, as before.

The test is in `protocol/client/tests/client/costs.rs`: of eleven nodes, two are called for a `chown` and one for an `rmdir`, after a failover. Deleted files were already put only to the nodes that may
have them open ([open-lists.md](open-lists.md)).

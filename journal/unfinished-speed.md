# Speed and scale work that is built, and not yet in the product

## The problem
These changes were written and partly measured. None has had all of the simulator's seeds, the real cases and the drills, and several shift every simulated history.
The changes that were merged just before them broke five real tests, although their own tests had passed. So these are kept in main's history, by a merge that takes none of their files.
To go on with one, cherry-pick its commits. Each series has its own journal entry among them.

| Change | Commits | Its own gain | What it lacks |
|---|---|---|---|
| A shared log's last page is evicted first (N182) | `869582ba` | In the model, 228–502 appends in 10 s to about 660. | Real cases. |
| Ten shards share their replicas; status counts the spare machines | `322bbf3a` to `514406e6`; a coder for four parities in `4ab02274` | With 2% of 2,000 stores off, some shard has no majority in 5.5% of draws, where it was 43%. Data is no more available than before. | Seeds with faults, and an upgrade. |

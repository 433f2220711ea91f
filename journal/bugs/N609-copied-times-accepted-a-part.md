# N609: a writer's own `copystat` let an empty draft replace the good scene

Found by an independent record of clients' requests.

**How it showed.** A node crashed with a draft's writes unsaved, and came back. The writer, who had made no call that could tell it, gave the draft the old scene's times and renamed it into place. Only its later `close` failed.

**Cause.** Any new modification time cleared the mark of lost writes, so that `touch` could accept a file. But `cp -p`, `rsync`, `tar`, `shutil.copystat` and larkfs's own backup all set times, and mean nothing by it.

**Fix.** Only a plain `touch`, which sets both times to the present, accepts a file. The manager already knew that kind of change, since it needs other rights.

| Option | Why not |
|---|---|
| Refuse a `rename` while a descriptor on that machine has yet to hear of its loss. | One idle descriptor would then refuse every later job's rename, and `touch` would not free the file. |
| Refuse only if the renamer has that descriptor. | It is one more look at `/proc`. It also misses `render > draft; touch -r scene draft; mv draft scene`, where the writer has gone. |
| Let a given time accept only a loss that an `fsync` has reported. | Another program's `fsync` would open the hole again. |

**Cost.** `touch -d`, `-r` and `-m` no longer accept a marked file. The rule is the manager's, so it holds for a file once its manager is upgraded. A writer that itself makes a plain `touch` still accepts its file: nothing tells that from a user's.

**Tests.** `a_file_whose_writer_has_just_gone_gets_no_new_name_until_an_fsync_has_said_why`, and the case `own_times_publish_a_part.py`. Both failed before.

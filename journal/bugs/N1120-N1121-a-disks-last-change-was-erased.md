# N1120, N1121: a disk erased its last confirmed change after the others were restored

**Found by** an audit of the limits. It was the exception to L18.

## How it showed
A name was made, and one machine lost its power half a second later. The others were put back to an earlier snapshot. When that machine returned, it dropped the name without a word, although no other disk had it.

## Cause
A [timeline](../timelines.md) protects only entries that a disk knows to be committed. A follower hears of a commit within one beat, of 100 ms. But it saved that only with the next entry or checkpoint, which in an idle shard took up to 20 s.
Any later entry was overwritten, as Raft does with what was on its way at a power cut.

## It is still open
The cure below was built, in the commit "Save commits soon, keep undone changes, and notice a rollback with memory", and was taken out again, since it had not been tested enough. N1121 names what it would leave.
- Its own tests passed, and failed with their planted bugs. The 87 tests of the replicas and 60 seeds of `--disaster` passed too. Of the 439 simulated tests, 372 passed, and about 60 were not reached. A change to the replicas needs thousands of seeds.
- **Two tests of full disks in `history.rs` fail with the earlier saving of commits,** and pass without it. With five seeds each, `a_job_that_fills_a_shard_with_small_files_…` failed three times with it and once without, so that test depends on its seed in any case.
  `a_save_in_place_that_finds_no_room_…` failed twice with it, and never without. Whether the further frames of the log are the cause was not traced.

## The cure
Both parts are in `replica/src/group/undone.rs`.
- **A commit that no entry has carried to the disk is saved by itself,** after 100 to 200 ms. So a disk that has run for about 0.3 s after a change knows that it was confirmed. Its node then waits, and `accept-loss --keep` brings that history back.
- **A later change is copied to a file `undone.*` before it gives way** to a leap, whether entries, a snapshot or a dismissal bring that. The node logs the name, and never deletes the file.

| Option | |
|---|---|
| Wait for an operator whenever a leap passes over any entry | After a power cut under load, most machines have such an entry. Rejected |
| Set the whole store aside then | The same machines would all withdraw their votes at once. Rejected |
| Confirm a change only once its commit is on the disks too | Two syncs in each save, and a follower can still stop between the two. Rejected |
| Keep a copy of the shard as it was, for `accept-loss` | A whole shard for each power cut, which nobody would be told to delete. Not built |

## What is left (N1121)
A disk that stopped within 0.3 s of a change is the same, bit for bit, as one whose change was never confirmed. So it must go on by itself. No command reads its file, which has the change's rows, with names and the bytes of small files.
The fragments of a larger file are swept as usual. A store that is set aside for its own age or damage is still judged by its commits alone.

## Cost (reasoned)
- A node syncs at most ten more times a second, and only after a shard has gone quiet for 100 ms. No save waits for that record, but one can queue behind its sync.
- After a power cut, a replica with unconfirmed entries writes one small file, and follows its leader a beat later. On a full disk it waits for room. It is not among those that elected that leader.
- No format changes.

## Tests
In `two_histories.rs`: `a_disk_that_stopped_half_a_second_after_its_only_later_save_keeps_it` is expected to fail. That commit has two more, and its planted bugs are `commits-are-saved-late` and `undone-changes-are-erased`.

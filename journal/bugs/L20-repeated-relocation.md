# L20: a repeated relocation pointed a file at a deleted segment

**Found by** the first audit of the code, in its part on storage.

**How it showed.** A cleaning job left one piece behind, and its worker was paused. The copy died and was deleted. The worker woke and sent the relocation again,
which moved that piece to the deleted copy.

**Cause.** A deleted segment left the dead list even if no fence had passed it. It was then open again, against the rule that dead is dead for ever.

**Fix.** A segment leaves the dead list only once it is fenced (`shard/segments.rs`). The reaper asks the writers where their fences may stand while it deletes the
fragments, and commits both in one change (`cleaner/reap.rs`). So no request of any kind can admit a segment twice. Making a relocation move all or nothing would have cured only this request.

**Tests.** `a_repeated_relocation_points_no_file_at_a_copy_that_has_been_deleted`, in `protocol/shard` on the records and in `protocol/node` on six nodes.

**Cost.** Reasoned: one small call to each writer of unfenced dead segments in a round of reaping, and a record for each writer in each shard. Space is freed as early as before,
but a round can take 2 s if a writer has just fallen silent. No format has changed.

## Review
A file was deleted as its writer was paused for 0.5, 2 and 20 s. It was reaped each time, and the writer saved again (`what_a_silent_writer_has_saved_is_reaped_and_it_saves_again_afterwards`).
By reading, a writer that holds one old segment uncommitted keeps all its later dead ones on the list. Their fragments are deleted all the same, but each full page of them delays a round by a second.
The planted bug `dead-segments-are-forgotten` is new.

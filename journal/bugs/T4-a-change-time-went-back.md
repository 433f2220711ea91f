# T4: a file's change time went back

**Found by** the differential test.

**How it showed.** In seed 40369 of the differential test, an `unlink` waited 3 s for a paused node, and the file's `ctime` was then 2 s earlier than the oracle's. The seed passed when it was run again, and the test was suspected.
But the oracle gets each call first, so no stamp of that `unlink` could be earlier than the oracle's.

**Cause.** A node stamps a change when it first sends it, and the manager took that stamp for the new `ctime`. A save that was held up on its way could land after another machine's change, and turn the time back.
A backup that had seen the later time could then take the file for unchanged. That this is what befell the seed is an inference, since its trace was not kept. The mechanism itself is shown by the first test below.

**Fix.** A change whose stamp is earlier than the file's `ctime` moves that on by a nanosecond (`shard/inodes.rs`). If the `ctime` is over ten minutes ahead, the stamp is taken after all.
Otherwise one machine with a wrong date would leave a time that nobody could correct.

**Tests.** `a_save_that_was_held_up_does_not_turn_the_change_time_back` fails without the fix. `a_node_whose_date_is_wrong_leaves_no_change_time_in_the_future_for_good` holds the exception.
The differential test no longer allows an earlier `ctime` after two machines have written to a file.

**Cost.** A machine whose clock is behind another's can leave a `ctime` that is ahead of its own clock.

# B9: a file is held back although its writer lost nothing

**How it showed.** A machine opened a file with `O_RDWR`, wrote nothing, and was paused. On a healthy machine, `fsync`, `link` and `rename` of that file gave `EIO`. So they did for a mapping that had been synced.

**Cause.** The fix of [L2](L2-unsaved-files-replaced-saved-ones.md) lists a node as a file's writer from its `open`, for five seconds after each write, and for as long as the file has pages that could be stored to.
A node that has gone cannot say that it had nothing unsaved.

**What was cured.** For a while only `fsync` and a `rename` over another file were refused, but that caused [W19](W19-half-a-file-under-a-new-name.md) and was undone. A clean stop leaves no mark, and nor does a job that is run again. L2's second review has those.
A `rename` or `link` by the writer now takes it off the list too. On a nearly full cluster each write is saved at once, so that call had no commit with which to leave (`sim --heavy --seed 6090275`).
`nor_is_one_that_its_writer_has_renamed_since_its_last_write` fails without that. It costs such a call one commit.

A file that was made with `O_RDONLY | O_CREAT`, as `flock(1)` makes its own, had its maker listed as a writer too. Seeds 60015 and 60025 of the differential test showed it. Such a handle can no longer write, and lists nobody.
`outside/created_for_reading.py` fails without that, and it costs nothing.

**What remains.** `a_file_that_was_only_opened_is_not_held_back` is expected to fail. The refusal is the price of L2, for this reason. Take any moment at which a node could accept a write or a store without first
hearing from the manager. Let it die in one run just before it accepts one, and in another just after. The rest of the cluster has had the same messages in both, so it must give the same answer, and in the second run that must be a refusal.
So the needless refusals can be narrowed only by narrowing those moments, which means making writes wait:

| The node is listed | To end that | What it would cost |
|---|---|---|
| From `open` to the first write | List it at that write | This was tried. It cured the test above, but a node that is cut off could no longer take a write through a descriptor that it had just opened, and each such file needed a further commit. 18 of the client's other tests failed, most of them because they demand that such a write be taken. It was undone |
| For five seconds after a write | Leave with every commit | Each write after a save would wait for the manager, and the last second's writes would still be in doubt |
| While a file that is open for writing has pages | Drop them at each `msync` | A store makes no request, so each page would be read again after each `msync`. The first load would list the node again, since no request says whether a fill is for a store |

None of these would end the bug, since a node can always die just after it has been listed. `touch` accepts such a file.

## Review
The change that takes a renaming writer off the list was read with intent to break it, and nothing was found. A loss is sent to the manager before the node leaves, so its mark stays. Buffered writes and a write that is under way keep the node listed,
and end the `rename`'s wait at once. The file's pages are dropped first, and a later write or fill is listed anew before it is answered. `a_writer_that_goes_on_after_its_own_rename_still_leaves_a_mark` tries those. A writer that moves a directory above the file stays listed, which is within the five seconds above.

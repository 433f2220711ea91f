# B9: a file is held back although its writer lost nothing

**How it showed.** A machine opened a file with `O_RDWR`, wrote nothing, and was paused. On a healthy machine, `fsync`, `link` and `rename` of that file gave `EIO`. So they did for a mapping that had been synced.

**Cause.** The fix of [L2](L2-unsaved-files-replaced-saved-ones.md) lists a node as a file's writer from its `open`, for five seconds after each write, and for as long as the file has pages that could be stored to.
A node that has gone cannot say that it had nothing unsaved.

**What was cured.** For a while only `fsync` and a `rename` over another file were refused, but that caused [W19](W19-half-a-file-under-a-new-name.md) and was undone. A clean stop leaves no mark, and nor does a job that is run again. L2's second review has those.
A `rename` or `link` by the writer now takes it off the list too. On a nearly full cluster each write is saved at once, so that call had no commit with which to leave (`sim --heavy --seed 6090275`).
`nor_is_one_that_its_writer_has_renamed_since_its_last_write` fails without that. It costs such a call one commit.

**What remains.** `a_file_that_was_only_opened_is_not_held_back` is expected to fail. Listing a node only at its first write would cure that case. It would add a commit to every small file, and a node that is cut off
could no longer buffer that write. It has not been tried. A synced mapping would also need its pages dropped at each `msync`, since a store makes no request.

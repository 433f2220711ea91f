# N726: `copy_file_range` gives `EPERM` after a clean stop and start

Found by an independent record of clients' requests. **It is open.**

**How it shows.** A file is open for reading, and has just been written in place through `O_WRONLY`. Its node stops and starts. A copy in the first moments gives `EPERM`, in about one try of two, although the file has not grown, which K51 would excuse. `larkfs restart` did not show it in 130 tries.

**Cause.** By reading, `Vfs::inherit` takes each `Note::Written` for growth, and that is also noted for a write that grows nothing. The kernel's size is then unknown, so the file counts as outgrown, and the bar refuses its copies until it is lifted.

**Proposed cure.** Note whether the write could raise the size, and count only those. That is only reasoned.

**Test.** The case `copy_is_refused_after_a_stop.py`.

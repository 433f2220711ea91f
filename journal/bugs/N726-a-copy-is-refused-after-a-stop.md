# N726: `copy_file_range` gives `EPERM` after a clean stop and start

Found by an independent record of clients' requests.

**How it shows.** A file is open for reading, and has just been written in place through `O_WRONLY`. Its node stops and starts. A copy in the first moments gives `EPERM`, in about one try of two, although the file has not grown, which K51 would excuse. `larkfs restart` did not show it in 130 tries.

**Cause.** By reading, `Vfs::inherit` takes each `Note::Written` for growth, and that is also noted for a write that grows nothing. The kernel's size is then unknown, so the file counts as outgrown, and the bar refuses its copies until it is lifted.

**Fix.** While a restarted node has no idea of the kernel's size, it asks the kernel before a write or an allocation is answered, and for each write that it inherits (`Vfs::foresee_growth`). Only an end beyond that size counts as growth. That costs one errand a call, until the file has been settled.

We had proposed to note whether a write could raise the size. That would have left the same error for a write which arrives just after the start.

**Test.** The case `copy_is_refused_after_a_stop.py`.

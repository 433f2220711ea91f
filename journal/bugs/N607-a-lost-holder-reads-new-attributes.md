# N607: a lost lock's holder reads the next holder's extended attributes

Found by an independent record of clients' requests, at 40c8c4e3. **It is open.**

**How it shows.** A lock's holder is paused, and another machine takes the lock and sets an extended attribute. The former holder's `stat` gives `EIO`, but `getxattr` gives it the new value. It showed in every run.

**Cause.** Reading and listing extended attributes (`vfs/attributes.rs`) do not call `check_sight`, as other reads do.

**Proposed cure.** Call it there. That is only reasoned.

**Test.** The case `lost_holder_sees_new_attributes.py`.

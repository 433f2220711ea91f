# H3: A read waited for ever after one disk had stalled

**Found by** the first audit of the code, in its part on storage.

## How it showed
A holder's disk stalled for a second. A busy reader rebuilt one of its chunks from parity, evicted it, and asked for it again just as the holder
caught up. That read never returned, and nor did any later read of those blocks on that node.

## The cause
Flights to a slow holder are held back, and return to the line when it answers. The line had one place for each block and fragment. A held-back flight
that a rebuild had already ended took the place of the new flight for the same blocks, which then never left.

## The fix
A place in the line now includes the flight's serial (`cache/src/window.rs`), so no flight can replace another, whichever way it comes back.
Skipping finished flights at that one spot would have cured only this path. The line already passes over them when their turn comes.

## The test
`a_piece_that_is_read_again_just_as_its_holders_disk_resumes_arrives`, in `protocol/cache`. It fails without the fix.

## The cost
Eight bytes for each waiting flight.

## Review
The change was read, and no further case was run. Both uses of a place in the line name the serial.

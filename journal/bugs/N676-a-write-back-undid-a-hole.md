# N676: a write-back brought a hole's old bytes back

**Who found it.** An independent test of the mount on Linux 6.1 and 6.12, where it showed in 7 of 8 tries.

**How it showed.** One program punches a hole, and waits for a core after its answer. Another stores beside the hole, in the same page, and unmaps. The old bytes are back for good, although `fallocate` and `fsync` have succeeded.

**Cause.** The caller clears the pages after its answer. The node ignored a write-back's old bytes only if that caller was asleep in its call, since it waits for such a write-back. Before Linux 6.16 it does not: the write-back is a copy.

**Fix.** A copy that was made before the clearing arrives before the next request that has the inode's lock. So a write-back now keeps the hole that it met on arrival. One that was made after the call can arrive that early too, so each page is judged:

| Page | Which bytes are old |
|---|---|
| A fill has shown the hole in it. | None. |
| It lies wholly in the hole. | Those that equal the replaced ones. The caller removes such a page, so a later store needs a fill. |
| It lies at an end. | Those that the kernel's page no longer has. Nobody can store to a page while its copy is unanswered, so an errand can read what the caller has made of it. |
| It lies at an end, and has been dropped meanwhile. | Those that equal the replaced ones, if most of them do. |

The last row is a guess. It is wrong for a program that punches a hole, stores mostly the same bytes there again and has them written back, if all that happens before the node's errand has got the inode's lock, and the page is then dropped before the node looks.

A hole now also waits for the write-backs that arrived before it began. On any kernel, one of those could have been saved whole after it. That was only read.

**What failed.** The first proposal was to ignore all bytes that equal the replaced ones until a later collection has ended. That loses the stores of a program which fills its hole again at once: one byte in 256 even of random data.

**Cost.** Before Linux 6.16, two errands for each end of a hole that is written back during the call.

**Tests.** `a_write_back_brings_no_bytes_of_a_hole_back`, and `the_old_bytes_can_be_stored_into_a_hole_at_once` against that proposal. Both are in `lab/kernel`, and among the scenarios of `write_backs.py` for 6.1 and 6.12.

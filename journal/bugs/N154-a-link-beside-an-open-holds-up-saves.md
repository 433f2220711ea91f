# N154: a link beside an open holds up saves

Found by repeating the test of [N54](N54-link-and-truncation-wait-for-each-other.md), at `80e61eec`.

## How it showed
On the new mount, with no fault. In about one run of fifteen, every program on four machines waited 13 to 33 s, and twice a node lost its lease.

## Cause
A trace showed it. A `link` has the inode's lock while other machines save the file. Such a request counts as a pause, and as safe hands for a higher size. But that was decided once, when it arrived, and only for an open file.
If a program opened the file for writing just afterwards, the node waited for a lock that its own `link` held, which waited for the save that waited for the node. A `rename`, `unlink` or `chmod` had the same gap.

## Fix
Such a request begins to count as soon as its file is opened (`Pages::until_open`).

## Test
`a_link_whose_file_is_opened_meanwhile_holds_up_no_save` in `lab/kernel/tests/kernel/steps.rs`, which failed before.

## Cost
Each `open` wakes those requests once.

## Still open
N54's script failed 4 runs of 79 before that fix and 3 of 80 after it, on a loaded host. An independent test of the fix also had every program wait 28.5 s, with two machines that only linked, unlinked and appended.
So the script is now marked as a race of this bug. That is no fix.

In two traces a `link` had been answered, and still had the inode's lock while a fill waited for the save. Linux drops every page if such an answer has a new mtime, and waits for those that are being filled.
A cure was written: `Vfs::new_entry` answers with the mtime that the kernel has already. It is `a886b96f`. It was never tested, and so was taken back.

## The second fix
The answer to a `link` now has the kernel's own size and `mtime` (`a_link_drops_no_page_for_a_new_mtime`), and no recall waits for a holder that lacks the token ([inode-lock.md](../inode-lock.md)). The script is `fixed` again.

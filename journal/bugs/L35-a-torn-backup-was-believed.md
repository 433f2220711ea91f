# L35: a restored file of fragments was believed although it was torn

**Found by** a tester of the operator's tools.

**How it showed.** One machine of five was restored from a backup that `tar` had read while its node ran. Status said `ok` and `fsck` "all safe", so two others were given new images, as the guide allows. Then 12 of 40 saved scenes were lost.
With a sound backup whose putting back was cut short, 4 and 6 were.

**Cause.** A start believes the tables of `fragments`, and reads only the last batch. In such a copy, cells list bytes that it lacks. The node knew its directory for a copy, but checked only its metadata. The scrub would have taken up to a week.

**Fix.** A start drops the cells whose fragments end beyond the file, and audits restore those. A node whose metadata is a copy, is vouched for, or is missing, leaves the empty file `fragments.check` before it claims anything.
While that is there, the store reads every fragment in the background, and counts the unread ones as missing, so that status is `degraded` (`store/copied.rs`). The file goes once the damage has been mended.

**Test.** `operations/torn_fragments.py`, with `running` and with `cut`. Both fail without the fix.

**Cost** (reasoned). After a restore or a move of its directory, a node reads its whole store once, within `background-rate`, and status is `degraded` for that long. A restart meanwhile begins that again. Users are served throughout.
The data directory can have one more file. No format's number changes.

## Unread fragments were still counted
Only status knew that they were unread. `forget` has every manager ask the stores what they hold, and a draining node lets go of a fragment once its heir says that it has it. Both answers came from the index.
To have those commands wait for the reading would have covered two callers. Now the store reads a fragment before it tells anybody that it has it, which covers `fsck` and `accept-loss` too.
It remembers which cells it has read, so nothing is read twice. Test: `no_disk_is_given_up_on_the_strength_of_fragments_that_have_not_been_read`. Planted bug: `unread-fragments-count`.

A copy whose disk has no room even for the name `fragments.check` used to start without the reading. It now fails to start, with the disk's error.

The cost (reasoned): a byte of memory for each cell meanwhile. The verification after a restore of all machines now reads every fragment, outside `background-rate`, so `accept-loss` waits for that.

## Review
A second tester zeroed the second half of a restored `fragments` on five real nodes, at three values of `background-rate`, and once killed the node 2.5 s after its start. Two other machines were wiped as soon as status said `ok`, and all 120 files were right each time.
Status also returned to `ok` after restores of one, two and all machines under load, some with kills and power cuts. No large store was tried.

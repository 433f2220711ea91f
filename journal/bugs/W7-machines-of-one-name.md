# W7: machines of one name that swapped addresses gave `lost`

**Found by** the first audit of the code, in its part on operations.

**How it showed.** After a power cut, three machines got the addresses of three that were still off. All had one host name. Status said `lost`, and reads gave `EIO`.

**Cause.** The chair took any node with the address and name of one that was down for the same machine with another disk, and stopped waiting for the old one.

**Fix.** Each member has a tag for its machine. A node that joins takes over the tag of the latest node with its address and name, and otherwise draws one. A member keeps its tag at any address, so two members never become one machine by moving.
Where a machine has a network card with a permanent address, that and the firmware's id overrule both: a new machine at an old address is told apart, and a disk that is carried to another machine takes that one's tag.

**Tests.** `operations/same_names.py`, and `machines_of_one_name_are_told_apart_whatever_addresses_they_get`. No test reads real hardware.

**Not covered.** A node with an empty disk and no such card, which has both the name and the address of a machine that is off, is that machine's new image in all that can be seen.
The review has bounded what that can cost.

**Cost.** `Member` has a new field, in the map on the wire and on disk. After a new mainboard and a new disk at once, the rebuild waits for `lost-after`.

## Review
Three faults were found. Each test below failed without its fix.
- **Founding the council anew gave every node the same tag,** for good, so the bug was back after any such recovery. Nodes now keep their tags. Test: `machines_are_still_told_apart_once_the_council_is_founded_anew`.
- **It also gave up a machine that was only off,** if an empty one of the same name had its address. The council's notes of hardware are gone by then, so an empty machine now counts only for one whose name no other machine has.
  Otherwise the command asks for `--gone`. Test: `an_empty_machine_does_not_speak_for_one_that_is_off_where_machines_share_a_name`.
- **Three such empty machines still gave `lost`** while the council worked. Where the name is shared and no hardware agrees, the chair now stops waiting for at most as many old nodes as the cluster can spare.
  Status then says `unavailable`. Test: `empty_machines_with_a_common_name_do_not_make_files_count_as_lost`.

**Cost:** machines that share a name need `--gone` in those two cases. No format changes.

Each of three real nodes was also given a new host name in turn, and came back as itself.

# W7: machines of one name that swapped addresses gave `lost`

**How it showed.** After a power cut, three machines got the addresses of three that were still off. All had one host name. Status said `lost`, and reads gave `EIO`.

**Cause.** The chair took any node with the address and name of one that was down for the same machine with another disk, and stopped waiting for the old one.

**Fix.** Each member has a tag for its machine. A node that joins takes over the tag of the latest node with its address and name, and otherwise draws one. A member keeps its tag at any address, so two members never become one machine by moving.
Where a machine has a network card with a permanent address, that and the firmware's id overrule both: a new machine at an old address is told apart, and a disk that is carried to another machine takes that one's tag.

**Tests.** `operations/same_names.py`, and `machines_of_one_name_are_told_apart_whatever_addresses_they_get`. No test reads real hardware.

**Not covered.** A node with an empty disk and no such card, which has both the name and the address of a machine that is off, is that machine's new image in all that can be seen.

**Cost.** `Member` has a new field, in the map on the wire and on disk. After a new mainboard and a new disk at once, the rebuild waits for `lost-after`.

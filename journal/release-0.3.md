# Releasing 0.3.0

**That release did not happen,** since CI refused its commit, c22deff8. Only its tree was kept, as 0fdf21e2, so the other commits that this entry and its neighbours name may not exist.
40c8c4e3 counts as released instead, and [its level is pinned](pinned-formats.md#level-8-is-40c8c4e3) with its fingerprints.

## The problem
A release cannot be changed once people run it, and none of the tests of upgrades and packages is part of `make test`. They had last run before [twins](twins.md), and before most of level 8.

## What is pinned
`lab/formats/release` wrote `level-8.txt` and both recordings. The program's fingerprints are therefore zero, so disks of earlier builds of level 8 are refused. Those of all five earlier releases open whole.

The recorder knew nothing of level 8. It now also sets the history's reserve, and cuts the power amid a restore in place. Nobody asks for that restore again, so only its record can finish it.
With that step taken out of the manager, the test finds 2,304 of the file's 3,199 bytes. Residents and disclaimers appear by themselves, and a test holds the recordings to them.
**A quiet time is not recorded,** since it takes a kernel with mapped pages. Nor is a backup, for this or any release: only a person's care keeps `.larkfs/state.json` readable.

## The runs
All were on Debian 12 and Linux 7.3, on four cores of a busy host, with level 8 pinned. The product was that of a42e4859, in which twins were on by default.

| Run | Result |
|---|---|
| `mixed-versions restart`, from 0b44131a's trial mount | Every promise held in 202,653 calls, with 289 of Blender's frames |
| `mixed-versions stops`, from its default mount | The same in 223,329 calls, with 231 frames |
| `mixed-versions next`, from 0.3.0 to a made-up level 9 | The same in 187,668 calls, with 283 frames |
| `mixed-versions cases` | 9 of 9 |
| `mixed-versions package`, from each of 0b44131a's packages | 9 of 9 each |
| The `.deb` and the `.rpm`, of the `dist` profile | 22 of 22 each |
| Samba under CTDB | 8 of 8 |
| The cases that need packages | Four passed. Three show N34 and N35, as they are marked. |
| `handovers.py` on Linux 6.1 and 6.12, and the two long scenarios of mappings on 6.12 | Passed. The other files of scenarios are not run under emulation. |
| `make demo` | Nothing lost |
| `cargo install --locked --git`, with the source then hidden | Three nodes saved, read, restored and restarted |
| `cargo-deny`, with the advisories of 1 January 2027 | Two new notices. See below. |

The twins' cures, their new default and the quicker elections came afterwards. On a development build with those, `mixed-versions restart` held every promise in 227,570 calls, with 406 frames.
On the pinned commit, e4ec02c1, the demo passed, and `lab/formats/release` wrote the same three files again, byte for byte. The other runs were not repeated.

## What they found
- **The packages had never met a twin.** A container's `/sys` is read-only, so each node warned that it would do without them, and every check passed. We saw it only by reading the log.
  The containers can now write their mounts' settings, and the test asks each node for its count of twins. Nothing failed with them.
  Since twins became an option, two machines have them and one does not. The `.deb` and both upgrades passed that way too.
- **A node that is upgraded under running programs has no twins.** The kernel agrees to passthrough only as a mount is made. Neither `larkfs restart` nor a stop and a start makes one, so it takes a reboot, or an `umount` while the node is stopped. A test now holds both.
  Twins also wait for level 8, so the drills from 0b44131a say little about them.
- **Going back works from a mount that was made for twins.** We had feared that 0b44131a would choke on the two further descriptors that the keeper hands it. The test now goes back a second time, after a reboot.
- **The test of `larkfs doctor` was stale.** It wanted `ok` throughout, and a virtual machine now gets a note. That was the only failure of all these runs.
- **Two dependencies are no longer maintained,** with no known flaw. `fxhash` comes with `raft`. `humantime` has three callers, and could give way to `jiff`. It also makes the names of snapshots, so we did not change it on the day of a release.

## The review's points about packages
All four had been mended. An image's installation enables the service, which the last check of `packaging/test` shows. A node makes itself undumpable before it reads the key (N174).
The packages put nothing in `/lib`, and have both licences in `/usr/share/doc/larkfs/copyright`.

## What is untried
No Rocky, RHEL or Ubuntu was booted: the `.rpm` is installed on Debian. The upgrade from the packages of 0.1 and 0.2.0 was not run again, only their disks.

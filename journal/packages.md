# One program for three distributions

## The problem
Studios run the RHEL family, and the only package was Debian's. It asked for the glibc of the machine that had built it, 2.36, which kept it off Ubuntu 22.04 too.

## The program
We expected to need a static build with musl, or an old sysroot. But a build on Debian 12 uses no symbol newer than glibc 2.34, which is RHEL 9's. musl would have changed the allocator under every measurement, and lost users' names from LDAP.
So `build-deb` reads the version from the program, and warns if it is above 2.34. The RPM is made from the Debian package, so the two have the same files and the same scripts.

## What was tried
| Trial | Result |
|---|---|
| `cargo install --locked --git`, and that program in the `.deb`, on three containers of Debian 12 under systemd | 16 of 16 checks |
| The same, on Debian 13 | 16 of 16 |
| The `.rpm` of a development build, installed by `rpm --nodeps` on Debian 12 | 16 of 16 |
| With the new mount and `larkfs restart`: the `.deb` and the `.rpm` on Debian 12, and a `cargo install` on Debian 13 | 18 of 18 each |
| An upgrade from the package of ea180212, on Debian 12 | 5 of 5 |
| With the old mount, in a development build: the `.deb`, and the upgrade from ea180212 | 15 of 15, and 4 of 4. A first run of that upgrade was cut off after 90 s, untraced |
| The same, as an `.rpm` | Cut off after 12 of 15, with no failure |
| Three nodes linked to Red Hat's build of glibc 2.34, from conda-forge's sysroot | They formed a cluster, and a 20 MB file read back right |

No image of Rocky or Ubuntu was within reach. Linux 5.14 with Red Hat's changes, SELinux and systemd 249 are therefore untried.

## Upgrades
With the new mount, an upgrade runs [`larkfs restart`](restarts.md). A studio upgrades all its machines at once, and `dpkg` must not wait for a cluster. So the script asks once, and if it is not that machine's turn, leaves a transient service to wait for it.

Release 0.1 can hand nothing on, so its node is left running. The new unit restarts a node with `SIGUSR2`, which 0.1 does not catch: it would have died with its unsaved writes. We saw that by reading.
The script therefore adds a drop-in that keeps the old way of stopping, and that removes itself at the next start.
The trial also showed that `dpkg` asks about `larkfs.conf`, since every machine has edited it and its comments have changed. The guide gives the option that keeps it.

## The package of the one mount
Two faults were found by reading, and one of them shown with mocks.

- **It took a running node for release 0.1 (N165),** and so told the operator to stop the whole cluster. It knew 0.1 by a variable in the node's environment, which a later unit set again. No test ran an upgrade from the package before.
  Whether the node catches `SIGUSR2` would be the exact question, but one that has just started does not yet. So the script now runs `/proc/PID/exe --version`.
- **In an image it did not enable the service (N175),** because it did nothing without a running systemd. It now makes the link itself, as its removal has always deleted it.
  An upgrade enables nothing, since it cannot tell such an image from a machine whose service was disabled on purpose.

Every build called itself 0.2.0, so `apt` and `dnf` saw no upgrade. The program is now 0.3.0-dev, which the packages spell `0.3.0~dev`. Only the program's crate has that version, as no other is published.
Two builds between releases still have the same one, and need `dpkg -i`.

A node with the former default mount needs no special case. It catches `SIGUSR2` and stops cleanly, and it refuses `larkfs restart` with the step to take. Its reserve guard goes on although that unit's file has gone.

**Going back and forward again kept a node down.** The test of that way, which we added only because the manual promises it, failed at once. The older package lacks the keeper's socket unit, which then stays active in systemd
but no longer listens. The next upgrade found it active, and each start of the node got `ECONNREFUSED`. The installation now restarts that socket.

| Trial, in a development build on Debian 12 | Checks passed |
|---|---|
| The `.deb`, and the `.rpm` | 20 of 20 each |
| Samba under CTDB | 8 of 8, and the same 77 of `smbtorture`'s tests as on a local disk |
| From 0b44131a's package with the default mount, with one machine going back, and one old node killed after the installation | 8 of 8 |
| From its package with the trial mount, all at once under running programs | 8 of 8 |

The upgrade from 0.1 was not run again, so its new way of being recognised is untested.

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

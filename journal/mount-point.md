# The bare mount point, booting and shutting down

**Problem.** The package had never run under a real systemd. In three containers, a service that was ordered after larkfs wrote its
frame into the empty directory, with success, and the mount then hid the frame. At shutdown an autosave got `ENOTCONN`. `dpkg -i`
hung while the cluster was unreachable, because the package owned the mount point and dpkg looks at every path that it owns.

`packaging/test` now takes three containers through installing, shutting down, booting, crashing and upgrading.

## Keeping saves out of the bare directory
Ordering cures only the boot. The directory is also bare after a stop, and for a moment in each restart. The options, of which
only the last two were built:

| Option | Why not, or why |
|---|---|
| Mode 555 | Root ignores it, and render services often run as root. |
| Mount at once, and let calls wait for the cluster | It does nothing while the service is stopped, and a boot could hang on the first `stat`. |
| An automount unit | Any access would restart a node that the operator had stopped. |
| An empty read-only tmpfs under the mount | It is gone after a reboot until some unit makes it again, and `mountpoint -q` then says "mounted". **Kept as the fallback.** |
| The immutable flag | It binds root, and holds across reboots with nothing running. **Chosen.** |

The flag does not protect subdirectories, and a machine that has already had this accident has some. Marking a whole tree, or moving it
aside, would do real harm after a slip such as `mount = /home`. Refusing to start would leave the directory writable and take a store away.
So a directory with contents gets the tmpfs and a warning, and nothing in it changes. A unit of its own covers it early in each boot ([L21](bugs/L21-stand-ins-clones-and-mount-points.md)).

`larkfs node` does not set the flag by itself. Somebody who tries it on a scratch directory does not expect `rm -rf` to fail afterwards.

## Readiness that cannot hang a boot
The node reports that it is ready when it has mounted, and the unit is ordered before `remote-fs.target`. Logins wait for that target, so the
wait needs a limit. `TimeoutStartSec` is the wrong one: it kills the node, and after a power cut each node is needed for the others to start.
So the node reports readiness by itself after `boot-wait`, and keeps waiting. What starts then gets an error from the protected directory.

## Services that declare no order
With the ordering alone, a service with no `After=` line still lost its last save: systemd stops it at the same time as the node. The node
cannot be ordered before all services, since it must follow the network, which is one of them. So its `ExecStop` waits, during a shutdown only,
until no other service or session is in the middle of stopping. The test's job takes 4 s to save, and fails without that line.

# N645 and N737: A restart ended the node

Found by two independent tests of the operator's commands, at `40c8c4e3`.

## How it showed
- **N645.** The configuration named another machine's address for `http`. `doctor` gave 0, `restart` agreed, and the new program then refused to start. Jobs got `ENOTCONN` a minute later. So it was with a disk of `/etc/fstab` that was not mounted, and with a note of another machine.
- **N737.** A `systemctl reload` just after the restart's `exec` killed the node.

## Cause
A start, a restart and the doctor each had their own selection of the checks.
`exec` undoes signal handlers, and the new program set them only after it had claimed its disk, its port and its mount.

## Fix
`node/needs.rs` has the one list, which all three run. Its checks change nothing, and work beside a running node. What needs the directory or the port to itself stays in the start, and a member does without `http` if it cannot have that port.
A member also finds its own address by the peers that it remembers, if no route leads to its seeds.

Twelve other odd settings were then tried through a restart. One did harm: with `listen = [::1]:7400` the node started, was reached by nobody, and took no further restart. A restart now refuses to move between IPv4, IPv6 and loopback.

SIGHUP is ignored across the `exec`, and caught before the key is first read, so no change of key is missed.
**Not chosen:** blocking it, as the report proposed. An earlier release, as the successor, would never unblock it. SIGTERM in that moment still ends the node, as it was asked to.

## Cost
Such a change of `listen` needs a stop and a start.

## What is left
A restart does not test the paths from a new address of the same kind, such as that of another network card.

## Tests
`operations/restart_and_doctor_know_what_a_start_needs.py` in four forms, and `reload_amid_a_restart.py`, fail without the fix.

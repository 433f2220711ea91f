# `larkfs doctor`

## The problem
A node that cannot join says "no larkfs node answers", whether the peer is off, UDP is blocked, the way back is blocked, or it advertises an address that nobody can reach.
It also stops at its first mistake, so an administrator finds them one restart at a time. The self-tests of [sick-machines.md](sick-machines.md) need a member with a lease, which is what such a machine lacks.

## Where the tests run
| Option | Verdict |
|---|---|
| Only in a running node, through its control socket | A new node that cannot join exits after ten seconds, so there is often nobody to ask. |
| Only in the doctor, from a free port | Firewall rules name the node's port. The way back would fail on a sound machine. |
| **In the node if it runs, and otherwise in the doctor, on the node's port** | Chosen. Both call `Rpc::test_path`. |

The doctor holds the data directory's lock meanwhile. Otherwise a member that systemd restarted would find its port taken, and move to another.
Peers already answered pings and opened test connections for anybody who has the key, so no message was added.

The request to connect back goes both by datagram and by connection, since either may be what is blocked. Which direction of UDP is blocked cannot be told, so the advice names both firewalls.

## What it shares
The checks of the key, the data directory, `/etc/fstab`, the port and the kernel's features are the node's own functions, with the node's own messages. Only these are new, and all but the first are warnings:
the kernel's age, a disk that is in memory, remote or slow to sync, a capacity that the disk cannot give, and a mount point that is not protected.

A remembered peer of which nothing is heard is only a warning if another answers, since it may be a cache that is off.

## What is left
The limit of 20 ms for a sync is a guess at where hard disks begin. It was not measured against saves.

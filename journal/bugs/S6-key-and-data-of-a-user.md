# S6: a key file or data directory that a user owned was accepted

**Found by** the first audit of the code, in its part on security.

**How it showed.** Root's node served with a key file of mode 600 that belonged to an ordinary user, as after `scp` and `sudo mv`. It also kept its data in a directory that a user could write.

**Cause.** Only the key file's mode was checked.

**Fix.** The key file, the data directory and each file that the node opens there must belong to root or to the node's user. The directory must not let others replace those files, and no link in it is followed.

**Tests.** `security/key_owner.py` and `security/data_owner.py` in `lab/bugs`, and `a_data_directory_that_other_users_can_write` in `machine/larkfs/tests/bad_input.rs`.

**Cost.** A node that is set up in one of those ways no longer starts, and says what to change. No format changes.

## A user could take the port
**How it showed.** A user listened on port 7400 while the node restarted, and the node did not start again. The port for `--http` served as well.

**Fix.** The package and the guides now use port 274, which only root can take. A member that finds any port taken tries it for three seconds, and then listens on a free one, which it tells the council as it would a new address (`node/port.rs`).
Until it has mounted, it goes back to its own as soon as that is free, in case a firewall admits no other. It does without a dashboard whose port is taken. A new node is still refused, with the same message.

Having systemd hold the socket was rejected: it helps only the package, and the kernel would accept connections for a node that is down, which is how peers tell that it is.

**Tests.** `security/port_taken.py` and `security/port_taken_in_cluster.py`.

**Cost.** Firewalls and `join` lines must name the new port in new installations. A node on another port is no use as a seed. If an operator chooses a high port, a user can still keep a node down behind a firewall that admits only that port.

## Review
**Found:** a data directory of root's that an ACL opened to a user was accepted, since its mode only showed a group that may write. It is now refused, and `security/data_owner.py` fails without that.
The directories above it are not checked.

## Second review
Nothing was found. `security/ports_taken_at_a_cold_start.py` takes the ports of one, two and all of three machines while the cluster is down, with seeds that name the old ports. With all three taken, the nodes go back to their own once those are free.

Beside a running node and on its port, these were all refused, and did it no harm: a second start, a copy of its directory with and without the file `machine`, on its mount point and on another, and an empty directory.
The README, the guide and the package all name port 274. `--join` without a port is refused, with a message that asks for one.

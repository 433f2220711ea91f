# S6: a key file or data directory that a user owned was accepted

**How it showed.** Root's node served with a key file of mode 600 that belonged to an ordinary user, as after `scp` and `sudo mv`. It also kept its data in a directory that a user could write.

**Cause.** Only the key file's mode was checked.

**Fix.** The key file, the data directory and each file that the node opens there must belong to root or to the node's user. The directory must not let others replace those files, and no link in it is followed.

**Tests.** `security/key_owner.py` and `security/data_owner.py` in `lab/bugs`, and `a_data_directory_that_other_users_can_write` in `machine/larkfs/tests/bad_input.rs`.

**Cost.** A node that is set up in one of those ways no longer starts, and says what to change. No format changes.

**Left open.** A user can take port 7400 while the node restarts, and so keep it down. `security/port_taken.py` shows that. No cure has been tried.
Listening on a port below 1024 avoids it. The cure is to make such a port the default, or to have systemd hold the socket.

## Review
**Found:** a data directory of root's that an ACL opened to a user was accepted, since its mode only showed a group that may write. It is now refused, and `security/data_owner.py` fails without that.
The directories above it are not checked.

# N171: a user cannot restore their own read-only files

## Cause
A revival gives the old inode a name, with its owner and its setuid bit, so it demanded the rights to read and write. That is half of Linux's rule for hard links, whose other half lets the owner link whatever the mode.

## Fix
The owner may revive too (`Version::check_may_revive`). The latest rights still count, so a file that root has given away since stays out of reach. A read-only directory is made writable for its owner while it is filled.
A restore that is killed just then leaves that bit, and the next one takes it off.

A colleague's file that the user could only read is still refused. A copy would change its owner in silence, and `.snapshot` has it for anybody who wants one.

## Test
`history/restore_refuses_a_users_read_only_files.py`

# W16: `getxattr` gave an old ACL

**Found by** the differential test.

**How it showed.** In seed 120 of the differential test, one machine read a file's ACL by a name that it had not used before, and got the ACL from before another machine's change. A descriptor gave the old one too.

**Cause.** The kernel keeps an ACL until it next checks a permission on that inode, or looks a known name up again. Reading an ACL needs no permission, so neither need happen first.
The code that expired ACLs had been removed with the timeouts, shortly before.

**Fix.** The node expires the inode before it answers with an ACL. The kernel then uses that answer once, and does not keep it.

**Tests.** `kernel/cached_acl.py`. Both of its cases failed before.

**Cost** (reasoned). One more system call of the node for each ACL that it is asked for. No format changes.

## Review
Each expiry can void one of the guard's answers. So eight programs of another user checked a file's permissions in a loop, while it was appended to, sent, and truncated by another machine.
In 20 s, 577 truncations returned and no call failed. The slowest took 2 s, on a very busy host. That was not compared with the code before.

# N24: a user opened a file as its ACL was removed

Found by an independent test of recorded calls against the promises, at `200c5ebe`.

**How it showed.** A member of a file's group, whom it refused both before and after `setfacl -b` on another machine, read and overwrote it.

**Cause.** Linux asks for the mode, and then for the ACL. It got the old mode and no ACL, and so took the old mask for the group's rights.

**Fix.** The node remembers which rights each thread was last shown. If they have changed when its check asks for the ACL, the answer is the present ACL, or else one that says what the present mode does (`calls/acl_checks.rs`).
If the owner or the group has changed too, the answer is `ESTALE`, and Linux walks again.

`ESTALE` for every such race would have been simpler, but Linux repeats a call only once.

**Test.** `record/user_opens_a_file_as_its_acl_is_removed.py`.

**Cost.** A look at the cached attributes for each ACL that is checked.

## On the new mount
A check of rights that a change has overtaken gets the new ACL, or else one that is made from the new mode, so that Linux ignores the old mode (`vfs/rights.rs`, `access_acl`).
The first build gave the ACL that had gone with the old mode, or else `ESTALE`. Linux does not repeat a call on a descriptor, so `larkfs-lab check` met that error 3 times in 113,583 calls.
A call that cannot be seen in `/proc` still gets the newest ACL.

Linux applies an ACL to the group that it has when the answer comes, which could be the former one. So the kernel is first given the new owner and group. That needs no lock, and no call fails, as one would with `ESTALE`.
The test is `a_new_acl_is_applied_to_no_former_group`, in the kernel's model.

# W26: a lock that was granted as its lease ended hid files that nobody had changed

**Found by** the drill `lost-large-packets` in `make test`, once.

**How it showed.** One thread of a program was granted a lock 2 ms before its sick node gave up its lease, and the lock was then lost. Another thread got `EIO` from the `open` of a file that had not been changed since the drill was set up.

**Cause** (inferred from the record's times, and then shown by the test). The holder of a lost lock is refused whatever has a later stamp than its lock ([W24](W24-reads-under-a-lost-lock.md)).
A lock can still be granted while the map shows that its lease is ending. The next holder may have that very map, so such a lock was stamped with the version at which its lease had *begun*.
That can be weeks old. The holder was then refused nearly every file that had been made since, and the programs that it needs in order to let go.

**Fix.** The view remembers the last version of the map in which its own lease was live, and a lock gets that (`View::last_version_with`). Every map that shows the lease to be ending is later, so the next holder's changes are still hidden.

**Test.** `a_lock_that_is_granted_as_its_lease_ends_hides_no_file_that_was_made_before_it` fails without the fix. It also checks that the next holder's change is refused. The drill is unchanged.

**Cost.** None. No format changes.

**Review.** A tester showed the bug on real nodes. 120 programs took a lock each, 40 ms apart, while their node lost its large packets, and a rival changed a file as soon as it got each lock.
In two such rounds without the fix, 95 of the 172 holders that were overtaken were refused an old file. With it, none of 168 was, and all 168 were refused the rival's change. No holder was shown such a change through a pause or a cut either.

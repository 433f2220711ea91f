# N149: recoveries at once get two regions of Berkeley DB

**A limit.** Found by an independent test of real programs, at `80e61eec`. It is what N41's fix leaves. 0.2.0 refused nobody.

**How it showed.** Three machines opened a new environment at once with `DB_RECOVER`, and two got in. That they then lose commits, as in N41, is an inference.
Berkeley DB's manual asks that recovery be run by one program at a time.

**Cause.** A recovery opens `__db.001`, removes the regions whatever the answer was, and makes new ones. `check_may_remove` stops only a thread that has been refused.
One that got `ENOENT`, or found the file empty, removes the region that another machine has just made.

**Weighed, and not built.**
- Refusing every removal while another machine has the region gives `ENOLCK` to a plain `rm -r`. It also only narrows the race, since the look and the removal are two steps, as are creation and locking.
- Remembering the threads that got `ENOENT` has the same gaps. The new mount's kernel also gives that answer from its cache.
- A whole cure has the manager create and lock in one step, and refuse the removal of a locked region. That needs two new records.

**Test.** `programs/recoveries_at_once_get_two_regions.py` makes those calls in that order, in a local directory and then on two machines.

**Why it is a limit.** Each of the four calls gets the answer that POSIX demands, and the test shows that a local disk gives two regions too. Berkeley DB's reference guide leaves it to the programs never to run recovery beside another
(["Environment FAQ"](https://pybsddb.sourceforge.net/ref/env/faq.html), and ["Application structure"](https://pybsddb.sourceforge.net/ref/transapp/app.html)). Later editions say that it serializes the creation of the new environment, which is the `O_EXCL` here, and not the removal before it.
The argument was made in one review and checked in another. The library itself was not raced on a local disk.

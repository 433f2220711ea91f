# L46: `accept-loss` gave up files whose machine was only off

**Found by** a tester of the operator's tools.

**How it showed.** One machine of five was off, and two others had lost their stores, or those had rotted. Status said `unavailable`, and `forget` refused to give up the machine.
The operator ran `accept-loss --yes` with no `--gone`. From then on status called all data readable, `fsck` called the files `lost`, and reads failed with `EIO`.
`forget` agreed, so the disk with the last copies could have been wiped. All files read right once the machine was started. It showed in three runs of three.

**Cause.** A manager accepted every record of a loss, whether or not a node that was down might have the missing fragments. The council does not count accepted records, and `forget` goes by its count.

**Fix.** A manager leaves a record as it is while files point to its segment, the segment has not been salvaged, and a node that is down and not given up may have a part of its stripe group (`protocol/operator/src/accept.rs`).
That is the test by which the command already told that files may come back. `--gone` gives the node up first, so its files are still accepted.

The first attempt spared only records whose slots had a holder that was down. That lasts five minutes: after `lost-after` the slot goes to another node, which reports it filled although it could not rebuild the fragment.
The machine with the last copy is then only a former holder, and an hour later the record says `lost`. So the fix covers former holders, and both kinds of record.

**Test.** `accepting_gives_up_no_file_whose_machine_is_only_off` and `nor_does_it_once_reads_have_stopped_waiting_for_that_machine` in `protocol/node/tests/simulated/lost_data.rs` fail without the fix. The first also fails with the first attempt.
`nor_while_machines_are_off_that_it_may_be_copied_back_from` used to expect that files which later came back were called `lost`. It now expects `unavailable`.
`operations/accepted_while_off.py` is the tester's script, with real processes.
The operator of the simulator's runs now names the machines that are gone for good, if the acceptance is not final without that.

**Cost.** A real loss stays unaccepted while any machine is off that has or had a part of its stripe group, which is likely in a large studio. Status stays `unavailable` or `lost`, and `forget` refuses,
until each of those has been started or named with `--gone`. In the first hour of such a machine's absence, reads of the lost bytes go on waiting. No format changes.

**What is left.** An hour after a replaced machine went off, status says `lost`, and reads fail, although its disk may have the bytes. They come back with it. `accept-loss --yes` lists those files as `unavailable`, and says to delete none.

**A tester's tries.** On five real nodes, the third machine was stopped, or paused just as the others restarted, or had been off for longer than `lost-after`. `accept-loss --yes` was left to end by itself, and exited with 2.
No file was called `lost`, reads waited, and `forget` refused. With `--gone`, the loss was then accepted within three seconds, and all files read right 20 s after that machine had been started after all. No fault was found.

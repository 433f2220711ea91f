# N158: an interruption overtook its request

It is [N95](N95-a-signalled-job-overwrote-a-save.md) on the mount that stayed, found by a comparison of the two mounts at `0b44131a`.

**How it showed.** During a cut, jobs waited in `ftruncate` and got `SIGQUIT`. Of 2,000, 44 stayed alive, and emptied another machine's later save when the cut healed.

**Cause** (by reading). `ftruncate` first asks for the file's capabilities. The signal ends that request, so the `SETATTR` is sent with its `INTERRUPT` straight behind it. In a lapse, node and keeper both read the device.
If the node got the request and the keeper the interruption, the spool was served first. The interruption found no request, and a caller was looked at only after one.

**Fix.** Interruptions come last among requests that are taken together (`mount/readers.rs`). And every call that has waited for 250 ms has its caller looked at, interrupted or not (`mount/patience.rs`), since a frozen keeper can still deliver one late.
With the looks alone, none of 1,600 jobs harmed a save. The order also matters to a wait for a lock, which a harmless signal must end. It has no test of its own.

**What the review added.** A process that is dumping its core can have a second fatal signal pending, and gets no interruption. The looks would have cut its dump short whenever a write waited. It is now spared.

**Tests.** `a_doomed_caller_is_let_go_with_no_interrupt` and `a_second_signal_ends_no_core_dump` in `patience.rs`, and `programs/signalled_truncations.py`.

**Cost** (reasoned). Each waiting call reads its thread's `status` three times in 250 ms.

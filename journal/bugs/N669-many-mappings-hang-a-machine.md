# N669: stores in 7,000 mapped files and a pause hang the machine

Found by an independent test of load and size, at 40c8c4e3. **It is open.**

**How it shows.** A job has unsaved stores in 7,000 small files that it has mapped and closed. After a pause of 4 s, the machine hung for all its users in 3 runs of 3, while status said `ok`. It still did after 125 s.
A clean stop had not ended after 150 s in 2 runs of 2 on three cores, and ended on six. With 3,000 and 4,500 files, a restart or stop takes 11 and 17 s. The node and its keeper take up to 17,000 threads.

**Cause.** `fs/writer.rs` and `fs/session/file_tokens.rs` drop all files' pages at once. In the stop, exactly 4,096 errands waited for pages under write-back, which is `AT_ONCE_MAX`. That the answer to those write-backs needs a further errand is only reasoned. After the pause, thousands waited in the same place.

**Proposed cure.** Bound the drops that run at once, and keep places for the errands that they wait for. That is only reasoned.

**Tests.** The two cases of `many_mappings_hang_a_node.py`. They were rewritten from the script that found the bug, and have not been run in this form, since they need a host to themselves.

# L51: calls through io_uring do not advance the descriptor's position

**How it showed.** `make test` failed at `ea180212` in `writes/async_appends_in_a_pause.py`, which was marked as fixed. Its append at the descriptor's position left that at 4, not 8.

**Wrong guess.** It looked like a race with the guard after the pause, and so like W3. But it failed in 48 runs of 48, always with the same figures, and then with no pause and no append.
Two ring writes of `one ` and `two ` leave a file that says `two `, and two ring reads both give `one `. So this loses data on one healthy machine.

**Cause.** The mount opens files with `FOPEN_DIRECT_IO`. In recent kernels `fuse_direct_read_iter` and `fuse_direct_write_iter` pass every asynchronous call to `fuse_direct_IO`,
where older ones did that only for `O_DIRECT`. That function counts in a copy of the position, and io_uring then stores the unchanged original in the descriptor. A local `O_DIRECT` read does the same here.
Why the case used to pass was not found out. The host may have had another build of the kernel.

**Cure.** None in this mount: a request does not say whether its offset was the position, and no answer sets it. A handle that uses the page cache takes another path through the kernel.

**On the new mount** most handles are cached. Those that are not still have the bug, and Linux leaves no cure: io_uring stores the position after the call, from a field that no reply, flag or notice reaches.

| Idea | Verdict |
|---|---|
| Keep the true position in the node | `lseek` sends no request, so a repeated offset may be meant. |
| Refuse a ring's call that repeats the last offset | That fails every program that polls a header or rewrites a block. |
| Answer short, so that io_uring goes on by itself | By the source, its retry has the old offset too. |
| Cache all readers of busy files | It brings back padded pages for every `tail`, and recalls the writer for each look. |
| **Cache a reader that was opened through the ring,** as libuv opens | Built. Only the open of a busy file looks at its caller. |

**It depends on the kernel's build.** On `7.3.0-fc-v892`, `ring_at_the_position.py` passes even at `ea180212`. So the new scenario in `appends.py` has never been seen to fail. That such a reader is now cached was seen from its recall of the writer.

## Refusing the second write
The default mount now refuses a ring's write that begins where the handle's last one did, if the rings have a write at that file's position and none with an offset that could be its source (`fuse/calls/ring_writes.rs`).
So a program that rewrites a block by its offset is spared, which the table feared for. `ring_at_the_position.py refusable` loses writes on 0.2.0, and none now.

**Cost.** A program that seeks back between two such writes gets `ESPIPE` needlessly, on any kernel after 6.12.
**What is left.** The position is still wrong, so the bug stays open. Reads are not refused, since that would take a look in `/proc` for each of them.

## With one mount
On a kernel that has the fault, only a handle with `O_WRONLY` and `O_APPEND` is direct ([cached-or-direct.md](../cached-or-direct.md)). So no read and no write goes to a wrong place, and only an appender's position is left.

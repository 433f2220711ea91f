# N155: a stall tears an append

Found by one run of CI, in the test of [N47](N47-restart-tears-an-append.md), at `80e61eec`.

## How it showed
On the new mount. Another machine's records lay between the first 2,864 and the last 136 bytes of an append by `RWF_APPEND`. Against P6. No node's log survived.
The script showed it again, in one run of two, once its nodes were also stopped now and then for 0.3 to 1.1 s.

## Cause
Linux splits a cached write after its first page. A model of the kernel showed three ways in which the first piece was saved, and the token let go, before the rest came. None needs a restart, and which of them struck in CI is unknown.

- The waits for the rest ran out: after 250 ms or 4 s for a recall, and after 1 s for a save. A stopping node returns its token with each save.
- The rest arrived during a lapse, however short. A request that waits for a token counts as a pause, so the recall went on.
- A copy of the descriptor was closed between the pieces, and that was taken for the end of the write.

A wrong guess: the run had few rounds, so the 10 s for which a stop waits for changes seemed to have run out. But a restart takes one to two seconds, and a round nine, on a host with time to spare. The run was merely slow.

## Fix
A recall, a save, a `close` and a stop wait until the rest has been taken or the call is known to have ended (`vfs/writes/pieces.rs`). The proof is another holder of the inode's lock, or the kernel's size.
The call may itself be waiting for that recall. So after 10 s the first piece is saved and the rest refused, and the call returns a short count.

## Test
In `lab/kernel/tests/kernel/steps.rs`, `a_recall_waits_for_the_rest_of_an_append` and the three that follow it. All four failed before.

## Cost
A thread that stands still between two pieces holds up the file's other users for 10 s, where it was 4 s. A save just after a short write that ends with a page costs one look at the kernel's size.

## What is left
N156: the pieces of a direct append still rely on the pause alone. Linux splits one of up to 512 KiB only if it has over 64 parts. Through io_uring and AIO its pieces are sent side by side, so refusing the rest would not give a clean short count. No cure was tried.

## What the fix has made worse
An independent test of it, at `7e9b481d`, found that an append which ends exactly with a page can be taken for a first piece. If a `chown` follows while another machine does the same, both wait 10 s, and the thread's next append gives `EINTR`.
By reading, `in_safe_hands` leaves `first_piece` set. Clearing it there would not cure appends from a mapping of another's log, which show it too. A short count took 14 s, where the whole append had taken 4 s before.
No cure was tried. The fix stays, since the old bug tore records in silence. `newmount/append_beside_chown_gives_eintr.py` is expected to fail.

That test also saw one append of 3,000 bytes in two pieces, with its full count, beside renames and links in a cluster with both mounts. Its logs were lost, and ten smaller rounds passed. N156's row has it.

## Beside `chown`
Any other request that has the inode's lock now ends the wait for a further piece. `a_change_of_owner_ends_an_append_that_ends_with_a_page` fails without that.
The same test with `chmod` passed either way: only a change of owner waits for the other machine's kernel.

## The second fix
Any other request that has the lock ends the wait for a further piece. A mapping of another log is lent its pages ([inode-lock.md](../inode-lock.md)), unless that log is open `O_RDWR` on the same machine. Only then, or after a stall of 10 s, is an append still short. The script is `fixed`.

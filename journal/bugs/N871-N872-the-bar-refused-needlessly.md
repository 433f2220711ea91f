# N871, N872: the bar refused calls that could have waited

N872 was found by an independent record of clients' requests, and N871 by reading the keeper.

## N872: `copy_file_range` gave `EPERM` during `larkfs restart`
**How it showed.** Five times in about 80 faults, and four times in 18 restarts when we repeated it.

**Wrong guess.** That this was [N726](N726-a-copy-is-refused-after-a-stop.md), made likelier since the bar now stays for [hidden pages](N835-N836-N838-sendfile-took-a-hidden-page.md). But the reader had not written the file. Other machines had, and it had grown during the restart, which is limit K51.
The keeper refused every copy of such a file until the bar was lifted, even one from its first byte, and even one that began after the size had risen.

**Fix.** Linux cuts the call's length to its own size before the call comes to the bar. That is wrong only if nothing is left, since 0 means the end. Any other short count is one that this call may always give, and its caller asks again.
So the node notes from which size the file has grown (`Note::OutgrownFrom`), and the keeper reads the call's offset, from `fdinfo` or from its memory. It refuses only a call that begins within the growth. The others wait until the bar is lifted, so that the next call passes.

| Other cure | Why not |
|---|---|
| Never refuse | A call at the old end would give 0, and its caller would keep a part of the file with no error. |
| Have Linux repeat the call | fanotify can only allow or deny, and its wait ends only for a fatal signal. |
| Allow only calls that were not cut at all | Most callers ask for more than the file has. |

**Cost.** A program that makes one call, has not asked for the size first, and takes a short count for the end now gets a prefix where it got `EPERM`. `cp`, Rust, Go and Python all go on until 0. One more look at `/proc`, only for a copy of a file that has grown. Beside a node of level 8, all of the file counts as growth, as before.

**What is left of K51.** A call that begins at the old end or beyond, which includes any copy of a file that was empty. The same record, run again, had one such refusal in 11 restarts.

## N871: no thread for a call
**Cause.** Each call at the bar has a thread, and one for which none could be started was refused.

**Fix.** Such calls take turns at one thread, which the keeper starts with itself. They all wait for the same node. A plain `read` does not join that line, since the node's own errands make those while it catches up.

## Tests
`copy_of_a_grown_file.py` and `copies_beyond_the_keepers_threads.py`. Both failed before.

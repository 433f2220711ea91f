# N1022: an overtaken append is sent as zeroes

**Found by** an independent test of shared logs and their followers. It needs no fault, and 40c8c4e3 has it too.

**How it showed.** Several machines append with `O_DSYNC`. `sendfile` gave a whole record as zeroes, on the machine that was appending it, for up to 50 ms.

**Cause.** A write that lengthens the file keeps the size from rising over a padded page. Whether it does was judged by where it *aims*. An append that other machines have overtaken aims below the kernel's size, and still lands at the end.
Its commit is answered only once other kernels have the size. Meanwhile any fill here could learn that size from the manager, and raise it over the padding.

**Fix.** Both judgements in `Vfs::write` now go by where the write lands too.

**Cost** (reasoned). Such an append now treats the last page as any other append does: it evicts it, and waits for whoever holds it.

**Tests.** `an_overtaken_synchronous_append_is_not_sent_as_zeroes` in `lab/kernel` failed before. A first form, in which a `stat` was to learn the size, passed without the fix; a fill of another page does learn it.
`followers_of_shared_logs.py synchronous` runs the load on real nodes, but is too short to have shown the bug. The finder's, of 30 s, showed it after 24 s on the same cores.

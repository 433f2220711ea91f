# N703: each write of a redirected 32-bit program is saved by itself

Found by an independent review of the design, at `40c8c4e3`.

## How it showed
A 32-bit program whose output a shell had redirected took 2.4 to 2.9 s for 1,000 lines, against 0.04 s. Each write was committed before it returned.

## Cause
After any `close` of a handle, its writes may come from io_uring with no descriptor left, so each is saved until one is seen to be a plain call. The node knew none of a 32-bit program's writes, so that doubt never ended.

## Fix
It knows the 32-bit `write`, `writev`, `pwrite64` and `pwritev`, from the look that it made anyway. On x86-64 the first has the number of the 64-bit `stat`, and is told from that by its first argument, which is too small for a pointer.
`pwritev2`, and a `write` to a descriptor above 65,535, stay unseen.

## Cost
None. Those calls also no longer get `EINTR` when another machine moves the end of their file.

## Test
`writes/redirected_32_bit_program.py` counts the commits, and failed before.

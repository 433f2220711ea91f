# The first build

## The problem
`make demo` is the first thing that a newcomer runs, and it waited 6 to 12 minutes for the compiler. The release profile had `lto = "fat"` and one codegen unit,
so most of that time was spent on one core, however many the machine had.

## The options
`make build` in a fresh checkout, with the crates already fetched, on a quiet host with 32 cores:

| Profile | Time |
|---|---|
| `ea180212`: whole-program optimisation | 367 s |
| Cargo's own release profile | 79 s |

A second pair of builds gave 372 s and 79 s. The demonstration then runs for 25 s, so a first `make demo` takes 104 s once its packages are installed.
Thin link-time optimisation was not tried.

## The choice
`release` is Cargo's own profile. Whole-program optimisation has moved to `dist`, which `make deb` uses, so what a studio installs is as fast as before.
The price is that `make build` and the benchmarks now give a somewhat slower program than the package has. Allow for that when comparing with `ea180212`.

## What is still slow
A build of the workspace with all its tests costs 38 minutes of processor time, and 106 s on 32 cores. `cargo test -p CRATE` picks other features for the dependencies
than the workspace does, and so builds them again. `cargo test --workspace --test NAME` does not.

# Splitting the client into parts

## The problem
`Client` had 149 methods in 15 files, all on one struct whose fields every file could reach. Eleven of the files called each other in one cycle, and eight
borrowed the token table. `valid_lease()` looked like a question, but could drop every token and lock. A reader could not tell what a change might break.

## What we chose
Nine parts, each a type with private fields that uses only the parts before it; `protocol/client/src/lib.rs` lists them. `Client` keeps its public calls and
only passes them on. The compiler now holds the order: a part cannot name one that it was not given.

The plan was to let the session call upwards through one hook when the lease changes, because losing locks and asking for sizes again seemed to belong to
the writer and the reader. **That guess was wrong.** Both need only the table of open files and the token table. With the record of held locks moved into the
table of open files, the session does both by itself, and there is no hook.

The predictor was two mechanisms that shared one map. Listing directories early stays with the metadata, and prefetching the next files moved to the reader.

## How we know that nothing changed
The simulator's digest covers a run's whole history, times included. For seeds 0 to 199 it is the same before and after.

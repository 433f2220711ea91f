# Turns at a file

**The problem.** A writer gave its token to any reader after 5 ms, so a save in place cost a commit and two rounds of recalls for each 5 ms that it spent writing ([N693](bugs/N693-N695-N452-a-save-in-place-is-sliced.md)).

**The limit.** A save in place must take the pages from every reader once, and commit once. So it costs what a save by `rename` does, and the slowest of one round of recalls. An emptying costs a further commit and a round of notices.

**The choice.** A writer that is at work puts off a reader's recall (`fs/files/turns.rs`). No message or record changes, and every answer is one that a slow machine could have given before.

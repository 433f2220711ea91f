# N980 to N983: what the checks after the work on crowds found

N982 and [N983](N983-a-restart-marked-every-open-file.md) are fixed.

**N980: a killed program outlives a paused node.** An independent check of the promises found it. Six of eight busy programs did not end until the node went on, and five of eight at 5d8b73bc. By reading, the keeper passes over a request that the node holds before it asks whether its caller has gone (`keeper/stand_in.rs`).
It could refuse such a look at once. A change must first be kept from landing later. The case is `killed_program_outlives_a_paused_node.py`.

**N981: a follower read an append at the wrong place.** The same check saw it once in 819,000 calls with 175 faults. A `sendfile` gave its own machine's unsaved record at offset 17,886. That node was cut off 36 ms later, and another machine's record took the place.
By reading, an append that comes after `place_appends` in `fs/reader.rs` is painted at its guessed end. A read could end before an unplaced append, or commit and plan again. About 4,500 aimed reads and 40 more cuts and pauses did not repeat it. It [has since been forced and fixed](N981-N1002-N1100-an-append-is-read-at-a-guessed-place.md).

**N982: moves of directories hung for good, with no fault.** N53's case found it in `make test`, and it then hung in 6 of 74 runs. Two or three nodes each had one call in hand at a manager for ever.
The circle is old: at 5d8b73bc one run of 20 had a call of 6.45 s, since a request that was sent anew after 6 s broke it. [Waiting for a call in hand](../a-managers-bounds.md) took that way out away. We first blamed the host's load, and misread 21 passes as 24.
Now no such wait is endless: a request is sent anew after 6 s, then after 24 s, and so on. All of 48 runs then ended, two of them with a call of 6.5 s. The cost is one copy of each request that waits over 6 s, which has not been tried at full size.
Which requests form the circle is not traced, so its 6 s stay open as H26. Only N53's case shows the hang, in about one run of twelve.

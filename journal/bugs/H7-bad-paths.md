# H7: Saves waited for as long as one path dropped large packets

**Found by** somebody whom the records do not name. [sick-machines.md](../sick-machines.md) had left it open, and the first audit of the code reproduced it.

## How it showed
Packets of over 1,000 bytes were dropped between a manager and two of the seven other machines. Saves on those two were still waiting after 60 s, and status said `ok`.

## The cause
Everything that finds a fault relied on small datagrams, or on a node's test of its own link. The datagrams passed, and each node found one witness on its good side.
A call gave up when its connection timed out, and was then sent on the same path again.

## The fix
The cure is below all callers, in `host/src/rpc`, so it covers clients, Raft, recalls and fragments alike.

- **A review** (`review.rs`) begins when a call has waited 0.8 s, or longer if all replies are slow, or when a connection breaks. It opens a test connection each way, and nearly always ends there.
  If none passes while ten pings are answered, the path is bad.
- **A detour** (`detour.rs`) then carries all messages between the two. It leads through a third node whose paths to both have just passed. If there is none, as for machines behind one switch,
  it is the direct path in packets of 576 bytes. A change of route counts as a broken connection, which every caller already bears.
- **If no route is left,** as behind a firewall that lets only datagrams out of one room, the nodes that cannot reach most of the council count as sick (`council/src/self_test/paths.rs`).
- Status is `degraded`, and names both ends. A bad path is reviewed again every two seconds or so, and taken back once it passes.

The first version found one bad path at a time. A save from behind a switch then took 13 s, since it tried five stores in turn. A node now reviews all its paths when it takes its second detour.

Moving the manager, which the first report suggested, would not do: any two nodes may have to talk, and the next manager has bad paths of its own.

## The tests
`protocol/node/tests/simulated/bad_paths.rs` has both faults in each direction, relays that are paused or die, the switch, and the room. `bad_paths_among_other_faults_break_no_promise` adds them to
the simulator's other faults (`sim --faults BadPaths`). `known/one_bad_path.py` is the case that first showed it, and now has the other two shapes too. Its saves take 2.1 to 2.7 s.
The planted bug `paths-are-never-reviewed` takes the fix out again.

## The cost
A review is two connections of 10 KiB. A node runs at most 20 at once, and one for each peer in 1.5 s. A detour doubles the hops, and loads a third machine's link. Neither was timed.
The wire format gains four kinds of message, one request and a field in each node's report.

## Review
Nothing was found in the fix. `bad_paths.rs` now also has three nodes, a node that joins and restarts with a bad path to the chair, a cold start with bad paths among the seats, and healthy nodes beside wholly sick seats.
A start through a bad path takes under 3 s.

200 seeds passed with `BadPaths` beside pauses, kills, old and empty disks, slow links, lost packets and one-way cuts. 80 more, on three nodes with power cuts, showed only a fault in the count of free room, which is fixed.
With `--fuzz`, seed 913055 listed a directory for ever, and passes now that a listing goes on from the last of two equal names (`a_page_with_one_name_twice_is_not_listed_for_ever`). No node panicked.

Not run: a change of address with a route in place, and a message of an earlier era through a relay. By reading, the message inside is fenced as a direct one is.

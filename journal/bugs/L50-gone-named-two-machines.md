# L50: `--gone` gave up a machine that was not meant

**Found by** a tester of the fix for L40. The bug is older than that fix.

**How it showed.** Five machines were called n0 to n4, and had the ids n1 to n5. Two had burnt and a third was only off, so the council was gone.
`accept-loss --yes --gone n3,n4` gave up all three, called six files `lost`, and advised deleting them.

**Cause.** A refounding took every member that had the word as its id, name or address. While there is a council, such a word is refused.

**Fix.** A refounding refuses a word that is one node's id and another's name, and asks for an address (`given_up` in `council/src/refounding/plan.rs`).
A name or address that several nodes share still means all of them that are absent, since a machine that has had a new image has several nodes.

**Test.** `a_word_that_is_one_machines_id_and_anothers_name_gives_up_neither` fails without the fix. In the tester's script on real nodes, the command now refuses.

**Cost.** Machines whose names look like ids may have to be named by address.

**Review.** On five real nodes, the command refused the word with and without `--yes`, and changed nothing. With the two burnt machines named by address, it asked for the third. Once that was started, all 15 files were right.
In one of two such runs by address, the reads had not ended within their limit of 6 s, on a host that was overloaded. That was not traced.

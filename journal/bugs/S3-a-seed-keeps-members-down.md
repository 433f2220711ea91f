# S3: Whatever answered at a seed's port could keep members from starting

**Found by** the first audit of the code, in its parts on security and on operations.

## How it showed
- With the first machine's node stopped, an ordinary user listened on its port and sent 65 bytes. Every member that then restarted exited with "it speaks protocol version 0".
- The first machine booted with an empty disk and `--new`, as the README's commands had it. The other five exited at every start, and each told the operator to empty its directory.

## The cause
A refusal from the `--join` addresses was fatal, whether or not the node remembered other members. A refusal of the key or the version is not even authenticated.

## The fix
- For a node with a data directory, a seed's refusal is a warning, and the node goes by the peers that it remembers (`larkfs/src/node/site.rs`, `council/src/contacts.rs`).
  That does not depend on their answering, since after a power cut they may be late. Only a founder that nobody has ever joined still fails, as it has nobody to go back to.
- That error now says to keep the directory.
- The README gives `--new` once, and one command with `--join` for every boot of every machine.

## The tests
Each fails without the fix.
- In `protocol/node`: `members_start_after_a_power_cut_although_their_seed_has_founded_another_cluster` and `a_member_that_is_told_to_join_another_cluster_goes_back_to_its_own`.
- On real processes: `security/false_refusal.py` and `operations/second_founder.py` in `lab/bugs`.

## The cost
A member that really has a wrong key or version now waits, where it used to exit. Its log gives the reason first.

## Review
**Found** by reading: the second that a seed has to answer was counted for each byte, so a stranger could delay a start by about a minute. It now covers the whole answer (`net/src/handshake.rs`).
The test is `a_stranger_that_answers_byte_by_byte_is_not_waited_for`.

# A page that is written back must not undo another node's save

**Outcome: replaced.** This cure left more gaps than the three below. [L11](bugs/L11-written-pages-undo-saves.md) describes the present one.

## The problem
An independent check stored one byte through a shared mapping, and then had another node save the file over. That save dropped the first node's pages, so the kernel wrote the dirty page back, whole.
Within two seconds 4,095 old bytes were back over a confirmed save, in six tries of six and with no fault. The documents had warned only of two machines that both store to one page.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| Have the dirty pages written before the other node's change | A paused node cannot do that, and its pages come back later all the same. |
| Discard a dirty page when its file has changed | That loses the store, even if the other node wrote another byte. |
| Always write only the bytes that differ from the page as it was filled | A page of small integers differs in a thousand places, and each would be an extent. Every program that writes through a mapping would pay. |
| **Do that only for a page whose file has changed since the fill** | Chosen (`pages/originals.rs`). Other pages are written whole, as before. |

The node keeps a copy of each page that it fills for a file which is open for reading and writing. That costs one more copy of those bytes, which we did not time. A store of the value that a byte
already had cannot be seen. It then counts as having come before the other node's save, which is true, since it was made first.

## What is left
- The copies are bounded at 64 MiB for a node. A page without one is written whole.
- In a page with more than eight separate changes, everything from the first to the last is written.
- A page that the kernel writes back *before* the other node's change is buffered whole, and may be committed up to a second later. To close that, a commit would have to carry both forms, and let the manager choose.

The scenario is `an_unwritten_store_does_not_undo_the_rest_of_another_nodes_save`. Without the cure it finds 4,094 old bytes.

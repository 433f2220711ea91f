# The client's tokens

Reasoned unless it says measured.

## A grant that is overtaken by its own recall
The protocol gives every grant and recall a serial, so that a client can ignore a grant older than a recall that it has
answered. Keeping those serials means keeping a mark for every token ever let go of.

A late grant can only come from a call that was already in flight. So the client marks a token with the number of the
latest call begun, ignores that token in all calls up to it, and drops the mark when they have ended. That is stricter
than comparing serials (now and then it throws away a good grant, which costs one more question), needs no memory when
idle, and also covers a case that has no serial: dropping a directory's attributes after a change that this node made to
it through another shard.

## What the kernel has
One rule, with no exceptions for a node's own changes: whatever the kernel was lent under a token is forgotten before any
manager hears that the token is gone. The tempting exception is that the kernel updates its own names after `rename` or
`create`, so there would be no need to tell it. It is wrong twice. A change that fails leaves the old name in the kernel
with no token behind it; and a renamed name keeps its old timeout under a new name, for which no token may be granted.

Forgetting is tracked apart from the token, because several parties can start it (a recall, its duplicate, a new term,
eviction), and each must wait for the one that is really under way.

## Two questions at once
A caller that finds the same question in flight may not use its answer, which may have been true only before the call
began. It waits, looks in the cache, and asks for itself if no token came. For something that changes too often to get
a token, that is two round trips where one would do; for 400 threads opening one texture it is one call.

## Keeping a listing through one's own changes
At first a change surrendered the directory's listing, so every create was three round trips: the kernel's lookup of the
new name, the create, the commit. Two ways to keep the listing:

- Surrender it, and take it back if the directory's version has risen by exactly this change. Rejected: how far a change
  moves the version is the manager's business (a rename moves it by two, or by none), and a wrong guess is a stale name.
- Never let go. The manager does not recall a listing from the node that submitted the change; the client treats the
  named entries as unknown while the change is in flight, and amends them from the answer, but only if it has held the
  listing throughout. Everybody else's changes still recall it. Chosen.

Holding a listing has a price: the next writer must recall it, and waits out the lease if the holder has died. So a node
lists a directory that it writes to only after eight changes in a row with nobody else's between them.

## Testing
`protocol/client/tests` runs random calls from three nodes against a plain model. Each node has a pretend kernel that keeps
everything for as long as it is allowed and takes 20 ms to forget; after every call, all of that is compared with the model.

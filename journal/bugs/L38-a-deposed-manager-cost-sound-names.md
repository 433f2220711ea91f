# L38: a deposed manager made `accept-loss` remove the names of sound files

**Found by** a tester of the core.

**How it showed.** One of ten machines could not reach the other replicas of an idle shard that it managed, but kept its lease. They elected another manager. An artist then saved 20 scenes in that shard, and moved them to another shard's directory.
On a third machine, which reached everybody, `fsck` called all 20 `dangling`, and `accept-loss --yes` removed their names and exited with 0. That happened in three runs of three.

**Cause.** A manager that proposes nothing does not find out that it has been deposed. Users are safe from it, since its successor calls the roll of those who hold tokens. The operator's commands take no tokens,
and it answered them from its old state, which had none of the newer inodes. The second look went to the same manager. It could also hide newer names and newer losses from `fsck`, and tell `accept-loss` that nothing was left to wait for.

**Fix.** A manager commits a barrier before it answers `InspectNames`, `InspectInode`, `ListLosses` or `AcceptLosses`, as it already did for the mender of names. A deposed one cannot, so it steps down, and the question goes to its successor.
That covers `fsck`, `accept-loss` and `where`. `drain` and `forget` put none of these questions: they go by the council, and by what each node says of its own disk.

**Tests.** The four tests of `deposed.rs` in `protocol/node` fail without the fix. The tester's script, run again on real nodes, found no dangling name, and every node listed all 20 scenes.

**Cost.** `fsck` and `accept-loss` put an empty entry in a shard's log for each name that they check, and `where` puts one. Those of one page are synced together.
With debug programs on a busy host, `fsck` of 5,010 names took 0.56 to 0.67 s, where it took 0.29 to 0.53 s. A shard that cannot commit within 4 s now counts as not answering these commands. No format changes.

## Tries to break the fix
Another tester found nothing, on real nodes.
- In nine turns on ten nodes, a manager was cut off from three or four of its replicas, and sometimes from the artist too. Scenes were saved and moved, and `fsck` or `accept-loss --yes` ran on that manager or on a third machine.
  No name was called dangling or lost, and all 90 scenes were whole afterwards. On the machine that was cut off, `fsck` called sound files `unavailable`, after up to 21 s. This load was not run without the fix.
- The barriers need no room. Ten runs of `fsck` over 10,000 names passed while other files filled every disk, five of them with the metadata full too. Files could still be deleted.
- Three machines ran `fsck` over 24,000 names 70 times on busy cores, beside saves, renames and locks, and for half of the time three links carried only 10 Mbit/s. Every run said that all was safe, no lock was lost, and no save took over 1.3 s.

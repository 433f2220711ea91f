# B8: omissions in the guides, a silent old kernel, and a wrong address

**Found by** the first audit of the code, as it took stock of what the documents admit.

**A restart breaks open files.** The guide did not say so. `docs/operations.md` now does, where it describes stopping and upgrading.

**Shared mappings before Linux 6.6.** They failed, and nothing said why. A node now refuses such a kernel ([W11](W11-mounts-that-cannot-keep-the-promises.md)).

**Two interfaces and no name server.** A node with `--listen 0.0.0.0` takes the address by which it reaches its seeds. If none could be found, it took that of the default route, and kept it.
It now goes by the members that its identity remembers. A node that is not yet a member does not start without a seed. Test: `operations/two_interfaces.py`.

**Cost.** None, and no format changes.

## Review
The change was read, and the guide's procedures were followed on real nodes ([checking.md](../checking.md#the-guides-procedures-on-real-nodes)). Nothing was found.

# Pinning the wire and disk formats

## The problem
About two hundred types are encoded by the position of their fields. Swapping two fields passed every test, because every test ran one build against itself,
and would then have misread every old disk. Nothing tied a change to a version number: a node even accepted an identity file of any older format.

## Options
| Option | Verdict |
|---|---|
| A sample value and its bytes for each type, written by hand. | Two hundred samples, most of private types. A new type or variant is unguarded until somebody remembers it, and two swapped fields of one type show only if their samples differ. |
| Trace each type through its `Deserialize`, as `serde-reflection` does. | It needs no samples, but still a list of types in each crate, and it cannot see which method number a request has. |
| **Read the definitions from the source, and pin the codec with golden bytes.** | Chosen. An encoding is a function of the definition and the codec, so the two together fix the bytes of every type, and nothing has to be listed. |

The price is that a renaming, which changes no byte, fails the test too. The record is then deleted and made again, and the reviewer sees that only names differ.

Layouts that are written by hand are outside this: keys, log frames, the store's cells, parity and checksums. For those, the disks of a five-node cluster are kept,
46 kB in all. They must start, and give back their files with two nodes down. The handshake's preamble and the framing of encrypted records are pinned by neither.

## One version for a disk
The identity file and the metadata had versions of their own, 1 and 2. They now share one, which the identity is checked against first, so an old data directory is
refused with a clear message before anything in it is touched.

## Pinning was not enough
The record could be made again, and was: format 4 had fourteen layouts. The seven earlier recorded clusters were started under ea180212. None was refused, and none came up.
Raising the number did no better, since the older disks were then refused. No stored byte had ever survived an upgrade.

| Option | Verdict |
|---|---|
| A tagged encoding, such as Protocol Buffers. | Every record of ea180212 would need converting first, and inodes would grow by a tag for each of 20 fields. |
| A version byte before every value. | The same, since today's values have none. Each type that contains a changed one would need an old twin too. |
| **A mark that no old value begins with, and that a value carries only if it needs it.** | Chosen. `0x80 0x00` is a number that postcard never writes. A value is encoded at the lowest level that can express it, so ea180212's records are read where they lie, and an inode that uses nothing new costs nothing more. |

Serde hands nothing down to a value's parts, so the level travels in a thread-local. A value with a new field is encoded twice.

- **A record is never made again.** The test takes today's definitions back to each released level, by leaving out what `Since` and `reshaped!` mark, and compares those. A renaming needs `#[serde(rename)]`.
- **Builds between releases** have the same level and may mean different things by it. The build script hashes the stored and the sent definitions. The first hash goes into the identity file and the second into the handshake, so nobody has to remember to raise anything.
  A change of meaning that changes no definition is not seen.
- **The handshake negotiates nothing.** It only checks that two ranges of levels overlap. The council raises the map's level once every expected member's program knows it, and then refuses older programs.
  ea180212 speaks no level that this release does, so level 6 is allowed from the start, and a machine that is away is not waited for.

[upgrades.md](upgrades.md) says how older disks are taken over.

## Level 8 is 40c8c4e3
That commit went into use before its level was pinned, as 0b44131a had. So it writes its fingerprints into every disk, handshake and datagram key, and refuses whatever has others. `Level::fingerprints` keeps them.
c22deff8 had pinned level 8 with fingerprints of zero. That would have refused every disk and peer of 40c8c4e3, and no test would have noticed, since its recordings were made with zero too.
So `level-8.txt` and both recordings were made by 40c8c4e3's own code, with its fingerprints declared. Only the recorder is later.

This program speaks three levels, 7 to 9. Dropping level 7 would have saved little, and broken the upgrade that 40c8c4e3's manual describes. Two places had assumed that there are only two:
the format of the identity file, which would have put a disk of level 8 back to 7, and the check of a mount's layout.

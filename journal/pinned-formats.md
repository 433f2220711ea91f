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

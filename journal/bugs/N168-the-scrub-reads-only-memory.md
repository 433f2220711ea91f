# N168: the scrub reads the page cache, and not the disk

## How it showed
In five windows of 20 s, a node scrubbed 34 to 39 MB, and read at most 8 KiB from its device. So rot stayed hidden until a reboot, which a power cut gives to all nodes at once.

## Options
| Option | Verdict |
|---|---|
| Drop the pages, read, and drop them again | It evicts what the node serves from, and throws away what may be the last sound copy. |
| `O_DIRECT` for all reads | The page cache is what serves hot fragments. |
| **`O_DIRECT` for checks, on a descriptor of their own** | Chosen (`File::past_cache`). A file system that has no direct reads is read as before. |

## What else had to change
- Repair asks whether a fragment is sound before it mends it. Through the cache, it would have found it so and dropped the report. A census still reads through the cache, since it asks what can be read.
- The hint of whether a page is cached starts the kernel's read-ahead, so a check does not ask for it.
- Damage in the database stops the node, and the next start checks every page. That start would read the cache, pass, and stop again at its first scrub. So a page that is sound in the cache is written anew, as is a part of the log that the device cannot read.
- The database's scrub held the writers' lock, which is too long for a device. It now takes it only for a second look at a page that has failed.

## Cost
The scrub now really reads the disk, at the pace that it has always claimed. With 2,232,320 bytes of one store cached and none of another, two passes changed neither figure. No effect on latency was measured.

## Tests
`hidden_damage.rs` damages each kind of file beneath a simulated cache. `storage/scrub_reads_only_memory.py` does it beneath a real one.

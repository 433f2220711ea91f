# K9: wrong bytes after a restart

Found by a reading of the journal and the manual for what they admit but did not list, at `200c5ebe`.

## How it showed
A `read` gave wrong bytes 4 s after a restart, beside racing appends. The gate does not list it.

The evidence: `restarts.md`, Figures; `larkfs-lab check --faults restart`.

## State
Seen once. No fix has been tried since, and `make test` has no test that is marked for it.

`lab/kernel/tests/kernel/steps.rs` now kills and restarts the node at each step of appends, overwrites, stores, punches, `chmod` and reads, beside another machine's append. It found no wrong byte. It kills only between a program's steps, and never while the node is serving its request.

## It was this mount, and no restart was needed
The sighting is from `05f9e228`, which had only the mount that has stayed. So it did not go with the other. That commit was built again, and given a load of nothing but appends and reads of logs:

    larkfs-lab check --nodes 4 --faults restart --rounds 8 --fault-seconds 4 --workers 2 --pause-ms 3 --mix 0,0,4,6

These were development builds on three crowded cores. The checker reads a log in the same way at both commits.

| Program | Runs | Calls | Reads with wrong bytes |
|---|---|---|---|
| `05f9e228` | 3 | About 70,000 each | 32, 7 and 5 |
| The same, with `--faults calm` | 1 | 41,061 | 1 |
| `51fb3c7e` | 3 | 195,702 | None |
| `adc5858d` | 5 | 306,936 | None |

Each of those that were looked at had whole records and then a tail that was none, and the first came before any restart. The first run also had one read with another record than a later one showed in that place.

## Cause
Linux ends a direct append by raising its size to where it had aimed. If another machine's record has landed there first, that size lies within the record, and a cached `read` stops at it.
At `05f9e228` the true size followed in the background. Since `6b0f78a6` it is given before the append is answered, and since `7a565ee0` an append beside a cached handle takes the Write token, so that its end is known.
The last appends that were exempt went with [W37](W37-a-copy-missed-its-own-append.md#appends-that-may-go-on).

`a_read_beside_racing_appends_ends_with_a_record` in `lab/kernel` gives such reads in 3 of 88 seeds without that raise, and in none with it. `overtaken.rs` forces the short size itself.
That ties the symptom to the cause in the model. The real program was not bisected, and the original run's bytes were not kept, so it is an inference that the sighting was one of these.

**Wrong guess:** that the restart mattered. The earlier search killed the node at each step, beside one append. It needed readers and appenders on several machines at once, which the usual mix has one step in ten.

# N963: `larkfs restart` gives `SIGBUS` for a page that never changed

Found by an independent test of shared logs and locks. **It is open**, and 40c8c4e3 has it too.

## How it showed
Machines changed a file's size under `flock`, by `ftruncate` up and down and then a write. One restarted its node. A program there loaded the file's first byte through a mapping, waited about 6 s, and died of `SIGBUS`. The file's other users waited too.
It takes about 20 restarts. Without the truncations, 35 showed nothing. It is akin to [W10](W10-failed-fills.md), but that bug's remedy, a lock round both changes, is followed here.

## Cause
This is read from the log, and was not traced. The new node cuts the kernel's size, and that cut waits for the page that is being filled. By then another machine has lengthened the file within that page, so `vfs/fills.rs` finds `shows_strays` and refuses.
Linux tries again at once, so the cut never gets the page. The third refusal is `SIGBUS`.

## What might cure it
Neither has been tried, for lack of time.
- After a restart, begin no such cut while a fill of its page waits or the token for the map is lacking. The fill then settles the size, as at other times.
- Answer the fill with the cut's version, and drop the page once the cut has ended.

## Test
`kernel/restart_refuses_a_page.py`, which is expected to fail. It does not force the race, but restarts nodes for up to two minutes, and so runs in `make test-long`.

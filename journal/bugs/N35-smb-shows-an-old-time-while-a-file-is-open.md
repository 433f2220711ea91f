# N35: smb shows an old time while a file is open

Found by an independent test of the packages and Samba gateways, at `200c5ebe`.

## How it showed
SMB gives a file's old time while any client has it open.

## Test
`lab/bugs/scripts/gateways/smb_shows_an_old_time_while_a_file_is_open.py`

## Cause
Samba keeps an open file's time with its share modes, and answers from there.

## Fix
The recipe turns off `smbd search ask sharemode` and `smbd getinfo ask sharemode`. The case `listing` shows the first.

## What is left is Samba's
In the source of 4.17.12, `open_file_ntcreate` (source3/smbd/open.c, line 4298) replaces the time that `stat` gave by `get_share_mode_write_time`, under no condition or setting.
That gives `old_write_time`, which `fresh_share_mode_lock` sets at the file's first open, and which only an SMB client's own change of the time renews. The answer to the open is made from that copy, with no further `stat`.
So no file system can cure it, and the case `local` shows the same on a local disk. Samba's commit b6c8d5d8291, "implement modern write time update logic", ends it: the function is in 4.22.0, and gone from 4.23.0. That release was read, and not run.

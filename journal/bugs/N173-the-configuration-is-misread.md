# N173: the configuration file is misread in silence

| Line | It was | It is | Why not more |
|---|---|---|---|
| `config = FILE` | Ignored | Refused | An include needs rules for order, cycles and relative paths, and variables already override a shared file. |
| `100Mb` | Megabytes | Refused, and for a rate so is `100mb` | To read it as bits would cut a running node's capacity to an eighth. |
| `$HOSTNAME` | Kept as typed | Refused, unless it is in single quotes | A service has no such variable, and to expand one would move the data directory of a node that has been using the literal name. |

A bad value and a repeated option used to be reported as flags. Each value now goes through its option's own parser as its line is read. The status stays 2, on which systemd does not start the node again.
`join` may have spaces or a last comma, and an address with no port says so.

## Tests
Those of `config_file.rs` and `units.rs`. `larkfs doctor` was also given 25 generated variants of a configuration and 10 of a key file, with other encodings, line ends and spacing. It read all rightly but the two empty ones, which it refused.

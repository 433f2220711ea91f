# Operator commands: steps, surveys and second looks

## Nothing is gathered until somebody looks
Riding each node's counters on its lease renewals would make `top` and the dashboard free to read, but every council member would
take in 1,000 sets of them, 2.5 times a second, for ever. Instead a command asks every node when it runs. The price is a connection
to each of them from the node that is asked. That is why `status --json`, which scripts poll on every machine, surveys only with
`--survey`: otherwise monitoring 1,000 nodes would open a million connections. (Reasoned; only this side was built.)

## `fsck` takes no tokens and holds nothing still
Walking the tree through the mount would take a token on every inode, so every save afterwards would need a recall. So `fsck` reads
managers' applied state directly. The tree then changes under it: a file replaced between reading its name and reading its inode
looks dangling, and a segment that the cleaner has just moved looks lost. Whatever looks wrong is read again from its name, 300 ms
later, and is reported only if the same inode looks wrong twice. A test runs it ten times beside a loop of create, rename-over and rmdir.

It asks stores only whether they have each fragment. Reading 200 TB is the scrub's job.

## Commands are loops of bounded steps
A page of names, or 8 MiB of a file, is one request on the control socket. The node keeps no state for a command, so an interrupted one
leaves nothing behind, and the progress bar needs no protocol.

## A wrong guess
The configuration file was first going to be systemd's `EnvironmentFile`, which needs no code. But it then works only under systemd,
and a misspelt name is silently ignored. Turning each line into a flag, unless a flag or variable overrides it, takes 50 lines and
reuses all of the command line's checks. Its first version parsed the command line twice without allowing for `--help` ending the first
parse, and panicked; a test now runs every command's help.

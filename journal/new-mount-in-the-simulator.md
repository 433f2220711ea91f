# The new mount in the simulator

## The problem
The simulator ran none of the old mount, so each of its rules about the kernel was tested only by racing real programs. The new client must meet the simulator's
faults and checker before it can be the default, and the old client must go on meeting them for as long as it ships.

## The options
| Option | For | Against |
|---|---|---|
| Move the simulator to the new client at once | No code to throw away | The client that ships would have no simulator, perhaps for a whole release |
| Keep the move on a branch | The same | A failing seed could not be replayed on the main line, where it is fixed |
| Write the simulator against the new client's calls, and adapt the old client to them | Both run from one program. The switch deletes one file | 230 lines to throw away |

The third was chosen: `larkfs-lab sim --new-mount`.

## Under the model of Linux
`--kernel` puts `lab/kernel` between the workers and their nodes, so `protocol/vfs` meets the same faults. Both modes are kept. A client by itself must give one version
for each read and survive a call that is dropped at any point, while a buffered read may be torn, and a system call outlasts its killed program.

| First runs | Failed | Cause |
|---|---|---|
| `--new-mount`, 200 seeds | 11 | In nine, two writers of one file waited for ever, once with no fault that could matter. In two, a write took over 5 s. |
| `--kernel`, 80 seeds | At least 7; the run was cut short | The same hang, a rename with two winners, and one wrong read. |

The checker had to learn three of the contract's changes first: an overtaken absentee's writes may fail, a lost lock is proved by a save and no longer by a read,
and a move that replaces nothing may not be refused.

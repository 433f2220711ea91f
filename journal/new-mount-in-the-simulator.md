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

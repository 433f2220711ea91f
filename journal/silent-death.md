# Measuring saves through a silent death

## The problem
The published peak killed a process. Its kernel then resets every connection, so the others know at once. A machine that loses power says nothing, and calls to it fail only after about 350 ms of probes.
An independent peak with such a death had a save p99 of 362 to 370 ms, where ours showed 170 to 190. A p99 can also miss a death altogether: six artists make about 1,200 saves in a run, and the slowest twelve do not count.

## What the benchmark does now
| Change | Why |
|---|---|
| `bench-peak` and `bench-peers` cut the victim off, unless told to kill it. | That is the death that a studio has. |
| `make demo` freezes its victim. | A cut needs root. A frozen node's kernel still takes some bytes, but it neither answers nor resets. |
| Each artist's slowest save in the 2 s after the death is reported, less its slowest in the 2 s before. | It is what that person notices. The difference can be negative, which shows the noise. |
| Memory is touched beforehand, and freed evenly during the run. | A virtual machine's host takes free pages back. Touching one again cost 2.4 s a GB against 0.1, which was 40% of the processor time. To touch it only beforehand does not help where the host takes it back within seconds. |
| `scripts/bench-saves` names each row, and takes any build's program or a peer. | The benchmark must be the same for both sides of a comparison. |
| `--busy` and `--disk` | Artists' machines render, and their disks take 3 ms to sync where this host's take less. |

Figures from before this change had a killed victim and cold memory, so they do not compare with later ones.

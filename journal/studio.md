# The studio's own peak, on separate machines

**Outcome, at first: 20 to 22 GB/s through a death, with no error. One call took 6 s, and its cause is not known.** The figures are in [earlier-figures.md](earlier-figures.md#the-studio-600-nodes-on-200-machines).

## The problem
The main job had never run in its own shape. On one host, 600 nodes measure only the host. The benchmark could already run in parts on separate machines, but it had three gaps:

| Gap | Now |
|---|---|
| A machine that lost power took the record of its confirmed saves with it, so exactly those saves went unchecked. | A victim keeps a ledger on its local disk, and reads those saves back once it is up again. |
| One part read every writer's scenes back, which at real sizes is 30 GB through one link. | Each writer's scenes are read back by another part, after everybody has finished. |
| Nothing put the hot pack's manager on the machine that dies. | The victim makes that pack's directory. In one run of three the shard had moved by the start. |

## How to run it
The same command goes to every machine. We rehearsed on twelve, which found no fault.

```
studio="scripts/studio --machine $I --machines 200 --dir /srv/studio --data /var/lib/studio"
$studio up --founder FIRST --key-file KEY --cache 1GiB
$studio leader                                                    # on any one machine; its machine is the victim, V
$studio --victim V --run one peak -- --scale 1 --pack-budget 12GB # then cut V off, and cut its power
$studio up ... && $studio --victim V --run one check              # on V
```

## What the runs showed
- All 600 nodes were up, and the cluster was healthy, within half a minute of being started.
- No healthy node lost its lease or was quarantined, with the processors 87 to 90% busy.
- In run 1 throughput fell from 21 to 13 GB/s for about three seconds near the death.
- A render loaded its first 2 GB in about a minute, so most renders never came to a second pack. Two renders, an artist and three nodes share two cores.
- The slowest saves are those in small calls. In run 1 their p99 was 1.9 to 2.6 s, against 0.6 s in calls of 1 MiB.
- **In run 2 an `open` took 6.01 s, and a save 6.8 s.** The `open` began over half a minute after the death. Six seconds is the time for which a client waits for a manager's
  answer, so we suspect a request or an answer that was lost with no sign. The logs show nothing. Six machines' kernels complained of too many orphaned sockets. One way for that to happen has since been
  closed: a node whose connection fails now tells the other end by datagram ([connection-cost.md](connection-cost.md)). That it was this call's cause is an inference.

## What they do not show
The parts' raw records were lost when the machines were given up, along with most figures of runs 2 and 3. `journal/earlier-figures/studio.jsonl` has what had been printed, and each machine's load.
The runs also came before the work on small writes and on processor time. They have to be repeated.

## Again, with release 0.2
**The question:** does the release still carry the main job? Those runs are nearly 900 commits old, and a snapshot is now taken each minute.
[600 nodes on one host](scale.md#both-mounts-at-600-nodes-on-one-host) gave a save p99 of 5 s, but there twenty nodes share each core, so that cannot say whether the tail has grown. Only the same 200 machines can.

**It does, with no error, but the targets are missed, and the figures are worse than before.** This is b75a3d25 with the default mount, by the commands above, after a rehearsal on four machines.
Twenty seconds into each run, the machine of the council's leader was cut off, and lost power a second later.

| | Target | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| GB/s | 20 | 13.3 | 14.9 | 16.2 |
| A save: median, p99 and slowest, s | p99 0.5 | 1.25, 3.05, 4.3 | 1.21, 3.37, 7.9 | 1.29, 3.55, 6.3 |
| p99 in calls of 1 MiB; of 4 KiB, s | | 0.75; 3.39 | 1.08; 4.05 | 0.89; 4.15 |
| The longest call, s | 5 | 1.65 | 2.69 | 2.38 |
| Processors busy, median | | 92% | 92% | 92% |

- Every scene that was read back was right, the victims' too, and `fsck` found all safe. The only nodes that went down were the victims' nine, each about 3 s after the cut was ordered.
- A snapshot of the idle cluster took 94 ms.
- **The tail is not the death.** The slowest hundredth of the saves spend 3.0 to 3.8 s inside `write`, and in run 1 saves of about 3 s end in nearly every second.
  They make 12,000 small calls on two full cores. [The new mount](new-mount-at-the-peak.md) lends such a writer priority, and was not tried here.
- **This does not show how much of the fall is the code's.** The machines were others, and their processors can differ twofold. The peak now also has file browsers. The old program was not run in turn, and nor was a bare transfer.
- Each further 20 GB/s would need 500 to 600 such cores, so 60 GB/s would need 1,500 to 1,800. That is extrapolated, and assumes that nothing central limits it.

`earlier-figures/studio-0.2.jsonl` has the three reports, and the archives beside it the parts' raw records.

## Again, to see where the time goes
**The question:** with a real round trip and two cores for each three nodes, do the machines compute, send, use their disks or wait, and who is last? On one host the nodes share a scheduler and a memory bus, and sending costs next to nothing, so it cannot say. The answer is in [where-the-time-goes.md](where-the-time-goes.md).

## Again, with release 0.3
**The questions:** does a rule for [long chunks](long-chunks.md) that works on one host also work behind a real round trip, on full cores? Twenty-four machines can say that.
And does the release carry the whole peak, with a save p99 under 1 s? Its last run at full size was before the speed work, and showed a cost that grew with the cluster and that 24 nodes had hid. So that takes all 200 machines.

## Again, with crowds
**The questions:** how long does a save in place take beside 400 real readers, behind a round trip and on full cores, and who is last? Do one log and one lock serve 400 machines, with their manager inside its bound? One host cannot say: its nodes share a scheduler, a recall costs next to nothing, and no reader is slow by itself.
The peak has gained `--crowds` for the first. An independent script of a fleet's work asks the second, on 100 machines with six nodes each. 40c8c4e3 and the new program run in turn on the same machines. The answers are in [where-the-time-goes.md](where-the-time-goes.md#crowds).

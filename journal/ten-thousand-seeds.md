# Ten thousand seeds on the new client

## The problem
The simulator's long sweeps had all run on the old client. `lab/sim/sweep` had also never used `--snapshots` or `--kernel`, so a tenth of its seeds now do.

## The run
`lab/sim/sweep 510000000 10000`, at `8d8d78bb` in the profile `sim`, took 25 minutes on 16 threads. **9,988 seeds passed, and 12 failed.** None lost a promised file or read a wrong byte.

| Options | Seeds | Cause | Outcome |
|---|---|---|---|
| `--kernel` | 510020027 | A `stat` during a `write` on the same machine showed the end of its first page, as a local disk may | The checker lacked that rule for sparse files |
| `--retire` | 510083136 | `ENOSPC` at "87% full", which counted a draining disk as room. The three that served were over their limit | The simulator now counts as the council does |
| `--disaster --retire` | 510098178 | A machine had got a new image, and was restored as its earlier node. Status named the later node, and the simulated operator never gave it to `--gone` | It now does. The guide said so only under `isolated`, and now says it under `unavailable` |
| `--lone-fault 8` | 510051085, 510051378, 510051597, 510051601 | Saves of 5.1 to 6.1 s on full disks | [B5](bugs/B5-long-saves-on-full-disks.md), left |
| `--cramped`; `--heavy` | 510048080; 510079324 | No room for a repair or a lagging replica. Status says `full` | [B4](bugs/B4-repair-never-ended.md), left |
| `--disaster`; with `--retire` | 510091106; 510098030, 510098090 | A replica left probation without entries that it had acknowledged | [L18](bugs/L18-the-council-is-gone.md), left |

In 510051085 the slow `write` itself waited for room for only 0.8 s. Six other nodes were each waiting 2.2 s to be refused, so we infer that it queued behind them for the file's Write token. That form of B5 is new with that token.

## The three of L18
In each, three quarters of the machines or more were put back, and with them most of the council and of the shard's voters. In two the disks showed that they were copies. Copies whose voters all answer start by themselves, since a restore from one stop must.
A replica that knew of later entries then reached them within 60 ms. The archive's files were all right afterwards, and only the meter `replica_lost_entries` failed the run.
[A copy that never votes](bugs/L21-stand-ins-clones-and-mount-points.md#a-copy-that-never-votes-tried-and-worse) has been tried against this. We have left the simulator's rule as strict as it was.

## What is left
The old client has since become the default again. This sweep did not run it.

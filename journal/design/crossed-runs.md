# Crossing the features in the random runs

**Problem.** The random runs passed while independent tests showed 59 bugs. A review of the design found all of its six where two features meet, and the runs never went there.
They dropped services, keyed POSTs, lanes, topics and trials from every run that abandoned, restored or cut, and pauses from those that abandoned, restored or raised. `--services --abandon` was accepted and ignored.
Their oracle also judged only after all had healed, so it could not see that one absent kernel stopped the rest.

## Judging a run that loses calls

| Option | Verdict |
|---|---|
| One new program that uses every feature, with a checker made for losses | Rejected. It would repeat six checkers, and never run their ways of calling. |
| Demand only that nothing throws and that every call ends | Too weak alone. It passes a key that runs twice. |
| **Keep each checker, and let it excuse the failures that the run's loss can give** | Chosen. `Excuses` lists them. An excused `NOT_RUN` must still have no attempt. |

Each feature is a `Traffic`. After the faults, an `Inspector` looks at its vats through new clients, since a loss may have broken the old references. It asks the kernels which vats survived, so a survivor that has lost its name fails the run.
A backup loses nothing in the first cluster, so that one is judged in full. In the restored cluster, each traffic brings its workers and readers again, and its backlogs must drain.

- **Timing.** Traffic lasts a few seconds, and a loss came up to twenty seconds in. So traffic now starts just before the first loss, and is stretched up to eightfold to last through the repair.
- **The balancer** was always on, and never acted: turns were free, and it moves nothing in a cluster's first 20 s. `HotVats` waits for that and then fills one thread. The balancer moved those vats in 6 of 11 runs that had several nodes in a region.
- **Six replicas** are lost a region at a time, in clusters of 18 nodes. No run loses four of six spread replicas.
- **Left out.** `LaneTraffic` cannot outlive a cut of its client, so runs that cut have only the other services' lanes. After a loss, only the outcomes of its vats' calls are checked.

The runs had faults of their own. A round that is `RoundLost` is rightly refused. A backup from before the raise must be raised. A killed worker keeps its promises until its session expires.
A repeated batch looked like a gap after a restore, and a lost pair had the kernel that shelters the clients. A node in a stall of eight seconds seemed to be at rest, so the last check of the tables now waits for stalls to end.

## Bystanders

`BystanderRun` cuts off a node or a region, or pauses a prefix. One client then calls, creates, posts, moves, lists, emits and records where that gets in the way. Another does the same where it does not, and each of its requests must succeed within 20 s.
The two share hosts, links and vats. It has a world of its own, since the main one's programs need every kernel. A run takes half a second.

Of the first 80 runs, 48 failed:

| Runs | What waited |
|---|---|
| 26 | [Every story of a kernel, behind one](../bugs/one-story-stopped-the-others.md) |
| 16 | A list, behind a vat that was made during a pause |
| 6 | [A POST, behind a stale hint](../bugs/a-stale-hint-spent-a-key.md) |

A list is not demanded while a shard is cut off. Nor is a second move of a vat whose first kernel is cut off, which is a known issue.

## Seeds that did not repeat

Sixteen crossed seeds ran in two JVMs, in opposite orders and with different collectors' settings. One differed: `TopicFeeder` told an heir of a topic's subscribers in the order of a `Set.copyOf`, which each JVM chooses anew.
With that mended, fifteen of the seeds that CI runs had the same fingerprints in two JVMs.

Seed 84000070 with `--abandon --moves` once passed a step's bound in a batch, and not alone. It had no topics, so that is not its cause. Five runs of it in one JVM now have the same packets, and read the same 199,657 rows,
at most 260 in a step. What differed then was not found.

## Counts

These are the batches of fresh seeds, while the code changed. Most checked a kernel's rows at every twelfth seal, and not at each, which saves a third of the time. A crossed run takes about five seconds of a core, and 20,000 have not been run.

| Runs | How many | Failed for the product | Failed for the runs' own faults |
|---|---|---|---|
| `--crossed` | 410 | 0 | 5 |
| `--crossed --abandon` | 355 | 4 | 20 |
| `--crossed --abandon --spread` | 106 | 1 | 1 |
| `--crossed --replicas 6` | 112 | 0 | 1 |
| `--crossed --abandon --replicas 6` | 49 | 0 | 0 |
| No option | 108 | 1 | 0 |
| The seeds of CI, on a later build | 25 | 1 | 0 |
| Bystanders alone | 380 | 51 | 0 |

| Runs | Found in the product |
|---|---|
| 2 | [A kernel woke a paused vat that had left](../bugs/a-paused-vat-was-woken-after-it-left.md). One was a seed of CI. |
| 2 | A scan for each frame, in a first version of [another fix](../bugs/calls-waited-for-a-skipped-position.md) |
| 1 | [Other such scans](../bugs/each-frame-read-every-abandoned-kernel.md) |
| 1 | [A repeated confirmation was refused](../bugs/a-repeated-confirmation-failed-a-cut.md) |
| 4 | [An idle holder needs a kernel that its vat has left](../bugs/a-holder-needs-the-old-kernel.md), which is open |
| 48 | The three waits of the first bystanders, above |

No run lost a confirmed call, ran one twice or broke an order.

## Shortages

No random run had a link with a bandwidth, or disks that stayed slow, and a finite processor was never short. `Scarcity` gives a node, a region or all nodes too little of up to three things.

| Option | Verdict |
|---|---|
| Three more kinds of `Fault` | Rejected. Faults end within seconds, and the bugs of this kind were failures to make progress while a shortage lasted. They would also have changed every seed's schedule. |
| Keep the shortage until the run's last check | Not tried. Several checkers have time limits that are meant for sound machines. |
| **Keep it through the faults, the recovery and a burst of calls** | Chosen. With the comparison of disks taken out of a leader's handover, seed 6 fails. |

The first form failed for its own faults. It gave a burst five minutes in all, and with tiny windows and slow syncs one had 90 answers of 100 by then. So it now demands each next answer.
A stall of eight seconds took 109 s on a slowed processor, so these runs have no stalls. And a burst of 100 passed the cap of a run that cuts, so there it has five calls.
Disks that hang or fill little by little are not among the shortages. These runs' kernels are too small to need a long refill.

## Fresh seeds during the last fixes

These shared five cores with builds, so they are few. The last three rows also have `Scarcity`, and the last has the balancer on in `sim ahead`, as has the one before it. Each cell gives the runs, and then those that failed.

| Commit | First seed | Crossed | Scarce | Other | `sim ahead` | Starved leaders |
|---|---|---|---|---|---|---|
| e00d1a985 | 310000000 | 61, 0 | | 29, 0 | 17, 0 | 6, 0 |
| e00d1a985 | 320000000 | | 10, 0 | | | |
| 69f7466e0 | 330000000 | 167, 3 | 88, 13 | 55, 0 | 70, 0 | 19, 0 |
| 4df4d806a | 340000000 | 26, 0 | 17, 0 | 14, 0 | 17, 0 | 1, 0 |

| Seeds | Cause |
|---|---|
| 330000199 | The product: [a kernel kept its lost replicas](../bugs/a-kernel-that-was-partly-home-kept-lost-replicas.md). It passes now. |
| 330000317, `--scarce --replicas 6` | The product, and **open**. Nine nodes have 7% of their speed, 67 kB a second and syncs of 0.5 s. They are about three quarters busy, terms rise to 40, and no call of the burst is answered in five minutes. All are answered once the shortage ends. Which shortage matters was not found, and there is no test. |
| 330000096 | The run. It never noticed that both of its workers had been cut, since `Worker.ended()` gives a new future each time. |
| 330000252 | The run. Among 18 nodes some node was always stalled, so it never came to its loss. Stalls now stop after half of that wait, as injected errors do. |
| Twelve others | The first form of `Scarcity`, as above. Each passes now. |

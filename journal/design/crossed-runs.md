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

Three faults of the runs themselves showed. A round that is `RoundLost` is rightly refused. A backup from before the raise must be raised. And a node in a stall of eight seconds seemed to be at rest, so the last check of the tables now waits for stalls to end.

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

# Fewer commits and wakings

**Problem.** At 420 calls a second, a node made a commit for each call, woke its threads 6,000 times a second and used 0.56 cores. On these virtual machines a thread
that wakes finds its caches cold, so the count of wakings matters more than the work of each. The [first cadence](cadence.md) began only at 2,000 turns a second.

Figures are from `bench chain --load peak --nodes 9`, with `-XX:ActiveProcessorCount=2`, on a 32-core machine. **Light** is `--shape near`, and **dense** is
`--scale 20 --vats-per-node 1000` with 3 GiB. Each row is one run. The rows of one group ran side by side, on their own cores and one disk.

## What a batch waits for

A fixed tick adds half of itself to every hop, and a chain within one region cannot afford that. So the wait follows from who is waiting: an eighth of the round trip to the
nearest peer with a packet due, 5 ms at most, and nothing for a client. Packets for other regions mostly ride on commits that are made for near ones.

| Light | Cores a node | Commits a call | `near` p50, ms | p99 |
|---|---|---|---|---|
| `4d0a18dd` | 0.558 | 1.04 | 113 | 139 |
| By the nearest who waits, with the [new options](jvm-defaults.md) and fewer rows | 0.400 | 0.62 | 109 | 126 |
| The same, but a fixed 5 ms | 0.358 | 0.42 | 136 | 157 |
| *Another group:* by the nearest who waits | 0.361 | 0.63 | 106 | 118 |
| The same, but no wait at this load | 0.453 | 1.09 | 106 | 120 |

So the rule alone saves a fifth, and costs `near` nothing. **It costs `far`** up to 5 ms a hop, and an estimated 1.5 on average. On separate machines that made 16 ms for a chain, so [its steps no longer wait](../measurements/six-hundred-machines.md#a-chain-waited-for-a-batch-at-every-hop).

A kernel with fewer than 400 turns in the last second never waits. The first version judged that by a tenth of a second, and made a quiet cluster wait in a burst:
14 of 400 random runs failed, and those that were printed were late by a few milliseconds. A lazy packet that is due within 10 ms now leaves with any seal. That was not measured alone.

## Dozing

A very busy kernel commits every 5 ms whoever waits, and has no use for a packet before then. So its loop waits on a second poller, which has only the logs' connections,
and looks at the other sockets and at timers every 1.5 ms. Plain sleeping would have delayed each commit twice.

| Dense | Cores a node | The loop's wakings a second | `far` p50, ms | p99 |
|---|---|---|---|---|
| Without | 0.900 | 1,100 | 531 | 808 |
| With | 0.832 | 629 | 548 | 710 |

The first trial showed no gain, because the loop never waited: Netty gives a poller's context the system's time, and not its own. `DozeTest` found that.
Beside `4d0a18dd`, this build took 0.837 cores against 1.066, with a p99 of 790 ms against 656. Each of its turns that read the time still asked a peer.

On a host that was short of cores, ticks of 3, 5 and 8 ms took 0.87, 0.83 and 0.82 cores, with medians of 623, 725 and 731 ms. The second also tenured at once. That says only that longer ticks gain little.

## Not kept, or not built

| Idea | Why not |
|---|---|
| `O_DSYNC`, `O_DIRECT` or both | A bare loop of small synced writes took 425 to 507 µs of processor time each, and 461 to 484 as it is. |
| One sync for all of a node's replicas | With one kernel a node, two logs sync about 260 times a second each, so few overlap. It would matter with many kernels a node. |
| A follower that syncs on its loop | It saves two wakings of about fourteen, but a stalled disk would stop the node's own kernel. |
| Calling the TLS engine without Netty's handler and buffers | Those are about 7% of a profile at scale 4, and perhaps half could go. |

With 27 to 36 light nodes on a busy host, syncs stayed near 300 a second for each node whatever was changed, and medians were 200 to 400 ms. Thirty such nodes took 0.474 cores against 0.554,
in successive runs. A node that falls behind batches by itself, so the gain is smaller there.

# The first release's figures

This was the manual's page of figures at e54712f. [Performance](../../docs/performance.md) has the current ones.

Every figure comes from real node processes, through the public programming model, with TLS and syncs on. No run showed a wrong answer,
and those that were stopped before their final check say so. All machines were virtual, on shared hosts, and each section names its
own. [Benchmarks](../../docs/reference/benchmarks.md) describes the commands. The cost of a deployed program's meter is in [Programs](../../docs/develop/programs.md), and that of
metrics and traces in [Monitoring](../../docs/operate/monitoring.md).

| Aim | Measured | Met |
|---|---|---|
| `far` chain at light load, p99 within 462 ms | 455 on a quick, quiet machine; 470 to 533 on slower ones | Only on the quick one |
| `far` chain at peak, p99 within 506 ms | 477 and 478 on 102 machines; 528 on 600 | Not on 600 |
| `near` chain at peak, p99 within 130 ms | 117 and 120 on 102 machines; 229 on 600 | Not on 600 |
| `far` chain with 1% loss, p99 within 594 ms | 457 to 495 | Yes |
| A later call takes one round trip, 80 ms | 82 to 88 | Yes |
| One replica, 10 times persistent Pekko | 15 to 28 | Yes |
| Then past Pekko with no disk | 0.96 to 1.33 times it | In five rounds of six |
| Three replicas, 5 times persistent Pekko | 6.7 to 13.8 | Yes |
| One call in half of Pekko's time | 0.17 to 0.52 | In five rounds of six |
| 50,000 calls a second into one object | 320,000 or more | Yes |
| 300 bytes for each unresolved promise | 52 | Yes |
| A machine destroyed at peak costs a chain at most 2 s | 1.3 s on 102 machines | Not shown on 600 |
| An idle node takes 150 MiB, and serves in 1.5 s | 117 to 141 MiB, and 1.0 to 1.4 s | Yes |

## Chains

Nine nodes on one machine, in three regions, with three replicas. Times are in milliseconds, and the floor is 440.

| `./vatline bench chain` | Build | Machine | p50, each run | p99, each run |
|---|---|---|---|---|
| Light load | `03a7b0e` | 32 quick cores, quiet | 452, 452 | 455, 455 |
| `--loss 1 --seconds 30 --rate 25`, under `real-loss` | `03a7b0e` | The same | 453 | 457 |
| Light load | `03a7b0e` | 32 slower cores, on a busy host | 464, 471, 473 | 474, 533, 484 |
| Light load | `0916e1b` | 32 slower cores, quiet | 462, 463, 462 | 472, 474, 474 |
| `--load peak --warm-up 20 --seconds 12 --rate 40` | `0916e1b` | The same | 458, 460, 460 | 473, 477, 484 |
| `--loss 1 --seconds 40 --rate 25`, under `real-loss` | Earlier | 8 cores, quiet | 451, 451, 453 | 465, 492, 495 |
| `--seconds 20` | `18ddcc5` | 32 cores, slow host | 490, 492, 495 | 515, 525, 532 |
| The same, in turn | [The baseline](baseline.md) | The same | 491, 493, 498 | 525, 533, 540 |

The time over the floor is twelve commits, so it follows the machine's syncs and wake-ups. [The profile](unbatched-hop.md) is flat.
The worst chain at light load took 458 ms on the quick machine and 558 on the busy host. With loss it took 709.

### What a call costs

At 420 calls a second a node, where almost nothing batches. These are sums over all replicas, from the runs on 102 and 600 machines.

| For each call and its answer | 102 nodes | 600 nodes |
|---|---|---|
| Commits | 1.20 | 1.07 |
| Syncs | 2.44 | 2.20 |
| Packets between nodes, more than half of them for replication | 4.2 | 4.2 |
| Bytes sent, before TLS | 2,010 | 1,980 |
| Bytes allocated | 41,200 | 41,400 |
| CPU, µs | 500 | 690 |

The load's own timers and continuations are included. A chain alone costs one packet between kernels and one commit for each hop, and
a later acknowledgment where no other traffic carries it.

## Separate machines

Each node had a two-core virtual machine with 8 GiB, and generators on one or three more made the timed chains. The network is tunnelled,
and the tunnel used about as much CPU as the node. Where they were timed, round trips took 0.7 to 1.7 ms within a region, and 79 to 82 ms between regions.
Each row is one run of `bench chain --load peak --run`, with three replicas. Each cluster got different machines, so compare only rows
with the same letter.

| Cluster | Nodes | Calls a second | Unresolved promises | Shape | p50 | p99 | Worst | Cores a node | Most resident, MiB |
|---|---|---|---|---|---|---|---|---|---|
| E | 9 | 3,700 | 45,000 | far | 459 | 496 | 705 | 0.34 | 1,210 |
| E | 9 | 3,700 | 45,000 | near | 104 | 117 | 132 | 0.34 | 1,211 |
| E | 9 | 7,600 | 90,000 | far | 461 | **507** | 544 | 0.41 | 1,215 |
| E | 9 | 15,200 | 180,000 | far | 472 | **528** | 552 | 0.48 | 1,230 |
| A | 30 | 12,600 | 150,000 | far | 459 | 478 | 521 | | |
| A | 30 | 12,600 | 150,000 | near | 101 | 117 | 353 | | |
| A | 30 | 50,500 | 600,000 | far | 470 | **512** | 555 | | |
| B | 102 | 42,900 | 510,000 | far | 452 | 478 | 515 | 0.27 | 327 |
| B | 102 | 42,900 | 510,000 | near | 99 | 117 | 152 | 0.25 | 405 |
| B | 102 | 128,100 | 1,530,000 | far | 459 | **750** | 1,082 | 0.40 | 644 |
| B | 102 | 171,300 | 2,040,000 | far | 469 | **553** | 2,779 | 0.42 | 620 |
| C | 600 | 251,900 | 3,000,000 | far | 470 | **528** | 581 | 0.29 | 371 |
| C | 600 | 254,200 | 3,000,000 | near | 111 | **229** | 709 | 0.26 | 381 |
| D | 102 | 42,900 | 510,000 | far | 461 | 477 | 495 | 0.21 | 534 |
| D | 102 | 42,900 | 510,000 | near | 104 | 120 | 144 | 0.21 | 497 |
| D | 102 | 128,700 | 1,530,000 | far | 479 | **542** | 703 | 0.42 | 625 |

There are 50 vats a node, so cluster C ran the customer's whole peak. Bold figures miss their aim. **Only E ran a recent build** (`33e5bba`), with
[ZGC and a fixed heap](../../docs/operate/install.md) of 1 GiB. Its near chains ran beside its far ones, over three machines. A ran `5f4780e`. B, C and D ran builds between the two
that logged slow events: only D had [funnels](../../docs/architecture.md), and C kept one commit under way on every kernel. On machines with
2.4 ms round trips and 0.8 ms syncs, 30 and 102 nodes had a far p99 of 625 and 639 ms.

**On 600, the machine with the most popular account set the p99.** Funnels are the remedy, and have not been run at that size. With that
one node's load reproduced among 102, they took the near p99 from 147 ms to 127. **Headroom** is less than three times the peak on 102
nodes, and 1,000,000 calls a second has not been run.

| Fault at peak | Nodes | Result |
|---|---|---|
| A machine destroyed | 9, E | The worst chain was 1,208 ms over its floor. |
| The most popular account's region cut off for 30 s | 9, E | The last delayed chain ended about 4 s after the heal. |
| One node loses power; every node does, twice | 9, E | The worst chains were 1.2 and 11.1 s over their floor. These three rows are one run, and every answer was right. |
| A machine destroyed | 102, at `5f4780e` | The worst of 3,000 chains was 1,261 ms over its floor. |
| A machine destroyed | 600, C | Every answer was right. The popular account already had a backlog of up to 12 s, which hid the fault's own cost. |
| A region cut off for 30 s | 600, C | **Failed.** Most nodes recovered in 8 s. The popular account's node had not after 80 s, its chains timed out, and the run was stopped unchecked. |
| The same, with that node's load reproduced | 102, D | The last delayed chain ended 10 s after the heal. The run finished, and its verdict was not recorded. |

## Calls

All nodes, and the client, share four cores (`taskset -c 20-23`) of a 32-core virtual machine. Commit `0916e1b` ran three times on each of two machines,
in turn with Pekko 1.7.0 on the same cores. Pekko's figure is the better of two 8 s periods, after 8 s of warming. Persistent Pekko uses LevelDB with syncs,
one replica and no TLS.

| Thousands of calls a second, in each round | A quiet machine | A quicker one, with other work | Aim |
|---|---|---|---|
| **`./vatline bench calls`** | **258, 262, 253** | **403, 345, 295** | |
| **`--replicas 3`** | **127, 114, 150** | **164, 198, 211** | |
| Persistent Pekko | 15.8, 16.9, 17.4 | 14.3, 14.3, 15.3 | |
| Pekko with no disk | 236, 233, 200 | 318, 260, 307 | |
| One replica, over persistent Pekko | 16, 16, 15 | 28, 24, 19 | 10 |
| Three replicas, over persistent Pekko | 8.0, 6.7, 8.6 | 11.5, 13.8, 13.8 | 5 |
| One replica, over Pekko with no disk | 1.09, 1.12, 1.27 | 1.26, 1.33, **0.96** | over 1 |
| `--in-flight 1`, p50 ms | 0.83, 0.86, 0.68 | 0.62, 0.79, 0.76 | |
| Persistent Pekko's | 1.73, 1.67, 1.53 | 3.65, 2.22, 2.51 | |
| Over Pekko's | 0.48, **0.52**, 0.44 | 0.17, 0.36, 0.30 | half |

On a host that grew busier with each round, and with no Pekko beside it, `03a7b0e` made 244,000, 174,000 and 204,000 calls a second, and 137,000, 83,000 and 95,000 with three replicas.
In turn with it, `8f5eb81` made 269,000, 243,000 and 135,000, and 112,000, 124,000 and 66,000.

The margin over Pekko with no disk depends on the machine. On a third, commit `2af94ca`, whose throughput is within a few percent of this one's, made 0.94 to 1.05 times Pekko's.
There it made 253,000, 277,000 and 303,000 calls a second, in turn with the baseline's 171,000, 223,000 and 129,000, and `--objects 1` made 320,000 to 414,000.
With 4,096 in flight, p50 was 12 to 15 ms and p99 32 to 41 ms; with three replicas, 21 to 23 and 51 to 60 ms. One Java client (`--from client`) makes about 230,000 calls a second.

### More cores

A 32-core virtual machine that ran nothing else, on a shared host. Both nodes share the cores, with one kernel a core each and 1,024 calls
in flight for each core: `taskset -c 4-11 ./vatline bench calls --in-flight 8192 --seconds 5` for eight. One, two and four cores ran side by
side, with `--warm-up` 40, 30 and 25, because the compiler needs that long there.

| Cores | Calls a second, three runs | CPU µs a call | Median, over one core's |
|---|---|---|---|
| 1 | 51,700, 51,800, 57,700 | 17.0 to 19.1 | 1 |
| 2 | 104,000, 122,000, 137,000 | 14.2 to 18.8 | 2.4 |
| 4 | 232,000, 261,000, 273,000 | 13.6 to 16.6 | 5.0 |
| 8 | 379,000, 452,000, 476,000 | 14.8 to 18.8 | 8.7 |
| 16 | 632,000, 676,000, 724,000 | 18.6 to 21.6 | 13.1 |
| 16, with `--kernels 8` | 648,000, 667,000, 808,000 | 15.7 to 19.5 | 12.9 |
| 16, as four separate benchmarks of four cores, summed (two runs) | 664,000, 845,000 | 16.6 to 24.4 | |

The last row shows that the machine itself gives little more from sixteen cores. With only the default 4,096 in flight, sixteen cores made
410,000 calls a second (one run): 256 links then carry a few calls in each packet.

## Everything else

`./vatline bench sizes`, on three nodes with three replicas and one client, at commit `7bf1303`. They shared six cores of a virtual machine with
32 AMD EPYC cores, while other work used the same disk and kept the load average at 27 to 44. Nodes were warm, except for the restarts.

- **Usual size:** the median and the worst of three runs.
- **Ten times:** one run of `--scale 10`.

| Case | Usual size | Median | Worst | Ten times |
|---|---|---|---|---|
| Java client, calls with no waiting | 50,000 | 0.70 s | 0.73 s | 4.0 s |
| One call at a time | | 2.2 ms | 2.4 ms | 1.5 ms |
| Connect, call and close | | 14 ms | 15 ms | 11 ms |
| WebSocket, 1,000 in flight | 50,000 | 0.91 s | 0.92 s | 9.0 s |
| One call at a time | | 1.9 ms | 2.7 ms | 2.1 ms |
| POST, 64 in flight | 10,000 | 1.5 s | 1.5 s | 11 s |
| With idempotency keys | 10,000 | 2.0 s | 2.1 s | 20 s |
| One at a time | | 2.1 ms | 2.9 ms | 2.4 ms |
| 500 values there and back, 4 in flight | 64 KiB | 0.81 s | 0.90 s | 3.7 s |
| 50 values | 1 MiB | 0.81 s | 1.0 s | 12 s |
| 50 lists | 10,000 records | 0.50 s | 0.61 s | 4.3 s |
| Table: put, in no order | 200,000 rows | 0.99 s | 1.1 s | 7.0 s |
| Get | | 0.60 s | 0.96 s | 17 s |
| Scan | | 0.13 s | 0.15 s | 1.1 s |
| Remove | | 0.43 s | 0.43 s | 4.6 s |
| Timers: set | 50,000 | 0.23 s | 0.31 s | 3.2 s |
| Set and run | | 0.60 s | 0.61 s | 5.3 s |
| Cancel | | 0.34 s | 0.34 s | 2.8 s |
| One promise: hand it out | 10,000 vats | 0.34 s | 0.37 s | 4.6 s |
| Resolve it, until all have answered | | 98 ms | 0.14 s | 2.2 s |
| Vats: create | 30,000 | 2.2 s | 2.3 s | 21 s |
| Look up and call each | | 0.82 s | 0.97 s | 10 s |
| List | | 0.25 s | 0.26 s | 2.4 s |
| End | | 1.1 s | 1.3 s | 14 s |
| Deploy | 100 durable classes | 95 ms | 0.11 s | 0.55 s |
| Upgrade, until every vat has answered | 1,000 vats | 0.30 s | 0.36 s | 1.8 s |
| The longest that another program waits meanwhile | | 34 ms | 36 ms | 0.13 s |
| Roll back | | 71 ms | 75 ms | 0.39 s |
| Kill and start all nodes, until the first answer | 500,000 rows, 10,000 vats | 1.4 s | 1.5 s | 1.8 s |
| Kill and start one, until the cluster is healthy | | 2.9 s | 2.9 s | 2.8 s |
| Pipeline in one kernel, from a vat | 1,000 deep | 12 ms | 15 ms | 73 ms |
| From a `together` block | | 11 ms | 13 ms | 95 ms |
| Call by call | | 22 ms | 24 ms | 0.42 s |
| Pipeline that changes node at each call, from a vat | 1,000 deep | 0.81 s | 1.4 s | 10 s |
| From a `together` block | | 0.73 s | 1.4 s | 7.6 s |
| Call by call | | 1.0 s | 1.4 s | 11 s |

At ten times the size, tables, timers and a promise's holders no longer fit in memory. A random read then goes to RocksDB, and takes
about 8 µs. Some of the usual table is there too, depending on where a checkpoint falls. A large value that a client sends and gets back is logged three times on each replica.

## A slow disk

`--sync-delay 2` makes each sync of a log take at least 2 ms. These are the median and, in brackets, the worst of three runs.
The five commands ran side by side on one disk, each `calls` on four cores and `chain` on sixteen, so the first column is
slower than the figures above.

| Command | Figure | As it is | 2 ms syncs |
|---|---|---|---|
| `bench calls` | calls a second | 133,000 (116,000) | 141,000 (115,000) |
| `bench calls --replicas 3` | calls a second | 71,000 (62,000) | 63,000 (57,000) |
| `bench calls --in-flight 1` | p50 | 1.8 ms (2.3) | 5.6 ms (5.7) |
| `bench calls --in-flight 1 --replicas 3` | p50 | 2.8 ms (3.6) | 6.5 ms (6.8) |
| `bench chain --seconds 12` | p50, over a floor of 440 ms | 484 ms (490) | 504 ms (514) |
| | p99 | 504 ms (517) | 524 ms (537) |
| | a later call | 91 ms (93) | 96 ms (98) |

Throughput hardly changes, because batches grow. Latency gains one sync for each commit on the path.

## Memory and overload

On four cores of a shared 32-core virtual machine at a load of 50 to 90, unless it says otherwise.

| `./vatline bench promises --count 3000000` | |
|---|---|
| Memory for each promise | 52 bytes: 19 on the heap and 33 off it |
| Disk for each promise | 152 bytes |
| Made, and resolved | 79,000 and 48,700 a second |
| From a kill to the next answer | 0.9 s |
| Table entries afterwards | 0 |

The floods below ran at `7bf1303`, on six cores of a machine at a load of 20 to 35. `./vatline bench overload --heap 512m --held 10g --crash` filled at 157 and drained at 112 MiB a second, in order,
with at most 426 MiB resident. Other vats' p99 was 24 ms, against 4 before the flood.

`./vatline bench overload hog KIND` times calls to other vats on two nodes 40 ms apart, while something takes too much. The aim is at most 50 ms
over the usual p99. Bold figures miss it.

| Kind | What it does | p99 over the usual, ms, in each run |
|---|---|---|
| `compute` | A chain of 5 ms turns in each kernel | 21 |
| `bulk` | One client sends 56 MiB | 2, 3, 14 |
| `rows` | A vat saves 1,000 rows a turn, and reads them back | 0, 14, 20 |
| `hot` | 16 vats send 160,000 small calls to one object | 0, 13, 17 |
| `burst` | 100 vats each send 512 KiB at once | 10, 10, 13 |
| `ring` | Three vats each send 100 MiB to the next one's promise | 19, 26, 26, 27, 41, **63**, **93** |
| `crowd` | 200 clients each send 4 MiB | **80**, **103** |
| `deaf` | 64 clients each ask for 8 MiB, and stop reading for 5 s | **127**, **283** |
| `large` | 32 clients each send the largest value, and get it back | **1,464**, **1,621** |
| `turns` | Four vats in each kernel each take the largest turn | **1,384**, **1,429** |

In the `ring` run of 63 ms, both nodes had syncs of over 40 ms. In the last two kinds, a small call waits on the link behind whole messages of the largest size.

The other kinds test memory, and fail if a node dies.

| Kind | What it does |
|---|---|
| `state` | A vat saves ten times the heap in rows and objects, reads it all back, and is ended. |
| `ending` | A vat with 250,000 objects, each with a promise, a resolver and a continuation, is ended. `--crash` kills its node meanwhile. |
| `huge`, `poison` | A turn asks for more than the heap at once, or little by little. It must fail with `TurnAborted`. |

`./vatline bench overload surge` finds the capacity of three nodes, offers twice that for 30 s on a fixed schedule, and then a quarter. The aim is 80%.
The nodes, with fixed heaps, share four cores with the generator. These runs were side by side, at `59da721`.

| Source | Capacity before, calls/s | And after | Goodput | Worst 5 s | Backlog gone after | p99 before, and after |
|---|---|---|---|---|---|---|
| 32 vats | 360,000 | 405,000 | 85% | 78% | 54 s | 12 and 22 ms |
| 32 vats | 378,000 | 408,000 | **79%** | 71% | 62 s | 11 and 15 ms |
| 32 vats | 344,000 | 395,000 | 85% | 70% | 51 s | 10 and 19 ms |
| 4 clients (`--clients`) | 333,000 | 325,000 | 93% | 87% | 43 s | 14 and 19 ms |
| 4 clients | 308,000 | 334,000 | 96% | 89% | 42 s | 15 and 17 ms |

Goodput is a share of the capacity before. Of the capacity after, the vats' is 73 to 76%.

`./vatline bench overload soak --seed 7` ran nine nodes for an hour at commit `b6cbd91`, through 200 faults, up to three at once. It checked 686,513 outcomes, of which 157,037
were rejections, and abandoned 221,039 promises. None was wrong, and no entry was left at rest.

| Of 114 samples | Median of the second quarter | Of the last | Most |
|---|---|---|---|
| Table entries | 27,434 | 27,528 | 30,673 |
| Live heap of a node that was never killed | 17.6 MiB | 17.1 MiB | 30.7 MiB |
| All disks | 881 MiB | 878 MiB | 1,122 MiB |

## 600 processes on one machine

One otherwise idle virtual machine with 32 AMD EPYC cores and 126 GiB, three replicas, TLS and syncs on. Each node has a twentieth of a core and a
[frugal JVM](../../docs/start/local-cluster.md), so this shows that the size works, and not how fast it is on separate machines.

`./vatline cluster up --nodes 600 --delay 40`:

| Measure | |
|---|---|
| All nodes healthy after | 69 and 72 s (two starts) |
| An idle node's resident memory | median 107 MiB, most 125 |
| The same with shared pages divided | median 58 MiB; 34 GiB in all |
| An idle node's threads, CPU and TCP segments | 17; 12 ms a second; 46 a second, acknowledgments included |
| A killed node, from its restart | listens after 0.8 to 1.0 s, and has its kernel back after 3.0 to 3.2 s (three nodes, idle cluster) |
| `cluster down --delete` | 10 and 13 s |

Then `./vatline bench chain --run NAME --vats-per-node 2`, so 1,200 vats. The runs followed each other on one cluster, once each. The floor is 440 ms.

| Run | Chains | p50 | p99 | Worst | Answers |
|---|---|---|---|---|---|
| Light load, straight after the start | 300 | 840 | 1,539 | 1,637 | all right |
| A region cut off for 30 s of 45, and healed | 900 | 11,380 | 33,310 | 34,330 | all right |
| Light load, `cluster set --loss 1` | 300 | 483 | 499 | 765 | all right |
| `--load peak --scale 0.01` | | | | | no result: 28 cores were busy, and a request for status timed out |
| `--load peak --scale 0.02` | | | | | no result: stopped before it finished |

With the usual 50 vats a node, `03a7b0e` ran once on a quicker machine of the same size. All nodes served after 30 s. Then 30,000 vats were created in 49 s and linked in 111 s, over
312,000 connections, and the largest node had 321 MiB resident. At light load, 300 chains had a p50 of 629 ms and a p99 of 1,040, and every answer was right. That is about two round trips over the
floor at the median, which is what [a connection's first use](../../docs/reference/configuration.md) costs.

## An idle node

Three nodes that start together on four cores lead all their kernels 0.98 to 1.33 s after the first process began (five starts; up to 1.41 s in five earlier
ones, with the machine's other cores busy both times). `cluster up` prints 1.3 to 1.5 s for the same starts, with its own work, and up to 1.7 s for the earlier
ones. Each node has 117 to 121 MiB resident at first, and at most 141 after four minutes. The aims are 1.5 s and 150 MiB.

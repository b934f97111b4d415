# Figures between the first release and 44927156

The manual had these until cc959b12. They come from several builds, and "now" means one of those. [Performance](../docs/performance.md) has the current figures.
The default load of `bench recover` has since been about halved, when its capacity began to count held promises, so those rows cannot be compared with later ones.

## On separate machines

| Machines | Load | Calls a second | Shape | p50, ms | p99 | Aim | Cores a node |
|---|---|---|---|---|---|---|---|
| 30 | `--scale 1` | 12,600 | `far` | 488 | **540** | 506 | 0.52 |
| 30 | `--scale 5` | 63,000 | `far` | 575 | **766** | 506 | 0.70 |
| 30 | `--scale 10` | 126,000 | `far` | 606 | **890** | 506 | 0.69 |
| 30 | The peak, for three minutes | 249,000 | `far` | 1,153 | **3,315** | 570 | 0.88 |
| 9 | `--scale 1`, `spread` | 3,700 | `far` | 496 | **571** | 506 | 0.53 |
| 30 | The same | 12,600 | `near` | 883 | **1,015** | 160 | 0.63 |

| Fault under load | Machines | Result |
|---|---|---|
| The hot account's region is cut off for 30 s, at `--scale 5` | 30 | Usual times 10 s after the heal |
| A region's nodes are lost for good, with `spread` | 9 | The worst chain is 1.9 s over its floor, with no operator |
| Then another node loses power and restarts | 9 | 5.1 s over its floor |
| All three replicas of some kernels lose power, with `spread` | 9 | 11.5 s over its floor |

## On one machine

Eight cores, which all the nodes and the load share.

| `./vatline bench` | Measured | Aim |
|---|---|---|
| `chain --loss 1` | p99 486 ms | 594 |
| `promises --count 3000000` | 152 bytes each; the first answer 2.7 s after a kill | 300 bytes |
| `recover cut --scale 1` | Usual times after 3.5 s, with no election | 15 s |
| `recover squeeze --scale 1` | After 0.1 s, with 1.3 times the turns a second meanwhile | More than 1 |
| `recover squeeze --nodes 3 --scale 20` | After **19 s**, with 1.8 times the turns | 15 s |
| `recover cut --nodes 3 --scale 20` | After **111 s**, and chains timed out | 15 s |
| `recover cut` and `squeeze`, at 55% of capacity | **No recovery** within the run | 15 s |
| `recover clients --scale 1` | The node rejoins after **12 s**, and times are usual after 29 s | 5 s |
| `balance slow` | Settled in 5 s, at a p99 of 479 ms. The worst pause of a moved vat was **268 ms** | 15 s; 100 ms |
| `balance hot` | The busiest node went from 1.89 to 1.19 times the mean in 37 s | 1.25 in 120 s |
| `balance grow` | The busiest node's turns fell **1.58** times. It did not settle, and the worst pause was **5.8 s** | 1.7 |
| `overload surge` | Goodput **82%**, of a capacity of 144,000 calls a second | 90% |
| `overload surge --clients` | Goodput 102%, of 129,000 | 90% |
| `overload --held 2g` | Fills at 79 MB/s, and drains at 81 | |

`bench overload hog KIND` times other vats' calls beside a flood. The aim is at most 50 ms over their usual p99.

| Kind | What it does | Over the usual p99, ms, in two runs |
|---|---|---|
| `compute` | A chain of 5 ms turns in each kernel | 20, 23 |
| `bulk` | One client sends 56 MiB | 34, 35 |
| `rows` | A vat saves 1,000 rows a turn | 30, 39 |
| `ring` | Three vats each send 100 MiB to the next one's promise | 35, 38 |
| `hot` | 16 vats send 160,000 small calls to one object | 44, **62** |
| `promises` | Thousands of promises with calls and watchers resolve at once | **211**, **245** |
| `crowd` | 200 clients each send 4 MiB | **132**, **456** |
| `burst` | 100 vats each send 512 KiB at once | **475**, **667** |
| `turns` | Four vats in each kernel each take the largest turn | **590**, **641** |
| `large` | 32 clients each send the largest value, and get it back | **446**, **752** |
| `deaf` | 64 clients each ask for 8 MiB, and stop reading | **400**, **1,086** |

`bench sizes` times everything else on three nodes with three replicas.

| Case | Size | Time |
|---|---|---|
| Calls with no waiting: Java, WebSocket | 50,000 | 0.72 s, 1.4 s |
| POST, without and with idempotency keys | 10,000 | 1.9 s, 2.9 s |
| One call at a time: Java, WebSocket, POST | | 5.1, 5.5, 5.5 ms |
| Values there and back | 50 of 1 MiB | 1.5 s |
| Table: put, get, scan | 200,000 rows | 1.9, 1.0, 0.17 s |
| Timers: set and run | 50,000 | 1.1 s |
| Vats: create, look up and call, end | 30,000 | 3.2, 2.2, 1.8 s |
| Upgrade, until every vat has answered | 1,000 vats | 0.71 s |
| Kill and start all nodes, until the first answer | 500,000 rows | 3.5 s |

## Against the first release

Three runs each, in turn, on a 32-core machine that ran nothing else. Several commands ran side by side.

| `./vatline bench` | Figure | The first release | Now |
|---|---|---|---|
| `calls`, on four cores | Thousands a second | 121, 120, 149 | 128, 127, 149 |
| `calls --replicas 3`, on four cores | The same | 53, 55, 90 | 82, 80, 88 |
| `chain --load peak` | p99, ms | 483, 478, 481 | 481, 477, 492 |
| The same at `--scale 20 --nodes 3` | p99, ms | 533, 499, 525 | **662, 1,193, 552** |
| | µs a call. The aim is 80 | 118, 115, 120 | **116, 118, 105** |
| `chain --load peak --scale 10` | µs a call | 338, 288, 297 | 236, 218, 226 |
| | p99, ms | 12,292, 732, 609 | 766, 541, 681 |

The capacity in `overload surge` is a fifth or more below the first release's.

## Against the second release

Three runs each, in turn, with nothing else on a 32-core AMD EPYC machine. Commit 6116c762 has nearly all of the [fixes](bugs/README.md).

| `./vatline bench` | Figure | cedfcb98 | 6116c762 |
|---|---|---|---|
| `calls`, four cores | Thousands a second | 240, 172, 222 | 192, 189, 128 |
| `calls --replicas 3`, four cores | The same | 128, 103, 147 | 141, 104, 103 |
| `chain --load peak`, eight cores | p50, ms | 459, 466, 465 | 461, 469, 465 |
| | p99, ms (aim 506) | 492, 495, **537** | 486, **514**, 502 |
| | Packets a call | 4.3, 3.7, 3.8 | 4.6, 4.5, 4.3 |

The medians of `calls` are 15% and 18% lower, though both lie within the release's range. The later fixes, up to d7d51828, gave 177, 153 and 139 in `calls`, against 173, 194 and 142 without them.

## Against the third release, before the work on speed

Three runs each, in turn, on a 32-core AMD EPYC virtual machine. The third release's vats ran unchecked from the class path, and this one's are deployed.
The host was often busy: \* marks the runs of the first command that it slowed, and it slowed most runs with 30 nodes.

| `./vatline bench chain --load peak` | Figure | 2836c65f | 75a445be |
|---|---|---|---|
| `--nodes 15 --scale 20 --vats-per-node 1000` | p99, ms (aim 540) | **4,901**\*, **2,044**\*, **686** | **2,300**\*, **708**, **1,372** |
| | µs a call, in the other runs (aim 60) | **136** | **131, 132** |

| | Figure | 2836c65f | c9c3813b |
|---|---|---|---|
| `--nodes 30 --shape near` | p99, ms (aim 130) | **456, 195, 250** | **256, 167, 216** |
| | Cores a node | 0.55, 0.54, 0.53 | 0.54, 0.54, 0.55 |
| `--spread` | p99, ms (aim 540) | 512, 524, 512 | **586, 576, 561** |
| `--spread --shape near` | p99, ms | 119, 819, 114 | 927, 933, 992 |

The runs with 15 and 30 nodes had `--node-option=-XX:ActiveProcessorCount=2`, and those with 15 had heaps of 3 GiB. They warmed up for 40 and 30 s, and the others for 20.

Partway through that work, two more series gave these. The manual had them until 6079637d and e7ade37c were measured.

| `./vatline bench chain --load peak` | Figure | 2836c65f | dc0fd27d |
|---|---|---|---|
| `--nodes 15 --scale 20 --vats-per-node 1000` | p50, ms | 570, 567, 561 | 540, 546, 541 |
| | p99, ms (aim 540) | **774, 1,237, 683** | **859, 669, 795** |
| | µs a call (aim 60) | **134, 131, 130** | **91, 96, 93** |

| | Figure | 2836c65f | 532f6e75 |
|---|---|---|---|
| `--nodes 30 --shape near` | p50, ms | 139, 121, 126 | 106, 107, 105 |
| | p99, ms (aim 130) | **177, 153, 152** | 118, 119, 117 |
| | Cores a node (aim 0.33) | **0.57, 0.55, 0.56** | **0.39, 0.39, 0.39** |

So both loads take 29% less processor time at the median, but the first one's p99 is no better.
Both had `--node-option=-XX:ActiveProcessorCount=2`. The first had heaps of 3 GiB and `--warm-up 40 --seconds 30`, and the second `--warm-up 30`.

## Thirty machines, and 516

`bench chain --load peak --run`, with three replicas, on two-core virtual machines. The 30 ran 44927156, or 3210b2f5 where marked †. A bare durable relay's p99 there was 482 to 496 ms.
**The figures for 515 and 516 machines are from an earlier build**, 6cce87ab, on another cluster. The [journal](scale.md#thirty-machines-again-after-packed-pages) has the profile.

| Machines | Load | Shape | p50, ms | p99 | Aim | Cores a node |
|---|---|---|---|---|---|---|
| 30 | `--scale 1` † | `far` | 503 | **545** | 506 | 0.46 |
| 30 | `--scale 10` | `far` | 541 | **694** | 506 | 0.57 |
| 30 | The peak for five minutes, at **98 µs** a call | `far` | 851 | **2,304** | 570 | 0.83 |
| 30 | `--scale 1`, `spread` with `run_ahead` | `far` | 572 | **705** | 506 | |
| 30 | The same | `near` | 167 | **731** | 160 | |
| 30 | `--scale 1`, `spread` | `far` | 513 | **583** | 506 | |
| 516 | The peak | `far` | 518 | **687** | 506 | 0.49 |
| 515 | The peak, with `balance = false` | `far` | 509 | **633** | 506 | 0.47 |
| 515 | The same | `near` | 153 | **237** | 130 | 0.46 |

A later call on a chain's result took 96 ms.

| Fault under load | Machines | Result |
|---|---|---|
| A region is cut off for 30 s, at `--scale 10` † | 30 | Usual times within 13 s of the heal (aim 15) |
| The same, at the peak | 516 | The median is usual after 16 s, and the last slow chain starts after **36 s** |
| And the hot account's first machine is destroyed at the heal | 516 | The median after 11 s; some chains still slow after **26 s** |
| `chaos` with `spread`: a region is cut off, loses power, is destroyed | 30 | The worst chain is 1.9, 2.6, 2.0 s over its floor, with no operator (aim 2.5 when destroyed) |
| Then another node loses power and restarts | 30 | 8.4 s over its floor |

## Thirty two-core machines, before the loop was relieved

| Two cores, `-Xmx4g`: p50 and p99, ms | 2836c65f | e803c800, or e00408e9 at `--scale 1` | A bare durable relay | Aim |
|---|---|---|---|---|
| `--scale 1`, `far` | 502, **570** | 518, **563** | 478, 513 | 506 |
| `--scale 1`, `near` | 153, **210** | 146, **197** | 126, 153 | 130 |
| Half the peak, `far` | 823, **1,893** | 646, **778** | | 570 |
| The peak, `far` | Not run | **Did not fit** | | 570 |

At the peak, the slowest few machines fell ever further behind, and some chains timed out after two minutes. That happened in all three runs, of three builds on two clusters.
With a region cut off for 30 s at half the peak, times were usual 13 s after the heal, and 19 s in an unchecked run on slower machines.

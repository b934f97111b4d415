# Figures of earlier builds

The manual once had these. They come from several builds, and "now" means one of those. [Performance](../../docs/performance.md) has the current figures.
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

Three runs each, in turn, with nothing else on a 32-core AMD EPYC machine. Commit 6116c762 has nearly all of the [fixes](../bugs/README.md).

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

## The manual's figures before b6096cf1

Each is a single run unless several are given, and **bold** ones miss their aim.

### Mostly of 44927156

These are of commit 44927156, on a 32-core virtual machine. Up to four commands ran side by side and shared one disk. Each had eight cores for all its nodes and
its load, unless a row says otherwise.

| `bench chain --load peak` | p50, ms | p99 | Aim |
|---|---|---|---|
| `far` | 503 | **573** | 506 |
| `near` | 133 | **191** | 130 |
| `far`, `--spread --run-ahead` | 546 | **659** | 506 |
| `near`, `--spread --run-ahead` | 109 | **377** | 160 |
| `far`, `--spread --run-ahead --loss 1` | 672 | **806** | 594 |
| `far`, `--spread --run-ahead --scale 20 --nodes 3`, at **99 µs** a call (aim 80) | 515 | 556 | 570 |

| `./vatline bench` | Measured | Aim |
|---|---|---|
| `recover cut`, at 55% of capacity (commit e00408e9) | Usual times after **37 s**; 1.6 times the turns meanwhile; no election | 32 s, which is 1.3 times what the spare capacity allows |
| `recover cut --scale 1` (commit e00408e9) | 3 s; no election | 15 s |
| `recover squeeze`, at 55% of capacity | **30 s**; 1.6 times the turns meanwhile; no election | 15 s |
| `recover cut`, `squeeze`, with `--nodes 3 --scale 20` | 8 s, 6 s; 3.4, 3.1 times; no election | 15 s |
| `recover clients --scale 1` | Rejoins after **6 s**; usual times after **15 to 16 s** | 5 s; 15 s |
| `balance slow` | Settled in 5 s; worst pause of a moved vat **237 ms** | 15 s; 100 ms |
| `balance hot` | The busiest node from 1.71 to 1.17 times the mean in 89 s; pause **158 ms** | 1.25 in 120 s |
| `balance grow`, on 16 cores | The busiest node's turns fell 1.85 times; pause **1.2 s** | 1.7 |
| `move --moves 1` | 1 GiB in 81 s; pause **172 ms**; neighbours' p99 from 19 to **100 ms** | 100 ms; 5 ms more |
| `overload surge --clients` | Goodput 99%, of 151,000 calls a second | 90% |
| `overload --held 2g` | Fills at 83 MB/s, and drains at 74 | |
| `overload soak`, on four shared cores (commit 2b5e3e76) | 194 faults; tables grew by 0.2%, heaps by 6.7%, and disks by **11.7%**, or 2.7% without [their logs](soak.md) | 10% each |
| `promises --count 3000000` | 75 bytes each; the first answer 1.6 s after a kill | 300 bytes |

`cluster up` restarted three nodes in **2.0 to 2.1 s**, which includes its own work (aim 1.5). The later [options for the JVM](../design/jvm-defaults.md) add about a third to a start's processor time.
With them, an idle node of a local cluster has 145 to **152 MiB** resident (aim 150), or **165 to 171** with a heap of 4 GiB on six cores.

`bench overload hog KIND` times other vats' calls beside a flood. The aim is at most 50 ms over their usual p99, and beside `turns` also that turn's own time.
These are of commit e00408e9, but for `bulk` and `promises`. The last four ran alone.

| Kind | What it does | Over the usual p99, ms |
|---|---|---|
| `bulk` | One client sends 56 MiB | 31, 32 |
| `compute` | A chain of 5 ms turns in each kernel | 18 |
| `hot` | 16 vats send 160,000 small calls to one object | 22 |
| `burst` | 100 vats each send 512 KiB at once | 24 |
| `slow` | A vat gets ten seconds' work in 50,000 calls | 10. A neighbour's echo of 1 MiB took up to 875. |
| `timers` | A vat sets 500,000 timers for one instant | 10, over a usual p99 that was itself 40 too high. A neighbour's timer took up to 762. |
| `directory` | A vat makes 50,000 vats | 50. A neighbour's lookup took up to 746. |
| `rows` | A vat saves 1,000 rows a turn | 12 |
| `promises` | Thousands of promises with calls and watchers resolve at once | **91**, **82** |
| `deaf` | 64 clients each ask for 8 MiB, and stop reading | **76** |
| `turns` | Four vats in each kernel each send 48 MiB in three turns | **89** |
| `ring` | Three vats each send 100 MiB to the next one's promise | **62** |
| `crowd` | 200 clients each send 4 MiB | **204** |
| `large` | 32 clients each send the largest value, and get it back | **200** |

With `large` or `crowd` in another cluster on the same disk, `rows` and `ring` have reached **143** and **227**. `bench sizes` did not finish in the 200 s that it was given; the journal has [earlier figures](#on-one-machine).

### Against the third release

Three runs each, in turn, on 32-core AMD EPYC virtual machines with nothing else on them. The third release's vats ran unchecked from the class path, and this one's are deployed.

| `./vatline bench chain --load peak` | Figure | 2836c65f | 6079637d |
|---|---|---|---|
| `--nodes 15 --scale 20 --vats-per-node 1000` | p50, ms | 803, 577, 573 | 583, 569, 550 |
| | p99, ms (aim 540) | **5,463, 1,045, 1,112** | **729, 657, 594** |
| | µs a call (aim 60) | **210, 137, 133** | **89, 84, 81** |

A busy host slowed the first run of each. In the other two, a call took 38% and 39% less processor time.

| | Figure | 2836c65f | e7ade37c |
|---|---|---|---|
| `--nodes 30 --shape near` | p50, ms | 129, 131, 134 | 107, 106, 107 |
| | p99, ms (aim 130) | **150, 150, 170** | 119, 119, 121 |
| | Cores a node (aim 0.33) | **0.53, 0.55, 0.55** | **0.40, 0.39, 0.40** |
| `--spread --warm-up 20` | p50, ms | 462, 462, 464 | 478, 480, 478 |
| | p99, ms (aim 540) | 490, 496, **554** | 491, 492, 491 |
| | Cores a node | 0.67, 0.68, 0.69 | 0.34, 0.37, 0.34 |

So at the median, 30 nodes take 28% less processor time. `spread` takes half, partly because `run_ahead` is now off by default, but its p50 is 16 ms worse and its p99 about the same.
The runs with 15 and 30 nodes had `--node-option=-XX:ActiveProcessorCount=2`. Those with 15 had heaps of 3 GiB and `--warm-up 40 --seconds 30`, and those with 30 `--warm-up 30`.

The next two commands ran one after the other, on a busy host. It slowed every run but the last of 532f6e75, so the third runs do not compare, and no gain in `calls` is shown.

| `./vatline bench` | Figure | 2836c65f | 532f6e75 |
|---|---|---|---|
| `calls`, four cores | Thousands a second (aim 1.5 times Pekko) | **95, 105, 183** | **114, 114, 190** |
| `calls --replicas 3`, four cores | The same (aim Pekko) | **65, 68, 112** | **75, 85, 139** |

Pekko with no disk made 194, 237 and 216 thousand a second on four cores in another series.

### A replica in each region

`bench chain --load peak --spread --warm-up 35 --node-option=-XX:ActiveProcessorCount=2`, in milliseconds over the floor. Four clusters ran side by side, on eight cores each, and kept those three quarters busy.
Only the third runs had a quiet host. The fourth row is of 239c4b7b, which took turns with a build that adds previewed references and the present rules for running ahead.

| Further options | p50 | p99 | Aim | Cores a node |
|---|---|---|---|---|
| None | 96, 89, 62 | **126, 127**, 93 | 100 | 0.39 to 0.43 |
| `--run-ahead` | 124, 121, 67 | **164, 171, 133** | 100 | 0.51 to 0.54 |
| `--shape near --run-ahead` | 42, 35, 24 | **123, 94**, 54 | 80 | 0.51 to 0.52 |
| `--shape mixed --keyed` | 340, 314, 316 | 655, 632, 635 | | 0.38 to 0.43 |
| `--shape mixed --keyed --run-ahead` | 168, 172, 131 | 218, 229, 185 | | 0.51 to 0.54 |

A keyed result from another region [takes 80 ms more](../../docs/concepts/replication.md#choosing-a-placement).

### When a node fails

The worst chain, in milliseconds over its floor, from [`bench fault`](../../docs/reference/benchmarks.md#bench-fault) with `--warm-up 25`, and `--seconds 9` for `slow-disk`. Nine nodes shared eight or ten cores of a quiet machine.
The third release lacks this command, so the baseline is the later 4d0a18dd. It took turns with builds that had the shorter faults and part of the other work on speed (4296babf for `slow-disk`).
69314b82 is later still, and ran by itself. All are earlier than 6079637d.

| Fault | 4d0a18dd | In turn with it | 69314b82 | Aim |
|---|---|---|---|---|
| `kill` | **470**, 290, **378** | **383, 412, 438** | 190, 219, 214, on sixteen cores | 300 |
| That node's return | 2,108, 1,285, 1,347 | 503, 215, 199 | | |
| `pause` | **1,284, 1,179, 1,192** | 473, 460, 453 | | 500 |
| `slow-disk` | **2,655, 2,657, 2,189** | 151, 95, 105 | | 250 |
| `slow-disk --spread` | **2,970, 2,697, 2,259** | **1,285, 1,055, 1,348** | 716, **776, 769** | 750 |
| `slow-node` | 210, 96, 132 | 260, 172, 168 | | |
| Its lead moves | **Not within 6 s** | After 1.4 s each time | | 2 s |
| `restart-all` | **2,190, 2,516, 3,465** | 418, 322, 206 | | 500 |

On the same cores a kill costs no less than before, and at this load a slow node's handover costs more than its slowness did.

When a kernel with 10,000 sessions changed leader, with three nodes and all sessions on eight cores, the worst call took **22.6, 24.3 and 21.9 s** in 4d0a18dd (aim 5).
It took **15.5, 14.4 and 16.3** in 4296babf, and 2.7, **7.2** and **9.7** in 69314b82.
The journal has more on [slow disks](../design/any-two-syncs.md), [silence](../design/noticing-silence.md) and [restarts](../design/warming-up.md).

### Against the first release

Three runs each, in turn, on the same kind of machine, with four commands side by side. Chains had 30 s to warm up.

| `./vatline bench` | Figure | e54712f | 44927156 |
|---|---|---|---|
| `calls`, four cores | Thousands a second | 163, 156, 168 | **156, 143, 195** |
| `calls --replicas 3`, four cores | The same | 88, 77, 85 | 79, 81, 86 |
| `chain --load peak --scale 10`, 12 cores | p99, ms (aim 506) | 19,208, 11,534, 9,906 | **563, 619, 592** |
| | µs a call | 331, 306, 315 | 219, 220, 215 |
| `--scale 20 --nodes 3`, one replica | p99, ms (aim 570) | 541, 566, 609 | 562, **596, 613** |
| | µs a call (aim 80) | 127, 131, 132 | **83**, 80, 75 |
| | kB allocated a call (aim 8) | 13.1, 13.3, 12.9 | **10.4, 10.3, 10.4** |
| `overload surge` | Capacity, thousands a second | 159, 152, 121 | **69, 60, 55** |
| | Goodput, % of that (aim 90) | 105, 100, 140 | 126, 147, 179 |

So `surge` did about 55% of the first release's work, though on another machine its capacity was 107 to 117 thousand. A goodput over 100% means that the capacity was read too low, and the surge was less than twice the real one.

## The manual's figures before bdaca74d

This was the manual's page until the figures of 0.6.0 replaced it. In "The safe configuration", "this release" means early builds of 0.6.0.

These figures are of commit **b6096cf1**, unless another is named. 2836c65f is the third release. **Bold** figures miss their aim.
Small changes since then, to timers, services' queues and the return of a lead to a slow node, were not timed. Nor were the fixes of 0.5.0.

### Method

Each [command](../../docs/reference/benchmarks.md) runs real nodes with TLS and syncs, and checks every answer. None was wrong.
The *peak* is 30,000 vats, 250,000 calls a second and 3 million unresolved promises, and `--scale 1` is one node's share of it among 600. A chain's floor is 440 ms for `far` and 80 for `near`.

Up to [separate machines](#on-separate-machines-before-060), nodes and load share a 32-core AMD EPYC virtual machine and its one disk. The builds took turns three times, with a new seed each time, and every run is shown.
\* marks a run that the host's other guests disturbed. The third release's vats run unchecked from its class path, and this one's are deployed.

Two yardsticks, which are not in this repository, show what the machine allows. The *bare relay* syncs each hop on two nodes, and does nothing else.
The *roofline* runs the peak's calls with three synced replicas and encryption, but with no recovery, flow control or isolation, and its 15 nodes are one process on eight cores.
They were timed for 10 and 6 s, in a later series. The relay's figures are medians over its 30 nodes, with the floor added.

### The safe configuration

These are three alternate runs of 0.5.0 and this release, with every answer right. `far` is of 77f884f7, and `near` of f7974b68. \* marks a run that the host's other guests spoiled or disturbed.

    ./vatline bench chain --load peak --warm-up 30 --seconds 15 --node-option=-XX:ActiveProcessorCount=2 --nodes 15 \
        --scale 20 --vats-per-node 1000 --node-option=-Xmx3g --spread --run-ahead --keyed

| | 0.5.0 | This release | Aim |
|---|---|---|---|
| `near` p50, ms | 575, 738\*, 585\* | 306, 417\*, 301\* | |
| `near` p99 | **865, 1,123**\*, **1,046**\* | **370, 553**\*, **386**\* | 230 |
| `far` p50 | 2,272\*, 746, 783 | 655\*, 692, 677 | |
| `far` p99 | **11,526**\*, **1,127, 1,108** | **708**\*, **772, 760** | 620 |
| `far`: cores a node | 1.16\*, 0.86, 0.86 | **0.74**\*, **0.79, 0.75** | 0.6 of 0.5.0's |
| `far`: bytes sent for a call | 29,238\*, 1,324, 1,341 | 577\*, 573, 559 | Half |

These are single runs of the whole peak on virtual machines whose cores are shared with other guests. The journal says
[where the time goes](where-the-time-goes.md), and has the runs with other settings, whose p99s were 1.9 to 5.3 s.

| p50 and p99, ms | 0.5.0 | This release | A bare relay, with 80 ms for the key | Aim for p99 |
|---|---|---|---|---|
| 30 machines of four cores, `far` | 3,123, **4,138** | 782, **932**, with `kernels_per_node = 1` | 558, 611 | 650 |
| The same, `near` | | 645, **6,713** | 202, 221 | 260 |
| 495 machines of two cores, `far`, median | About 7,500 | About 970, without running ahead | 632 | |
| The same, `near` | | 1,261, **2,630** | Median 266 | |

The 30 machines ran 77f884f7, and the 495 ran 91f6ab91.

### Chains at the peak

`./vatline bench chain --load peak --node-option=-XX:ActiveProcessorCount=2`, with:

- Dense: `--nodes 15 --scale 20 --vats-per-node 1000 --warm-up 40 --seconds 30 --node-option=-Xmx3g`
- Wide: `--nodes 30 --warm-up 30`

| | 2836c65f | b6096cf1 | Roofline or relay | Aim |
|---|---|---|---|---|
| Dense: µs of processor time a call | **145, 136**\*, **146** | **88**\*, **83, 88** | 12 to 14 | 60 |
| `far` p50, ms | 661, 635\*, 702 | 562\*, 542, 566 | | |
| `far` p99 | **934, 1,093**\*, **1,217** | **756**\*, **582, 622** | | 540 |
| Wide: cores a node, with `far` | **0.58**\*, **0.54, 0.55** | **0.45, 0.43, 0.43** | 0.23, 0.25, 0.27 | 0.33 |
| `far` p50 | 517\*, 492, 485 | 477, 473, 475 | 466, 473, 470 | |
| `far` p99 | **551**\*, **517, 510** | 494, 487, 490 | 483, 507, 493 | 506 |
| `near` p50 | 136, 140\*, 140 | 137\*, 114, 112 | 106, 113, 110 | |
| `near` p99 | **167, 171**\*, **168** | **191**\*, **145**, 127 | 124, 148, 133 | 130 |

At the median, a dense call takes 39% less processor time than in the third release, and a wide one 22% less.
A busy node takes about twice the memory, since its [heap grows](../design/jvm-defaults.md) to pause less: 2.8 GiB against 1.3 when dense, and 520 MiB against 275 when wide.
A later call on a chain's result takes one round trip, or 89 to 90 ms after a wide `far` chain.

These had `--warm-up 20` and no option for the JVM. Nine nodes shared ten cores, beside other commands.
Those builds showed a reference before its commit. Under `spread`, a chain that ends in one now takes about 80 ms more.

| `bench chain --load peak` | 2836c65f | b6096cf1 | Aim |
|---|---|---|---|
| `--spread`: p99, ms | **563**\*, **545, 563** | 486, 475, 483 | 540 |
| Its cores a node | 0.73\*, 0.68, 0.71 | 0.44, 0.44, 0.47 | |
| `--spread --run-ahead --shape near`: p99 | | **185**\*, 125, 130 | 160 |
| `--loss 1`, which is injected: p99 | | 554, 552, 545 | 594 |

### When a node fails

[`bench fault KIND`](../../docs/reference/benchmarks.md#bench-fault) `--warm-up 25 --seconds 15`, which the third release lacks. Up to three clusters ran side by side, on ten cores each, or twenty for `zone`.

| Fault | The worst chain, ms over its floor | Aim |
|---|---|---|
| `kill`: a leader dies | 257, 293, 230 | 300 |
| `pause`: it goes silent | 473, 469, 448 | 500 |
| `slow-disk`: its syncs take 300 ms | 113, 74, 79 | 250 |
| `slow-node`: it runs at half speed | 198, 191, 152. Its lead moves after 1.4, 1.4, 1.8 s. | 2 s to move |
| `restart-all`: every node restarts in turn | 425, 463, 352 | 500 |
| `uplink`: a node reaches only its own region | 1,063, 1,063, 975 | 3,000 |
| `pair`: two neighbours lose each other | 1,101, 1,090, 1,079 | 3,000 |
| `zone`: a zone goes silent | 505, 530, 464. No kernel stops. | 2,500 |
| `slow-disk --spread`, on eight cores beside other commands | **762**, 538, 690 | 750 |

When the leader of a kernel with 10,000 sessions was killed, the worst call took **7.3**, 3.6 and 2.3 s (aim 5). Each session called every five seconds, and all shared eight cores with three nodes.

### Calls a second

Each command had four cores for its nodes and load. Five or six commands ran side by side, and an earlier build and Pekko both made [about 1.5 times as many](missed-processor-aims.md#the-figures) on an emptier machine.

| Thousands a second | 2836c65f | b6096cf1 | Aim |
|---|---|---|---|
| `bench calls` | **68**\*, **112, 90** | **116, 125, 124** | 1.5 times Pekko |
| With `--replicas 3` | **47**\*, **77, 60** | **93, 88, 83** | Pekko |
| Pekko 1.7.0 with no disk, meanwhile | 130\*, 170, 148 | 150, 161, 150 | |

| `bench calls --kernels 1 --warm-up 22 --seconds 8 --from` | Thousands a second | The nodes' µs a call | Aim |
|---|---|---|---|
| `client` | 90, 87, 78 | 20, 22, 23 | |
| `once` | 41, 44, 33 | **45, 38, 49** | 1.5 times the client's µs |
| `websocket` | 37, 31, 33 | 56, 66, 62 | |
| `post` | **8.5, 8.4, 7.7** | 210, 231, 246 | A quarter of the client's rate |
| `keyed-post` | **9.5, 10.5, 8.2** | 256, 230, 290 | The same |
| `service` | 11, 12, 12 | 131, 120, 116 | |

### On separate machines, before 0.6.0

`bench chain --load peak --run` carried the whole peak on virtual machines, with three replicas and a generator in each region. Each figure is one run of 25 to 45 s, on warm nodes.
The network uses the machines' own cores, and a round trip within a region takes 2 to 3 ms. Their speeds differ by up to twice, so compare only within a row.
The journal says where the time goes, on [600](six-hundred-machines.md) and on [30](thirty-machines.md).

| Two cores, `-Xmx4g`: p50 and p99, ms | 2836c65f | b6096cf1, or d5604fad on 30 | A bare durable relay, at `--scale 1` | Aim |
|---|---|---|---|---|
| 600 machines, `far` | 523, **702** | 507, **572** | 474, 509 | 506 |
| 600 machines, `near` | 162, **299** | 152, **693** | 122, 156 | 130 |
| 30 machines, `far` | 2,372, **42,174**, falling behind | 754, **1,120** | 490, 527 | 570 |

In that `near` run, one kernel's lead went to and fro between slow machines. In another run, the same made a chain 5.4 s late. That has since been mended, but not timed again.

| 30 machines of eight cores, `far` | p50, ms | p99 | Aim | Cores a node |
|---|---|---|---|---|
| `region` | 599 | **703** | 540 | 1.42 |
| `spread`, `--keyed` | 672 | **770** | 540 | 1.45 |

These are of e803c800, and the relay's p99 there was 502 to 516, at the load of `--scale 1`. A keyed result waits 80 ms for its commit under `spread`.

| Fault at the peak | Machines | Result |
|---|---|---|
| A popular account's machine is destroyed | 600 of two cores | The worst chain is **1.5 s** late (aim 0.5) |
| A region is cut off for 30 s | The same | The median is usual 5 s after the heal, which itself took 12 s. About one chain in fifty is still seconds late until **44 s** (aim 15). |
| A region is destroyed, with `spread` and `--keyed`, on an earlier build | 30 of eight | The worst chain is **2.56 s** late (aim 2.5), with no operator |

### Not measured on this build

The journal has more [earlier figures](#the-manuals-figures-before-b6096cf1), with their methods.

| `./vatline bench` | Commit | Measured | Aim |
|---|---|---|---|
| `overload surge` | Shortly before 101016d2 | Its capacity is [**0.55** of the first release's](surge-capacity.md) | Over 1 |
| `promises --count 3000000` | 44927156 | 75 bytes each. Three runs of b6096cf1 were stopped after 88 s, while still resolving. | 75 |
| None: an idle local node | 22d118ff or soon after | [145 to **152 MiB**](../design/jvm-defaults.md) | 150 |
| `recover cut`, at 55% of capacity | e00408e9 | Usual times after **37 s** | 32 s |
| `overload hog KIND` | Mostly e00408e9 | Other vats' p99 rises by 10 to 50 ms beside eight kinds, and by **62 to 204** beside six | 50 ms |
| `move --moves 1` | 44927156 | A vat of 1 GiB pauses for **172 ms** | 100 ms |
| `overload soak` | 317409f9 | Through 197 faults, tables shrank by 0.7% and [disks](soak.md) by 3.3%. Heaps grew by 1.7%, and resident memory by 0.6% | 10% each |

The journal also says what is known of each missed aim, for [tails](missed-tail-aims.md), [processor time](missed-processor-aims.md) and [overload](missed-overload-aims.md).

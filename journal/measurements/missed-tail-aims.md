# The aims for a chain's tail

This page gathers each aim, its latest figure, and for a miss what is known of its cause. Times are in milliseconds unless marked, and **bold** ones miss. Every answer was right.
Figures are of b6096cf1 unless another build is named, and [the earlier figures](earlier-figures.md#method) have the method. \* marks a run on a disturbed host.

## Met, on one machine

A fault's figure is the worst chain's time over its floor, under `region`.

| Target | Aim | Three runs | Design |
|---|---|---|---|
| A leader is killed | 300 | 257, 293, 230 | [Noticing silence](../design/noticing-silence.md#a-killed-leader) |
| Its machine goes silent | 500 | 473, 469, 448 | [The same](../design/noticing-silence.md#silence) |
| One disk takes 300 ms to sync | 250 | 113, 74, 79 | [Any two syncs](../design/any-two-syncs.md) |
| A lead leaves a machine at half speed | 2 s | 1.4, 1.4, 1.8 s | [Slowness](../design/noticing-silence.md#slowness) |
| Every node restarts in turn | 500 | 425, 463, 352 | [Warming up](../design/warming-up.md) |
| A node reaches only its own region | 3,000 | 1,063, 1,063, 975 | [Diversions](../design/diversions.md#any-cut-and-few-dials) |
| Two neighbours lose each other | 3,000 | 1,101, 1,090, 1,079 | The same |
| A zone fails, and no kernel stops | 2,500 | 505, 530, 464 | [Zones](../design/zones.md) |
| Wide: `far` p99 | 506 | 494, 487, 490 | [No wait for a batch](six-hundred-machines.md#a-chain-waited-for-a-batch-at-every-hop) |

Under `spread`, only the slow disk was timed on this build. On an earlier one, the two cuts took [2.1 to 2.4 s](../design/diversions.md#any-cut-and-few-dials) at a fifth of the load (aim 3.5).

## Missed in some or all runs, on one machine

| Target | Aim | Figure | Cause | Tried |
|---|---|---|---|---|
| Dense: `far` p99 | 540 | **756**\*, **582, 622** | The median is already 542 to 566. Each hop waits for a stretched batch, since [a commit with its packets costs 2.4 ms](../design/stretched-batches.md#two-wrong-guesses). A [rare backlog](../design/relieving-the-loop.md#what-is-left) is not explained. | [Other collectors, ticks and stretches](../design/stretched-batches.md); [shorter naps, and followers on another thread](../design/relieving-the-loop.md#on-one-quiet-machine) |
| Wide: `near` p99 | 130 | **191**\*, **145**, 127 | Likely, but not shown: [more commits on one shared disk](six-hundred-machines.md#a-chain-waited-for-a-batch-at-every-hop), 0.8 a call against 0.6, since a chain's steps stopped waiting for a batch. Before that it was 119 to 121, in another series. | [Three rules for that wait](../design/ticks.md#what-a-batch-waits-for), and the present one |
| A slow disk under `spread` | 750 | **762**, 538, 690 | Hops that the slow follower would release [wait for a round trip between regions](../design/any-two-syncs.md#a-wrong-guess). | Any two syncs; giving that follower no packets |
| 10,000 sessions follow a new leader | 5 s | **7.3**, 3.6, 2.3 s | Not traced in this run. Before sessions shared what they found, [each needed two handshakes](../design/noticing-silence.md#clients) when it tried the wrong follower first. | A longer queue at the port; idle sessions give way; sharing the leader that was found |
| One node is down, another is lost, and the first returns | Serves after 10 s | **Waits for an `override`** | The first may have an old disk, and [cannot rule that out alone](../design/rejoin-gate.md). | [Permits, and notes in memory](../design/second-failures.md). Both were taken out. |

## Missed on separate machines

Each is one run. Machines have two cores unless the row says eight.

| Target | Aim | Figure | Cause | Tried |
|---|---|---|---|---|
| 600: `far` p99 | 519, by the relay | **572** | [Machines that lose time to other guests](six-hundred-machines.md#far-the-slowest-machines), and have a popular account | [Four changes, and seven settings](six-hundred-machines.md#120-machines), on 120. Moving kernels off such machines was not tried. |
| 600: `near` p99 | 166, likewise | **693** | [A lead went to and fro](six-hundred-machines.md#near-a-lead-went-to-and-fro). The other regions' worst chains took 215 and 279, which was not explained. | A new leader counts as steady for 15 s. That was not run on machines. |
| 600: a machine is destroyed | 500 | **1,500** | Likely, but not traced: [the new leader must hear from 599 peers](six-hundred-machines.md#a-destroyed-machine). On 120 it was 335. | Only [quicker elections](../design/noticing-silence.md), and nothing for that cause |
| 600: usual times after a region's cut | 15 s | 5 s for the median, **44 s** for all, from the end of a heal that took 12 s | Likely, but not traced: [the most popular account's backlog](six-hundred-machines.md#a-region-cut-off-for-30-s) | [Earlier designs](../design/recovery.md), and nothing since that run |
| The peak on 30: `far` p99 | 570 | **1,120** (d5604fad) | [Each hop waits 20 ms for a batch and its commit](six-hundred-machines.md#the-whole-peak-on-30-machines), and slower machines stall in checkpoints. | [Seven settings of the loop](../design/relieving-the-loop.md#what-was-tried); two kernels; the parallel collector |
| The peak on 30 of eight cores, `spread` and keyed: `far` p99 | 540 | **770** (e803c800) | A keyed result [waits 80 ms for its commit](../design/previewing-references.md). The other 250 over the floor were not taken apart there. | [Five kernels a node, and two](thirty-machines.md#eight-cores-fewer-kernels) |
| The same, with a region destroyed | 2.5 s | **2.56 s** (a trial build) | [New leaders took 1.4 to 1.7 s](thirty-machines.md#eight-cores-fewer-kernels). The rest was not traced. | Nothing: [silence between regions](../design/noticing-silence.md#silence) is noticed as before. |
| `spread` on 30, at `--scale 1`: `far` p99 | 540 | **661**, or **866** running ahead (4f34d690, keyed) | The key's 80 ms, and a slow cluster whose relay's p99 was over 800. Running ahead makes a packet [wait for its whole batch's needs](../design/running-ahead-that-pays.md#its-cost). | [Running ahead, on and off](thirty-machines.md#running-ahead) |
| The same: `near` p99, running ahead | 160 | **889** (4f34d690, keyed) | In the simulator, [one stall stopped a whole region from running ahead](../design/running-ahead-that-pays.md#its-tail-was-its-own-brakes). | Three rules for stopping, and previewed references. None was run on machines. |

With nine nodes on one machine and no keys, the last two are now 486, 475 and 483, and **185**\*, 125 and 130. Four times the peak, which is a million calls a second, was not run.

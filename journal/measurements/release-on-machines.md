# The release on separate machines

## The questions

[Earlier runs](where-the-time-goes.md) left these open, and one machine cannot answer them.

1. **On 30 four-core machines:** the tail came from one kernel that had no slack. Is it gone with the defaults of 0.6.0? Does `far` lose anything by running ahead? What do six replicas cost, and do they outlive two machines and a region at the peak?
2. **On 600 two-core machines:** sending took half of each machine, and `init` hung. Both were mended in the simulator only. Do the fixes hold, and is every answer of a `far` run right?
3. **On 120 four-core machines:** does four times the peak run at all? That is asked only if the 30 carry their share steadily.

The method is that of the [earlier runs](where-the-time-goes.md#the-method). Each column is **one run** of 1,200 keyed chains, and every run ended with a check of all answers. None was wrong.
Times are in ms. A hop's time leaves out the 40 ms between regions. The rows by machine give the middle machine.

## Thirty machines of four cores

The build is 775ecc42, with its defaults, which now give each node one kernel.

| | The relay | 69739fe7, `far`, ahead | `far`, ahead | `far`, without | `near`, ahead |
|---|---|---|---|---|---|
| The limit | | 520 | 520 | 520 | 160 |
| A chain, typical and slowest 1% | `far` 546, 579; `near` 192, 228 | 2,345, 3,828 | 825, 1,463 | **755, 1,180** | 437, 801 |
| The worst chain | | 4,199 | 2,345 | 1,711 | 1,200 |
| Of a chain, the ten hops | | 1,547, 2,988 | 242, 902 | 186, 652 | 199, 508 |
| Of that, in the program | | 0.6, 2.7 | 0.6, 1.8 | 0.7, 2.2 | 0.6, 1.8 |
| Cores a node | | 1.38 | 1.00 | 0.96 | 0.96 |
| From a seal until it is final (limit 80) | | 171 | 85 | 82 | 85 |
| The node computes, % of the machine | | 28 | 20 | 19 | 19 |
| System calls, the network's tunnel and the rest | | 33 | 20 | 19 | 20 |
| Idle | | 34 | 52 | 52 | 55 |
| The busiest loop runs, % of the time | | 63 | 58 | 55 | 56 |
| Packets a second, thousands | | 14 | 4.0 | 2.5 | 4.3 |

The relay's figures are the middle ones of three machines, with 80 ms added for the key.

**No calm run had a tail of seconds,** where four of seven had over 4 s before. Three runs are too few to say that it is gone. The aims of 650 and 260 ms are missed.

**`far` loses by running ahead,** about 70 ms at the median. So `run_ahead` stays off by default.

**Six replicas outlived two machines, but one kernel fell far behind.** Calm medians were 950 to 1,190 ms. Then two machines that shared replicas were cut off for 28 s. Their kernels had new leaders within 1.5 s, and no operator was needed.
But one of them took over on the loop of its node's own leader. It never caught up while the load lasted, also after its lead had gone back, and the worst chain took **53 s**.
Such a follower now takes a spare loop. That fix was measured only in the simulator. A lost region was not run here.

## Four times the peak on 120 machines

890d995d ran `far` with running ahead, with 120,000 vats and 12 million unresolved promises. Chains took **1,163 and 2,687** ms, and the worst 5,203, against an aim of 650 at p99.

The load was set to a million calls a second, but the benchmark reported 714,000. The middle machine ran as many turns as on the 30, so the count may have lost the kernels that changed leaders. That was not checked.
A hop took 47 ms. Each node sent 9,700 packets a second, where one of 30 sends 4,000, because a batch has four times the peers. The slowest chains waited for a machine that lost 45% of its time to other guests.

## 495 machines of two cores

**600 machines were refused again,** since no more than 500 could be had. The build is bdaca74d, and the shape is `far`.

| | 69739fe7, without running ahead | Without, which is the default | Running ahead |
|---|---|---|---|
| A chain, typical and slowest 1% (limit 520) | 972, 1,575 | **757, 1,187** | 1,147, **33,702** |
| The worst chain | 2,129 | 2,131 | 99,967 |
| Of a chain, the ten hops | | 189, 625 | 545, 32,600 |
| Cores a node | 0.54 | 0.50 | 0.57 |
| Packets for a call | 8.2 | 5.2 | 4.8 |
| From a seal until it is final (limit 80) | | 85 | 100 |
| The node computes, % of the machine | | 17 | 20 |
| System calls, the network's tunnel and the rest | | 41 | 44 |
| Idle | | 30 | 24 |
| The loop runs, and waits for a core, % of the time | | 36, 31 | 40, 37 |

The relay gave no figure, because its processes did not start together. On the earlier cluster its median was 632.

**Founding works at this size.** `init` took about 45 s, where it had not ended after five minutes.

**Pacing the questions about the time helped.** A node sent 2,600 packets a second, where it had sent 4,100. Sending still takes over twice what computing does.

**Running ahead does harm on these machines.** Most of the slowest chains waited for one kernel with over five times the usual turns, on a node whose only loop had no slack.
While that kernel was behind, the balancer moved a second leader onto its node, to even out the counts of replicas. The lead of the busy kernel left only after a minute and a half.
The two runs had different seeds, so the popular accounts lay differently, and one run cannot separate that from running ahead.

## What stands in the way

- **A kernel has one loop.** A popular account's kernel on a starved machine has no slack, and once it is behind, it stays behind until the load falls or its lead moves.
- **The balancer's rule for counts does not look at backlogs.** It can add a leader to the node that most needs to lose one.
- **A batch sends a packet to each peer.** So a wide cluster spends more on sending than on computing, and the loop waits for a core nearly as long as it runs.

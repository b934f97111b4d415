# One impatient gate held the whole cluster's timers

**Problem.** A leader's thread on 30 four-core machines is about 60% busy at the peak. In profiles of three of them, finishing held turns took 14, 11 and 4% of the kernel's work.
On a node that holds every turn that uses the time, that figure is about 15%, so a quarter to nearly all of those turns were held. The [gate for clients' packets](confirming-input.md) should have left none.
A held turn is checked twice and scheduled twice, has more rows, and stops its vat. `SimulatedPeak` has no client and no stalls, so it never showed this.

**Cause.** Nine real nodes on four crowded cores counted each doubt by its source. In one period of five seconds, the client's node gave up on the answers for 13 packets, and every node then held a tenth of its turns that use time. In the next, nothing was held.
A packet that enters unconfirmed marks its node's packets, and each receiver marks its own, for [up to seven hops](clocks-of-many-sleepers.md). Each hop takes a commit, so one such packet keeps 30 nodes in doubt for most of a second.

The gate waits twice as long as answers have lately taken, and at least 50 ms. But that figure fell by a sixteenth with every answer, and a busy gate gets dozens a second. So it forgot each stall before the next one came.

## Options

These are 30 simulated two-core nodes under `spread`, with 200 vats each at the peak's rate. A client sends 50 `far` chains a second. Each node stops at random for 10 to 70 ms, for about 7% or 17% of the time.
Each figure is four seconds and 200 chains of one seed, so the chains' times show only large differences.

| Stopped for 7% | Turns that use time and are held | Questions from a node's turns, a second | Rows written for a call | Their bytes | p50, ms | p99 |
|---|---|---|---|---|---|---|
| As it was, in two periods | 83%, 85% | 252, 264 | 12.1, 12.3 | 689, 700 | 681, 675 | 905, 929 |
| **The gate remembers a slow answer** | 24%, 0% | 71, 0 | 10.8, 10.4 | 647, 638 | 680, 671 | 889, 904 |
| That, and marked packets wait at a gate too | 0.2%, 0% | 0.3, 0 | 10.2, 10.4 | 629, 639 | 679, 672 | 888, 904 |
| *Another series:* as it was | 90% | 275 | 12.4 | 702 | 689 | 870 |
| Only the gate for marked packets | 4% | 8 | 10.3 | 634 | 687 | 944 |

| Stopped for 17% | Held | Questions | Rows | Bytes | p50 | p99 |
|---|---|---|---|---|---|---|
| As it was | 54% | 148 | 11.1 | 665 | 771 | 1,012 |
| **The gate remembers a slow answer** | 0% | 0 | 9.9 | 629 | 766 | 1,057 |
| Both | 0% | 0 | 9.9 | 629 | 761 | 1,038 |
| *Another series:* as it was | 92% | 257 | 12.0 | 692 | 760 | 997 |
| Only the gate for marked packets | 26% | 63 | 10.2 | 641 | **882** | **1,196** |

With no stalls nothing was held, before or after. These loops have time to spare, so the saving does not show in the chains' times.

**The first guess was wrong.** I built the gate for marked packets first, since it ends doubt at the first node whatever its source. But each such hop waits for the slowest of eight neighbours, and each of those gates gives up too, and marks more packets.
That cost a chain 120 ms in the roughest case. With a longer memory it gains only at the first stall, which does not pay for a new wait on every link.

A fixed patience of 250 ms would be simpler. But on a calm cluster whose witnesses fall silent, calls that use no time would then wait five times as long.

## The rule

A node keeps its slowest answer of up to 250 ms, and halves that figure after every 30 s in which none was as slow. Patience only chooses between the gate's two safe ways, so no promise, packet or row changes.

**Cost.** Where neighbours stall, a client's call to a busy kernel waits for their answer, for up to 250 ms, and no longer goes in after 50.

**Test.** `BusyClocksTest` stalls a busy kernel's witnesses four times, and demands that only the first stall holds a turn. It fails with the old rule. No test was changed.

## On real nodes

4f8611b4d and dc00fb80b ran in turn on one quiet machine with 32 cores, three times each. A script stopped each node by a signal for 10 to 70 ms, on average half a second after its last stop.

```sh
./vatline bench chain --load peak --warm-up 30 --seconds 15 --node-option=-XX:ActiveProcessorCount=2 \
  --nodes 15 --scale 20 --vats-per-node 1000 --node-option=-Xmx3g --spread --keyed
```

| `far` chains | Before | After |
|---|---|---|
| Cores for each node | 0.87, 0.84, 0.79 | **0.73, 0.71, 0.72** |
| Packets for a call | 0.34, 0.36, 0.34 | **0.20, 0.21, 0.19** |
| Bytes sent for a call | 659, 676, 640 | 595, 591, 564 |
| p50, ms | 876, 855, 822 | 808, 790, 804 |
| p99, ms | 1,260, 1,149, 1,094 | 1,065, 979, 1,065 |
| Seconds that the run waited for the host's processors | 27, 57, 1 | 23, 5, 4 |

The host disturbed the old build more. The last pair was quiet, and there the gain is 9% of the processor time. Calm nodes were not timed, since the simulated ones hold no turn either way.

On 30 separate machines, a later build with this change spent 1.4% of the kernels' work on finishing held turns, over 22 profiles. The middle one had 0.7%, and two had 7%, for a reason that was not found.
That run had other changes too, so its chains' times show nothing about this one.

## What is left

The first stall after a calm minute still spreads doubt once, and so does any answer that takes over 250 ms. So do all the clients of a kernel that reads the time under 300 times a second, which is [every kernel of 600](../measurements/wide-load.md).

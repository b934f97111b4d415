# Packets and commits on a busy node

**Problem.** At ten times the peak on 30 machines, each of a node's 29 links carries about 240 messages a second. So nearly every call is still a packet
of its own, and a packet costs more than the turns that it starts. The aims were a far p99 of 506 ms there, and 570 ms at twenty times. **Both are missed.**

Counts and processor times are from `bench chain --load peak` on a busy 32-core machine. Chain times are from a quiet one, with all nodes on it.

## The profile

Twelve nodes at five times the peak, in percent of all but the compiler: Linux 32, Netty about 10, row storage 13, values and the runtime 12, BoringSSL 4. No
other package has more than 3. A commit or a packet cannot be made much cheaper by changing one of these, so most attempts were at having fewer.

## Kept

| Change | Before | After |
|---|---|---|
| One connection for both directions: TCP's bare acknowledgments for each segment of data | 0.73 | 0.41 and 0.25 |
| Released packets leave before the next turns: mean wait for a write, switched within one run | 803 µs | 437 µs, with 3% more writes |
| Less inlining: the compiler's time in a node's first 50 s, three pairs | 16.1, 15.7, 16.4 s | 7.9, 7.9, 7.8 s |
| The loop's time in those runs | 20.5, 20.0, 16.8 s | 19.9, 18.3, 16.1 s |
| Copies that only look for loss | Every packet to two nodes | 50 a second |

The manual said that a connection is used in both directions, and `ss -ti` showed 312 of 354 busy ends carrying data one way. Nodes that start together dial each
other at once, and each kept its own. The benchmark's count of packets cannot see acknowledgments. The three ratios are from runs at different loads.

[Less inlining](../measurements/throughput.md) had been dropped because it did not raise a steady rate. Its gain is in the first minute, when the compiler took as much as the loop.
It allocates 3 to 6% more, and may cost a saturated kernel a few percent: see the last section.

## The cadence

A kernel at 8,400 calls a second committed over 1,000 times, since no batch reached the 16 turns that count as busy. Batches are now 2.5 ms apart at 10,000 turns a second, and in proportion.
A near caller that waits for each answer would lose most of its rate by that. So the wait is at most an eighth of the mean round trip of the kernel's packets, and within one region there is next to none.
The first version also made an idle kernel wait 4 µs, which two tests of exact times caught. There is now no wait in which no turn is expected.

A second rule added twice the excess of a commit's time over its best, as a sign that the machine is short of time. Commit `ad4b4c6a` has both. Each row is one run, with logs in memory and syncs of 0.5 ms.

| Nodes, scale | Rule | Commits a call | Packets a call | Cores a node | p50 | p99 |
|---|---|---|---|---|---|---|
| 24, 10 (at `4108006`) | Neither | 0.084 | 1.37 | 1.08 | 556 | 1,043 |
| | Rate | 0.080 | 1.29 | 1.01 | 505 | 643 |
| 30, 10 | Rate, with a busy host | 0.050 | 1.00 | 0.78 | 577 | 647 |
| | Rate | 0.077 | 1.17 | 0.86 | 507 | 558 |
| | Both | 0.042 | 0.94 | 0.79 | 526 | 579 |
| 21, 10 | Both | 0.073 | 1.05 | 0.82 | 485 | 517 |
| 21, 20 | Rate | 0.020 | 0.52 | 1.15 | 576 | 689 |
| | Both | 0.012 | 0.41 | 1.09 | 576 | 683 |

The first run on a machine was slow both times, so the first two rows do not show a gain in time. With 24 nodes at scale 20 the machine was short of cores. The worst chain of the last five seconds took 707 ms with
neither rule, 8.4 s with both, and did not end with the rate alone. That was not explained, and did not recur with 21 nodes and less inlining.

On 30 slow two-core machines at scale 10, no cadence gave the same times as the rate. With the other changes the rate gave 606 and 890 ms, and both rules 614 and 962. So the second rule was removed.

**The wrong guess** was that a cadence is the largest lever. It is with two peers, where commits fall from about 0.13 a call to 0.02. With 29, a kernel already waits 3 to 6 ms for its last commit, and
a batch of that length has only one or two messages for each peer. Halving the packets takes about 10 ms, which is 60 ms for a chain and all of its allowance.

## Not kept

| Tried | Result |
|---|---|
| Running no turns until the batch is due, for warmer caches, switched within one run | 0 to 9% less of the loop's time, with 1 to 16% fewer commits. The turns' time joins every hop. |
| Netty's pooled allocator | Buffers took 3.8% in place of 1.0, and its utilities 1.4 less |

Two were not built. One sync for all of a node's replicas would join only two busy streams, since a spare follower syncs 20 times a second, and each would wait for the other.
And io_uring could save the hand-off to the disk's thread, about 6%, but it gives a sync to a thread of Linux's own, and containers often forbid it.

## Traffic that was not tuned to

Three nodes at scale 5, with replicas in three regions and a temporary change to the workload. Each is one run on the busy machine.

| | Cores a node | kB sent a call | kB allocated a call |
|---|---|---|---|
| As it is | 0.84 | 0.8 | 21 |
| A deployed jar | 0.87 | 1.2 | 23 |
| Each half second's calls at once | 0.76 | 0.8 | 21 |
| Chains of 1 to 120 hops | 0.62, with the machine busier | 1.5 | 27 |
| 3,000 bytes in each hop, nine nodes at scale 1 | 0.52 against 0.45 | 29 against 1.3 | 266 against 31 |

**Large arguments are the worst, and are not fixed.** A chain's later calls travel with each hop, so ten calls of 3 kB move 165 kB, and each kernel logs what it forwards on three replicas. At scale 5 that was more than the three
nodes could store: every timed chain timed out, compaction took more than the loop, and the backlog had not drained when the run was stopped after four minutes. Limiting a convoy by its bytes would cut that, for more round trips.

## Against the first release

Nine nodes at scale 10, side by side on 16 cores each, three times. This includes the [resident rows](resident-rows.md).

| | µs a call | kB allocated | p50 | p99 |
|---|---|---|---|---|
| `e54712f` | 338, 288, 297 | 34, 28, 29 | 5,467, 522, 514 | 12,292, 732, 609 |
| `d3948045` | 236, 218, 226 | 22, 23, 23 | 536, 486, 499 | 766, 541, 681 |

One saturated kernel has become slower. This is the capacity in `bench overload surge`, in thousands of calls a second, side by side on eight cores each.

| | Runs |
|---|---|
| `e54712f` | 172, 187, 189 |
| `d3948045` | 125, 138, 131 |
| Without the cadence and the earlier writes | 122, 124, 141 |
| With the JVM's usual inlining | 128, 147, 126 |

So these changes are not the cause. In a profile, row storage on the senders' nodes has doubled its share, from 4.4% to 9%. The rest is spread over the turn.

# The tail in 0.7.0, on separate machines

## The questions

One machine carries half the peak, and its nodes borrow each other's cores. It cannot answer these.

1. **On 30 four-core machines, before the changes:** where does a chain's time go, beside 5aeaba948 and the bare relay? What happens when one machine is stalled for 40% of the time? What do six replicas cost?
2. **On the same, after the changes:** are the targets met, calm, with a stalled machine, and after a power cut, a destroyed machine, a slow disk and a cut region?
3. **On about 500 two-core machines:** does running ahead still do harm? Its tail there came from the number of kernels in a region, which 30 machines do not have.

The method and the limits are those of the [earlier runs](where-the-time-goes.md#the-method). Each figure is **one run** of 1,200 keyed chains at the whole peak, in ms. Every run checked all its answers, and none was wrong.
The three clusters of 30 were all rough. Their hosts took 6 to 27% of the middle machine's time, and up to 66% of the worst, in spells of 10 to 60 s and mostly while it was busy. Some other machines ran at half speed with little stolen.
So every run had several stalled machines, whether or not one was stalled on purpose. Compare figures only within a table.

## Before the changes

| First cluster, `far` unless it says | Typical | Slowest 1% | Worst | Cores a node |
|---|---|---|---|---|
| The bare relay, with 80 added for the key | 623 | 780 | | |
| 5aeaba948 | 1,149 | 19,198 | 30,526 | 1.30 |
| 2e2346e94, with three nodes profiled | 839 | 12,768 | 21,083 | 0.95 |
| The same, running ahead | 1,253 | 6,590 | 15,030 | 1.06 |
| `near`, running ahead | 714 | 2,509 | 4,047 | 1.04 |
| Six replicas | 1,603 | 13,052 | 58,071 | 1.26 |

**The tail of 21 s was a handover to a worse machine.** That machine had been relieved as slow, and looked well once it was idle. Its code was cold, and it lost 60% of its time as soon as it led. A warm leader of another kernel then worked off the whole backlog in 5 s.
**A leader's thread has more slack than its share suggests.** It was 50% busy at 10,000 turns a second, 56% at 14,000 and 83% at 35,000, since its batches grow. So "62% busy" was not the root of the tail. Machines that are slow by half or more are.

## After the changes

| Third cluster, `far` unless it says | Typical | Slowest 1% | Worst | Cores a node | Target for the 1% |
|---|---|---|---|---|---|
| The bare relay, with 80 added | 627 | 724 | | | |
| 5aeaba948, which has two kernels a node | 881 | 1,148 | 1,263 | 1.37 | |
| 2f7573ffb, with the defaults, three runs | 848, 883, 927 | **1,876, 1,084, 1,224** | 2,620, 1,245, 1,812 | 0.94, 0.90, 0.94 | 800 |
| The same, with two kernels a node | 922 | 1,273 | 1,556 | 1.32 | |
| 5aeaba948, with one node stopped for 20 ms of every 50 | 1,135 | 5,680 | 9,865 | 1.37 | |
| 2f7573ffb, the same on another node | 871 | **1,230** | 2,022 | 0.93 | 1,100 |
| Running ahead | 1,115 | 14,304 | 19,929 | 0.94 | |
| `near`, running ahead (the relay: 275, 362) | 735 | **2,531** | 3,841 | 0.94 | 320 |
| Six replicas | 1,561 | 16,782 | 19,880 | 1.24 | |

Every target is missed. With no stall on purpose, the new build is no quicker than 0.6.0's one run, though it takes two thirds of the processor time. What it gains is in the stalled run, where the lead left 4.3 s after the stalls began.
Those stalls began in the warm-up, so the handover itself is not among the timed chains. The host also took more in 0.6.0's stalled run, 22% of the middle machine against 13. One more stalled run, with 894 and 1,254, is void: its node had lost its lead before the stalls were due.

| By machine: half, 90%, the last | 5aeaba948 | 2f7573ffb, third run | 9b2ba52e4, on 495 machines |
|---|---|---|---|
| A chain's ten hops, typical and slowest 1%, ms over the delays | 280, 513 | 350, 644 | 1,336, 3,189 |
| Of that, in the program | 0.7, 3.8 | 0.6, 1.9 | 2.1, 7.2 |
| A typical hop between regions, and within one | 25, none | 22, 93 | 83, 200 |
| The mean hop that ends there, ms | 29, 44, 53 | 35, 53, 75 | 136, 237, 385 |
| From a seal until it is final, ms (limit 80) | 85, 89, 90 | 84, 89, 89 | 87, 91, 237 |
| The node computes, % of the machine | 27, 30, 31 | 20, 28, 34 | 15, 18, 27 |
| It is in system calls | 8, 9, 10 | 4, 5, 7 | 8, 9, 18 |
| The network's tunnel and the rest | 20, 24, 25 | 14, 15, 17 | 40, 44, 59 |
| The host takes the core away | 10, 22, 60 | 12, 31, 51 | 5, 17, 56 |
| Idle | 34, 42, 47 | 47, 65, 76 | 32, 40, 50 |
| The disk is busy, % of the time | 35, 54, 66 | 23, 42, 50 | 25, 35, 52 |
| The busiest loop runs, % of the time | 44, 50, 57 | 56, 71, 73 | 33, 37, 54 |
| It waits for a core | 25, 34, 36 | 5, 10, 16 | 35, 44, 71 |
| Packets a second, thousands | 5.3, 6.3, 6.6 | 1.9, 2.5, 2.9 | 3.1, 4.2, **66** |

On the 30, the last machines had lost up to a quarter of their time, or led two kernels.

### Faults

One run of 76fe882ec on the second and roughest cluster, without running ahead, took these in turn. Calm chains took about a second, with worst ones of 1 to 3 s. All 98,803,993 calls were right. 0.6.0 did not run beside it.

| Fault | Result | Target |
|---|---|---|
| Every machine loses power | All kernels had leaders after about 15 s. Medians were usual after 45 to 55 s. The worst chain took 33 s. | 25 s |
| One disk does 40 operations and 3 MiB a second | The worst chain took 7.7 s. | 2 s |
| A region is cut off for 20 s | The worst chain outside it took 17 s. A lead had moved for the counts four seconds before. | 3 s |
| One machine is destroyed | Not told apart, since chains had not recovered from the cut. | 2 s |

Leads changed about a hundred times in those five minutes. Many came back after a minute to machines that were still slow, so they now [stay away for five](../bugs/starved-leaders-that-timers-missed.md).

## 495 machines: a regression

| `far`, on 495 two-core machines | Typical | Slowest 1% | Worst | Packets a call |
|---|---|---|---|---|
| 5aeaba948 | 722 | 2,036 | 3,058 | 5.3 |
| 9b2ba52e4 | **2,001** | **3,837** | 4,615 | 8.9 |
| The same, running ahead (target 1,040) | 2,425 | 4,662 | 5,487 | 8.5 |

**At full size that build was much slower than 0.6.0.** [The fix and its runs](../bugs/an-idle-node-was-everybodys-funnel.md) came later. Twelve nodes that led no kernel each sent 18,000 to 66,000 packets a second, of about 75 bytes, where a usual node sends 3,000. That began with the load, grew for 40 s, and ended with the load.
They sent 600,000 of the cluster's 2.1 million a second. On 30 machines, nodes that led nothing did no such thing. No build between 5aeaba948 and 9b2ba52e4 ran on this cluster, and nor did the relay.

**The probable cause is that each of those nodes became the [funnel](../design/funnels.md) of much of its region.** This is from reading, and no packets were counted by kind. `Crowding.asked` agrees for any node that is twice as busy, and counts only the packets of its own kernels.
So under even load every leader refuses, and a node that leads nothing accepts everybody. A crowd needs 48 senders, which 30 machines do not have. That code is 0.6.0's, so what is new may be only that slow machines are emptied, and those make the worst funnels. 0.6.0's run left no records to check that by.
The fix to try is that a funnel remembers whom it has agreed to serve, and takes no more than a bounded share. Counting the packets that it relays would make funnels flap.

Running ahead did not collapse, as it once [had](release-on-machines.md#495-machines-of-two-cores), but that storm hides what it costs.

## On one machine

The dense peak in the safe configuration ran in turn on a quiet machine, three times each. The host disturbed 0.6.0's first run. The two builds are level, and both miss the target of 650.

| `far` | 5aeaba948 | c1a538077 |
|---|---|---|
| Typical, ms | 666, 657, 666 | 685, 656, 659 |
| Slowest 1% | 932, 744, 719 | 799, 698, 736 |
| Cores a node | 0.77, 0.74, 0.77 | 0.80, 0.75, 0.75 |
| Bytes sent for a call | 596, 580, 576 | 648, 579, 572 |

## What each change gains by itself

| Change | Its own measure |
|---|---|
| [A starved leader hands over](../bugs/starved-leaders-that-timers-missed.md) | On three real nodes, the worst call took 2.1 to 4.3 s, where the lead had stayed and calls took 6.2 s. |
| [The balancer acts on backlogs](../design/relieving-backlogs.md) | A simulated popular vat's worst wait fell from 3.6 s to 1.7. |
| [Stalls are remembered](../design/remembering-stalls.md) | With each node stalled 7% of the time, `far`'s p99 went from 1,260, 1,149 and 1,094 to 1,065, 979 and 1,065. |
| [Less goes early](../design/what-goes-early.md) | A quarter fewer packets. Dense `near` did not gain, and simulated `near` on 300 nodes lost 110 ms at p99. |
| [Whole naps](../design/couriers.md) | 5% of the leader's thread. No gain in a chain's time was shown. |
| [Spare segments](a-chains-waits.md) | Syncs over 12 ms fell from 1,395, 647 and 1,195 to 773, 163 and 232. |

## What stands in the way

- **A kernel that is led from another region costs each chain through it a round trip.** A hop within a region took 93 ms. With several such kernels, that is why the typical chain is 850 to 930 ms, where hops of 22 ms would give about 770.
- **A new leader starts cold.** Its first seconds ran at a quarter to a half of its rate, so each change of leader puts a busy kernel 3 to 6 s behind. That is most of every fault's figure.
- **Where many machines are starved, no follower can take over.** The 14 s of the run that ran ahead were one kernel that waited over 20 s for the balancer's copy.
- **A hop waits for a batch.** The leader's thread is [71% kernel](the-leaders-thread.md), whose profile is flat. Nothing made a seal or a turn cheaper.
- **Running ahead stays off.** `far` lost more than a tenth at p99 with it in the last three of the four clusters' comparisons, though each is one run.
- **Three replicas stay the default.** Six took 1.3 times the cores, but over 600 ms more at the median, on both clusters. They were not run through faults.

## Faults beside 0.6.0

The question for 30 machines: the faults above took longer than 0.6.0's had on another cluster. Is that the cluster or the build? One machine cannot say, since it has no power to cut and no separate disks.

4e494aa4c and then 5aeaba948 took the same faults at the same times on one cluster, under the whole peak, with the defaults and a balancer that could move vats. Each is one run. Calm chains took 0.8 s in both, and all 97,769,287 and 101,753,590 calls were right.

| Fault | 5aeaba948 | 4e494aa4c | Target |
|---|---|---|---|
| One disk does 40 operations and 3 MiB a second: the worst chain | 2.4 s | 3.1 s | 2 s |
| A region is cut off for 20 s: the worst chain that began outside it | 27 s | 7.6 s | 3 s |
| Every machine loses power: the worst chain | 56 s | 26 s | |
| Usual times are back after | 65 s | 35 s, but then see below | 25 s |
| One machine loses power for good: the worst chain | 4.0 s | **9.8 s** | 2 s |

So the 17 s of the earlier cut was no regression. Two results are still bad, and both are leads that reached a starved machine.

- 40 s after the power cut, a lead was moved to a machine that lost a third of its time. Chains took up to 17 s until the balancer had copied the kernel to another, 12 s later, and were usual again 65 s after the cut.
- The lost machine's kernel had a new leader in 1.4 s. That machine lost 41% of its time, fell behind, and handed over six seconds later, so the kernel started cold twice. Whether 0.6.0's successor was as starved was not recorded.

That build did not yet [ask for an idle core](../bugs/lead-went-to-a-worse-machine.md) before a handover. An election after a loss still does not. Six replicas were not run through these faults.

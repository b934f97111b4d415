# An idle node was everybody's funnel

**Found by** a timed run on [495 machines](../measurements/the-tail-in-0.7.md#495-machines-a-regression), where the typical chain took 2.0 s, against 0.7 s with 0.6.0.

**How it showed.** Sixteen nodes led no kernel, because their machines were slow and their leads had left. Twelve of them sent 18,000 to 66,000 packets a second, where a usual node sent 3,000. They were idle for under 8% of the time, and their hosts took another quarter.

**Cause.** At that size an ordinary leader can get over 2,000 packets a second from over 48 nodes, and then looks for [funnels](../design/funnels.md). A node agreed for any neighbour that was twice as busy, and counted only its own kernels' packets.
So all leaders refused, and a node that led nothing accepted its whole region. That rule is 0.6.0's.

| Option | Verdict |
|---|---|
| Count the packets that a funnel relays | It would then refuse the very node that it serves, and flap. |
| A fixed limit on the nodes served | It is a new number, and too low for several hot neighbours or too high for a slow machine. |
| A slow machine refuses | An added node, or one that has lost its lead in an election, is idle without being slow. |
| **What a funnel has promised counts as its load, for newcomers** | Chosen. It needs no new packet or number, and works beside 0.6.0. |
| The same for renewals too | Nearly equal crowds would displace each other as their rates vary. |

**Test.** In `SharedFunnelTest`, five of a region's six nodes are equally crowded. The sixth relayed for all five, and now relays for at most two. A lease ends two seconds after its last renewal.

**Left.** A second reader notes that a lease counts one share of a crowd, though a sole funnel relays all of it. So a region's only idle node can still take several crowds, such as four of 12,000 packets a second. The request would have to say how many funnels its sender has.

## On machines

The question for a cluster of that size: is this the whole regression, and what does running ahead cost once the storm is gone? A smaller cluster cannot say, since the storm grows with the region, and the cause was shown only in the simulator.

These are single runs of keyed `far` chains at the peak, under `spread`, on one cluster of 495 two-core machines, in this order. Every answer was right.

| | Typical, ms | Slowest 1% | Worst | Packets a call | Calls a second, as counted | The busiest node's packets a second | The host takes from a typical machine |
|---|---|---|---|---|---|---|---|
| c4715774f | 895 | 1,628 | 3,101 | 7.6 | 224,000 | 8,400 | 8% |
| 5aeaba948 | 727 | 1,545 | 3,790 | 5.1 | 249,000 | 4,800 | 4% |
| c4715774f, running ahead (target 1,040) | 942 | 1,785 | 2,600 | 7.4 | 226,000 | 7,700 | 7% |
| c4715774f, with 20 nodes counting their packets | 738 | 1,119 | 1,604 | 5.6 | 244,000 | 5,400 | 5% |
| The bare relay: the middle machine's figures | 482 | 545 | | | | | |

The relay commits within a region and has no keys, so add 80 ms to compare. 52 of its processes ended on a closed connection and gave no figure. A first try, at sixteen times the right rate and with too short a limit, gave none at all.

**The storm is gone:** no node sent over 8,400 packets a second, against 66,000. In the calmest run the build is level with 0.6.0 at the median, and ahead at p99.

**But two runs of three were a fifth slower at the median, with half as many packets again, and that is not explained.** Their hosts took more time, and 0.6.0 did not run in such a spell. Their idle nodes relayed, where 0.6.0's did not, so ordinary nodes had passed the threshold of a crowd.
The run that counted packets was the calm one. A node sent 2,600 a second: 950 of replication, 230 second copies of those, 240 questions about the time, and 1,100 of links, with no second copies.
If stalls make links send second copies, that alone would make every node a crowd. That is a guess. The lower count of calls is not explained either. It may be timers that were held, or counters that moved with their leads.

**Wrong guess.** 0.6.0 empties slow machines too: 22 of its nodes led nothing. It had no storm because its ordinary nodes stayed under the threshold.

# An idle node was everybody's funnel

**Found by** a timed run on [495 machines](../measurements/the-tail-in-0.7.md#495-machines-a-regression), where the typical chain took 2.0 s, against 0.7 s with 0.6.0.

**How it showed.** Sixteen nodes led no kernel, because their machines were slow and their leads had left. Twelve of them sent 18,000 to 66,000 packets a second, where a usual node sent 3,000. They were idle for under 8% of the time, and their hosts took another quarter.

**Cause.** At that size every leader gets over 2,000 packets a second from over 48 nodes, so every leader looks for [funnels](../design/funnels.md). A node agreed for any neighbour that was twice as busy, and counted only its own kernels' packets.
So all leaders refused, and a node that led nothing accepted its whole region. That rule is 0.6.0's, but 0.6.0 left slow machines their leads.

| Option | Verdict |
|---|---|
| Count the packets that a funnel relays | It would then refuse the very node that it serves, and flap. |
| A fixed limit on the nodes served | It is a new number, and too low for several hot neighbours or too high for a slow machine. |
| A slow machine refuses | An added node, or one that has lost its lead in an election, is idle without being slow. |
| **What a funnel has promised counts as its load, for newcomers** | Chosen. It needs no new packet or number, and works beside 0.6.0. |
| The same for renewals too | Nearly equal crowds would displace each other as their rates vary. |

**Test.** In `SharedFunnelTest`, five of a region's six nodes are equally crowded. The sixth relayed for all five, and now relays for at most two. A lease ends two seconds after its last renewal.

## On machines

The question for a cluster of that size: is this the whole regression, and what does running ahead cost once the storm is gone? A smaller cluster cannot say, since the storm grows with the region, and the cause was shown only in the simulator.

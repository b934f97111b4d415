# Running ahead with 200 kernels in a region

**The question.** [Running ahead](../design/running-ahead.md) had never had more than ten kernels in a region. Does each batch wait for the slowest of them, and does anything grow with the square?

**The method.** Simulated nodes each lead one kernel, which makes the peak's 417 calls a second to 90 others, a third of them in its own region. Syncs take 0.3 to 2 ms, neighbours are 0.3 ms apart, and computing is free.
The time is from an early packet's sending until another region knows that its batch is final, which is what a hop between regions waits for. The least possible is 40 ms. Each cell is one seed and 200 to 600 simulated ms, and the troubled node is in that other region.

| Median, p99 in ms | 10 kernels | 50 | 200 |
|---|---|---|---|
| Quiet | 42, 43 | 42, 43 | 42, 43 |
| One disk syncs 20 ms later | 68, 82 | 60, 79 | 56, 75 |
| The same, with the rule below | No change | **42, 43** | Not run |
| One node stops for 100 ms | 42, 125 | 42, 120 | 42, 115 |
| Every node stops for 20 ms in each 2 s | 42, 60 | 42, 69 | 46, 77 |
| Notices a second from each node | 744 | 819 | 879 |
| Bytes of causes in an early packet | 37 | 204 | 955 |

**Notices do not grow.** There are three for each early packet, one in each region.

**Each batch does wait for the slowest.** A kernel takes 290 early packets a second, so what depends on a batch grows e-fold every 3.4 ms, and is a region of 200 after 18 ms. A delay of under 10 ms ends before it has reached 20 kernels. A longer one holds up every hop into that region.

- **A slow disk** stopped its kernels from running ahead only at a lag of 30 ms, which was [tuned with five kernels](../design/running-ahead-that-pays.md). Stopping costs only those kernels' hops, whatever the region's size. So the lag that is allowed now falls from 30 ms at 10 kernels to 10 ms at 30. [Head starts](../design/head-starts.md) later replaced that rule.
- **A pause** is over before anyone could react, and is not solved. With three replicas the paused node has the only copy in its region, and the next word on its batches comes from their leader, 80 ms later. So a large region's tail is that of its nodes' longest pauses, and collectors with short pauses matter more than in a small one.
  Needs for each turn, and not each batch, would shrink what depends on a batch, at the cost that [was rejected before](../design/running-ahead-that-pays.md#its-cost).

**Causes did grow with the square.** An early packet lists the last undecided batch of every kernel that it depends on, in case its sender is abandoned. Each receiver merged that list into its own with two scans for each item.
With 200 kernels, the simulator had not passed 1.2 seconds of load after four minutes. A map makes it linear, and a quarter of a second now takes 34 s.
Each tentative batch's note also repeated the list, and now has only what is new since the last. That is enough, since a new leader decides batches in order.

The packets' lists are still linear: 300 KB a second from each node at 200 kernels, within its region. Sending only what is new to each receiver would need to survive lost packets, and was not built.

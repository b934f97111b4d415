# The whole peak on thirty machines

## The questions

One 32-core machine carries half the peak with a `far` median of 541 ms and a p99 of 669 to 859. Its nodes share one disk, borrow each other's cores and have no real network, so it cannot answer these:

1. What are the p99s of the whole peak on 30 two-core machines, for this build, the third release and a bare relay? Where do the slowest chains wait, and is any leader deposed falsely?
2. What do a destroyed machine and a region that is cut off for 30 s cost there?
3. Under `spread`, does running ahead pay where round trips are real?
4. Do 30 eight-core machines carry the peak with `spread`, keyed chains and default settings within 540 ms, and a destroyed region within 2.5 s?

## Method

Each cluster had 30 virtual machines in three regions, with round trips of 80 ms between regions and 2 to 3.5 ms within one. Three more machines each ran one generator of `bench chain --load peak --run`.
Their network goes through a tunnel that uses each machine's own cores. Clusters differ, so only rows from one cluster are compared. Times are a chain's p50 and p99 in milliseconds, and each is one run.

The clocks were set alike to about 2 ms. Four times a second, each thread's time on a core and its wait for one were read. The slowest chains' spans were then laid beside those and the collector's log.

## The first cluster: where the tail came from

It was a slow one, with its data on a loop device. The bare relay's p50 was 494 to 501 and its p99 805 to 896.

| Build | Load | `far` | Cores a node | Packets a call |
|---|---|---|---|---|
| 4f34d690 | The whole peak | **Did not fit:** chains timed out after two minutes, and the run was ended before its check | | |
| 4f34d690 | Half, with 15,000 vats | 837, 1,416 | 0.73 | 0.90 |
| 2836c65f | The same | 813, 1,417 | 0.77 | 0.70 |

So a build that took 29% less processor time on one machine gained nothing here. A loop ran for 60% of the time and waited for a core for 30%, and the tunnel took about 0.7 of a core. There were five causes.

### Too many batches

Each of 125 commits a second went to nearly all 29 peers. These ticks took turns within one run, ten seconds at a time, and the chores' priority changed every 40 s. Times here are over the floor, from 480 to 960 chains each.

| Tick | The machine's idle share | Chores at the usual priority | Chores 15 lower |
|---|---|---|---|
| As it was, about 8 ms | 21% | 348, 768 | 365, 851 |
| 10 ms | 28% | 272, 1,109 | 288, 570 |
| 16 ms | 39% | 241, 1,050 | **243, 382** |
| 24 ms | 49% | 276, 672 | 272, 347 |

A longer wait made chains quicker. [An earlier page](scale.md#the-whole-peak-on-30-machines-and-on-516) had guessed that it could not. A batch now [stretches until its loop has slack](../design/ticks.md).

### Chores took the loop's core

Of the slowest 2% of chains, nearly all had waited 200 to 1,500 ms at one node. There a checkpoint, the compiler or the thread that supplies the heap's pages was running, and the loop got a third to a half of a core.
Those threads now run 10 lower. The table shows that this does nothing for a loop with no slack, and that a longer tick alone leaves the p99.

Writes wait for a checkpoint once the next layer is full. So after a layer that filled within five seconds, or a save that ended with the next half full, checkpoints keep the usual priority for a minute.
The compiler is lowered only once its first rush is over. On a machine that is busy from the start, it would otherwise leave the loops in slow code for minutes. That was reasoned, not timed.

### The heap grew in a pause

Growing from 360 MiB to 2 GiB, and then to 4, took 150 to 280 ms each time, mostly in the system. A leader is replaced after 200 ms of silence, and two were in the run at half the peak. Supplying the new pages took another 5 s of a core.
A heap of 1 GiB now grows only to keep half of itself free. The first growth, and its pause, remain. Ordinary pauses were 30 to 50 ms, and were not the tail.

### One client put every node in doubt of the time

In a region of four or more nodes, a node [marks its packets](../design/clocks-of-two-sleepers.md) from a client's input until two peers have confirmed its time. A busy kernel sends every peer a packet in each batch, so three clients
kept all thirty nodes in doubt. Their turns that use time were held, and each step asked two neighbours, or four if those took 5 ms. Held turns and clocks were 5 to 6% of a node's samples, besides their rows and packets.

| Option | Verdict |
|---|---|
| Mark a packet when it leaves, by when the answer has often come | A commit needs one answer and the time needs two, so many marks would stay. Under `spread`, packets leave at the seal. |
| Hold the marked packets until the answer | It delays every call through that node, and leaves the node itself in doubt. |
| **Hold the client's packet until the answer** | Chosen, for kernels whose turns use time 300 times a second. The client's call waits a round trip within the region. |

In the simulator, two vats that each set a timer every millisecond ran 503 and 652 times in two seconds beside one client, and now run over 1,500 times.

### The balancer copied followers to and fro

A kernel's time includes its waits for a core, so machines differed by up to 40%, and not always the same ones. About twenty followers were copied in three minutes, and evening the counts sent many back.
The balancer takes a follower for a third of a leader, and in the profile each was a fourteenth or less. A follower now leaves a loop that is under 1.5 times the mean only for a node with fewer replicas.
Forbidding those copies altogether left a doubled cluster uneven.

### Faults

These had half the peak, the first stretching batches and the lower chores. **The run was ended before its check of the answers**, by mistake. No timed chain failed.
A region was cut off for 30 s, and no chain that began more than 19 s after the heal was slow (aim 15). A destroyed machine's kernel had a new leader in about half a second, and the worst chain took 1,542 ms, where about 1,000 was usual.

### Running ahead

4f34d690, with `spread`, keyed chains and `--scale 1`.

| `run_ahead` | `mixed`, over the floor | `far` | `near` | Cores a node | Packets a call |
|---|---|---|---|---|---|
| Off | 405, 725 | 605, 661 | 960, 1,022 | 0.46 | 4.2 |
| On | 255, 466 | 695, 866 | 245, 889 | 0.58 | 6.5 |

## Eight cores: fewer kernels

The whole peak with `spread` and keyed chains, on a trial build with the changes above. The bare relay had 471 to 475, and 499 to 598.

| Kernels a node | `far` | Cores a node | Packets a call | Replicas copied |
|---|---|---|---|---|
| 5, the default then | 780, 915 | 2.79 | 1.89 | 215 |
| 2 | 678, 772 | 1.49 | 0.90 | 2 |

Among 150 kernels hardly two calls share a packet. [The default](../design/kernels-for-cores.md) had been found with two nodes, where they all do. Founders that would have over 64 kernels now take fewer, down to one for each three cores.
A fixed 64 would leave large machines unused, with no remedy after the founding. Three and four were not tried.

The copies had a cause of their own. Added kernels' followers were dealt out by node and not by loop, so each node had eight on one loop and none on three. They are now dealt by loop.

With two kernels a node, a region's ten machines were destroyed under that load. Their kernels had new leaders after 1.4 to 1.7 s. The worst chain was **2.56 s** late (aim 2.5), the median was then 830 to 960 ms, and every answer was right.

## With all of that

The runs of e803c800 with [two cores](earlier-figures.md#thirty-two-core-machines-before-the-loop-was-relieved) and with [eight](earlier-figures.md#on-separate-machines-before-060) were on two further clusters with their data on the machines' own disks. At half the peak on two cores, it had 646 and 778 with 0.61 cores a node, where 2836c65f had 823 and 1,893 with 0.79.
The changes to the heap, the clocks and the balancer were not timed one by one. With default settings, eight-core machines took two kernels each and matched the trial above.

**The whole peak still did not fit on two cores,** though [it does now](six-hundred-machines.md#the-whole-peak-on-30-machines). With e279d983, two machines that lost 8 and 13% of their time to other guests fell behind for good. The generator whose chains avoided their region had medians of 740 to 1,040 ms.
One chain timed out, and the checksums balanced. With e803c800, five or more machines had no slack, more chains timed out, and the run was ended before its check.

On those machines the one loop ran for 70% of the time and waited for a core for 25%, while a sixth to a fifth of the machine was idle. Of a node's samples, turns were 42%, seals 13, sockets and TLS 15, taking packets in 6 and followers 6.
The benchmark's vats are tied to their kernels, so the balancer cannot take any off a slow machine. Two kernels on two cores, and the parallel collector, were not tried here.

Also left open:

- The heap's first growth still paused for up to 270 ms. In the first minute of the run at half the peak, three kernels changed leader and back, mostly because a node took its machine for a slow one. None did while chains were timed.
- At `--scale 1` the `far` median is 16 ms worse than the third release's, which is the [estimated cost](../design/ticks.md#what-a-batch-waits-for) of waiting for a batch. Two replicas were still copied for load there, and two copied back.
- A million calls a second was not tried.

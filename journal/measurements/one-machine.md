# 600 processes on one machine

**Aim.** `./vatline cluster up --nodes 600 --delay 40` on 32 cores and 128 GiB, with checked chains on it. Until then the most had been 60.
[Performance](../../docs/performance.md) has the current figures. Each 600-node figure here is one run on an otherwise idle virtual machine.
The small trials were on a busy one, so they compare CPU time and not latency.

**The budget is CPU, and not memory.** I expected memory to be the limit. It never came close: 600 idle nodes took 44 GiB. But each has
53 ms of a core in a second, so anything that costs one node a second costs the cluster 19.

## 600 compilers doing the same work

| 600 nodes | Default JVM | Serial collector, first compiler only |
|---|---|---|
| Serving after | 114 s | 69 s |
| Threads for each node | 35, and 38 under load | 17, and 19 |
| Resident memory, median and most | 128 and 155 MiB | 107 and 125 MiB |
| All nodes, with shared pages counted once | 44 GiB | 34 GiB |
| Idle CPU for each node, soon after the start | 15.9 ms a second | 12.4 ms |
| Creating 30,000 vats | not finished after 108 s | 119 s |

The optimizing compiler took a third of an idle node's CPU, and 37% while vats were created. At 39 nodes and 21 calls a second each, it
already paid its way: the loop and compilers together took 100 ms a second with it, and 103 without. So only a **crowd**, of more
than 32 nodes and more than four for each core, gives it up. The last row does not show a gain, since the first run was cut short.

The threads mattered too. 600 nodes had 22,600, the machine had 32,768 process ids, and nothing checked that before a start. Now `up` does.

## Every node meets every other

Linking 30,000 vats is 360,000 lookups in a directory that is spread over all kernels. It opened 297,000 connections and took 323 s, with
26 cores busy. Memory grew by only 25 MiB a node, connections and vats together. A cold JVM that accepts 600 different peers spends 10 ms on
each of the first hundred and 5 ms on each later one, so handshakes are roughly a third of that time. On separate machines, the same
thousand handshakes would be a few seconds of one core.

The machine was so short of CPU meanwhile that kernels changed leader 3,800 times, and nodes logged 26,000 connections that did not answer
within five seconds. No node ended. Once the vats were linked, light load took 10 cores.

That run's final audit reads every vat four times through the client's one kernel. It had not finished when the run was stopped, 115 s later,
so it has no checked result. A later run, at `03a7b0e` on a quicker machine, finished its audit in 61 s with every answer right, and had about 300 changes of leader, not 3,800. How
much of that was the machine, and how much [fewer questions](../design/finding-leaders.md), is not known. The same audit of 30,006 vats on nine nodes passed. In both runs one node,
presumably the client's, reached 650 MiB. On nine nodes that was no leak: a full collection left 50 MiB, but the serial collector grows the heap to its limit first.

## Faults and load, with fewer vats

`--vats-per-node 2` made a run short enough to repeat. Five runs followed each other on one cluster, and the first three were checked and right.

| Run | Linking took | Connections | Leader changes | Far chains' p50 and p99 |
|---|---|---|---|---|
| Light load | 98 s | 74,000 | 4,330 | 840 and 1,539 ms |
| A region cut off for 30 s | 25 s | 121,000 | 630 | the worst took 34.3 s |
| 1% loss | 22 s | 145,000 | 334 | 483 and 499 ms |
| 1% of peak | 75 s | 215,000 | 1,052 | no result |
| 2% of peak | 38 s | 258,000 | 455 | no result |

I expected a twenty-fifth of the vats to need a twenty-fifth of the connections. But 14,400 lookups opened 74,000. The likely reason is a loop: a starved node
is slow to answer, so its peers ask its kernel's other replicas, and its followers elect a new leader. Both open connections, whose handshakes starve more
nodes. This was not confirmed or mended. The first run's chains were timed straight after that storm, and the third, with loss, was the fastest because the
cluster had warmed up.

One percent of peak is 2,500 calls a second, and kept 28 of the 32 cores busy. At four calls a second a node has nothing to batch, and connections were still being opened.
That run ended with an error when the node that it asked for status did not answer in time. The next was stopped before it finished.

**Not tried.** Limiting the handshakes that a node has under way, and not asking other replicas while the connection to the leader is still being opened.

## What did not help

- **An RSA authority.** The JDK checks each peer's certificate, and its P-256 code is slow until it is optimized. RSA signatures are far cheaper to
  check. But a new peer cost 4.7 ms with RSA against 4.8 ms: the time is spread over cold code in Netty and the JDK.
- **Options for the idle loop.** Five clusters of twelve nodes ran side by side. An idle node took 16.6 ms a second with the crowd's options, 15.5 with `Unsafe` allowed
  and no leak detector, 15.5 with Netty's pooled allocator as well, 16.2 with lower compile thresholds, and 17.5 with G1. A profile is flat. A node wakes
  about 40 times a second for ticks and heartbeats, and each wake-up costs 0.3 ms, probably because its caches are cold. Fewer heartbeats would
  slow failover, so idling still takes 6 of the 32 cores.
- **Suspects that were innocent.** Looking at the conditions file is 1% of a node's CPU. Asking 600 nodes for their status takes 2.4 s. Parsing
  600 members adds 0.2 to 0.4 s of CPU to a start, and a restarted node still listened within a second.

## In short

600 nodes fit on 32 cores and 128 GiB, and start in about 70 s. Idle, they take 34 GiB and six cores. They show whether a cluster of that size
works, and not how fast it is: each has a twentieth of a core, and 1% of the peak load fills the machine.

With more than 32 nodes, and more than four for each core, every JVM is told that it has one processor. So it has the serial collector and one loop,
and it uses only the first compiler. `--java-option` overrides that.

The memory check allows 170 MiB a node, which covers light load. Under heavy load each heap can fill on top of that, so lower `--heap` if the
machine could not hold them all. `cluster status` gives the total, with shared pages counted once.

```sh
./vatline cluster up --nodes 600 --delay 40
./vatline bench chain --run first --vats-per-node 2    # the usual 50 take over seven minutes to create and link
```

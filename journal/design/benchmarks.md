# What the benchmarks measure, and what they first got wrong

## Checking every answer without recording any

A history costs about a kilobyte a call to check, which at 200,000 calls a second would be most of the work. So each call's
target is a pure function of a seed and the call's number, and each side keeps one 64-bit sum of hashes. In `calls`, the
checker replays the choices to get each counter's final count, and the sum of the answers must be that of 1 to that count
for each counter. In `chain`, a sender adds a hash of (operation, step, station) and the station that runs the call subtracts
it. Sums merge across generators by addition. The price is that a failure says that something went wrong, and not which
call: the chaos run keeps histories for that.

## Where the peak load comes from

The target counts calls *between vats*. If generators started each operation, every short operation would cost an extra
client call, and 600 nodes would need generators that make 60,000 calls a second. So each vat drives itself from a timer, at
random intervals that do not depend on its answers. Generators only set up, time their own chains and audit. They meet at a
vat in the cluster, so they need no port or coordinator of their own.

Drawing *every* hop of a chain from fixed Zipf links would not give Zipf's law: the hottest vat's few links would become
nearly as hot as it is. Accounts are drawn by Zipf's law from uniformly chosen desks, and the later hops follow uniform links.

## Wrong guesses

- **Half the cores for each of two nodes.** On four cores that gave 73,000 calls a second, with the callers' two threads at
  169% of a core together and the counters' at 41%. A caller saves a promise, a continuation and a frame for each call, and a
  counter saves almost nothing. With a kernel a core on both nodes it gave 99,500 (both on a busy machine).
- **Warming up with the measured window.** With one call in flight, the warm-up made too few calls for the JVM to compile
  anything: p50 5.2 ms and 2,600 µs of CPU a call. After a warm-up with 32 in flight: 0.86 ms and 760 µs (the machine was
  busy both times, so the ratio is rough).
- **Write amplification.** At peak, `/proc/PID/io` showed each node writing 80 to 110 MB a second for 3 MB of write calls. A small
  experiment showed that this is accounting: a 1,500-byte synced write into a file zeroed in 1 MiB pieces is *counted* as 461 kB, but takes
  164 µs, against 157 µs for a file zeroed in 4 KiB pieces and 152 µs with direct I/O.
- **Asking the holder how far it had got.** With three million promises resolved at once, that call waited three minutes
  behind the holder's continuations. Progress now comes from the kernel's census.

## What they found

- `overload` ended its first run with the holding node out of memory, one second after the promise was resolved. A kernel's
  batches are now bounded in bytes.
- At peak a node's CPU goes to sockets and TLS (about 21%), syncs and writes (16%), turns and protocol (16%) and sealing
  (7%). With a heap that starts at 16 MiB, each node paused 0.4 times a second for a median of 12 ms, and a chain depends on
  twelve commits.
- Resolving three million cold promises ran at 16,700 a second, with 60% of the CPU in point reads from RocksDB.

## First figures

The first version that ran end to end, on a shared 32-core machine at a load average of about 15: `far` chains had a median of
464.0 ms (1.054 times the floor) and a p99 of 468.6, and a later call took 85.8 ms. Four cores made 85,800 calls a second at 34 µs
of CPU each, with two kernels a node.

## The workloads in detail

### `bench chain`

Chains start 20 times a second on a fixed schedule, and are timed from when they should have started. A failed chain counts
as infinite. `later_call_ms` is the median time of one more call, on the reference that a chain returned. The median and the worst
of each five seconds are printed as progress, which shows what a fault cost. With fewer than nine nodes there is one replica, unless `--spread` puts one in each region. `--loss` injects loss between regions; for real dropped packets see
[the local cluster](../../docs/start/local-cluster.md).

There are 50 vats for each node. With `--load peak` they also make 420 calls a second for each node among themselves, at random
times, on top of the timed chains. Accounts are chosen by Zipf's law (0.99), and about two calls in three cross regions.

| Share of calls | Operation | Check |
|---|---|---|
| 52.5% | Ten-hop chains, from an account along random links | Each hop ran once, in the right vat |
| 30% | Reserve on an account, and hand it to a third vat, which settles there. One call in ten is that hand-over. | The reservation came first |
| 9.9% | Renew 5,000 unresolved promises for each node, every two minutes. Each has a holder in another vat, with a continuation. | Each value |
| 6.6% | Deposits | Each value |
| 1% | Calls that are refused | The error, and that it left no trace |

The run also gives what the nodes spent, from their own reports: cores, memory, pauses, and the commits, syncs, packets and bytes for each
call. Those reports, and the count of calls, are read shortly before the first timed chain and after the last. `--vats-per-node` changes the 50.

`p50_over_floor_ms` and `p99_over_floor_ms` take each chain's floor from its time. With `--keyed`, each chain is a `once` with a new key, in a named session.

### Where the slowest chains spent their time

`--explain` [traces](../../docs/operate/monitoring.md#traces) each timed chain, and afterwards reads the traces of the slowest 1%. It names the five nodes that cost them most,
and splits their mean time over the floor into these parts.

| Key | The time |
|---|---|
| `tail_arrival_ms` | From each commit until the next turn began, less the delay between regions: the network, and waiting for a loop. |
| `tail_run_ms` | In the program. |
| `tail_commit_ms` | From each turn's end until its commit. |
| `tail_ends_ms` | The rest: from the client to its kernel, and from the last hop back to the client. |

`tail_chains` counts those whose traces were still whole. Each generator explains its own chains. Arrival compares two nodes' clocks, so a clock that is off moves time from one node to another.

### `bench fault`

`./vatline bench fault slow-disk` runs the peak load on nine nodes with default settings. After the warm-up, the leader of the busiest account
has the fault for 30 seconds. Chains are timed from another region. A cluster that rides a fault out looks like one that was spared,
so a run fails unless it shows that its fault took hold.

| Fault | What happens | Shown by |
|---|---|---|
| `kill` | Its process dies, and its connections close. | It does not answer. |
| `pause` | It freezes, and its connections stay open. | It does not answer. |
| `slow-disk` | Each sync of its logs takes 300 ms. | `victim_syncs_per_s`, of its busiest log |
| `slow-node` | It is stopped for 10 ms in every 20. | `victim_stopped_share` |
| `restart-all` | Every node restarts in turn, with the wait of `status --wait` after each. This can take over 30 seconds. | `restarted_nodes` |
| `uplink` | It reaches only its own region. | It answers, but gets no direct answer across the cut. |
| `pair` | It and a neighbour lose each other. The chains are `near`, since no `far` one passes between them. | The same |
| `zone` | Every node of its zone freezes. The cluster has 18 nodes, and three zones in each region. | None of them answers. |

| Key | Meaning |
|---|---|
| `chains` | How many started during the fault, or in the two seconds before it. |
| `worst_over_floor_ms`, `slow_chains` | How late the worst of those was, and how many were over 250 ms late. |
| `before_over_floor_ms`, `after_over_floor_ms` | The worst before that, and the worst from the fault's end until three seconds after every lead is in its place. |
| `elections` | The terms that kernels began during the fault, hand-overs included. |
| `stopped_kernels` | How many had no leader at the end of the fault. |
| `lead_moved_s` | When another node first served that account, to within 0.2 s. Infinite if none did. |

It takes `--spread`, `--run-ahead`, `--shape`, `--scale` and `--nodes`, as `bench chain` does. `--seconds` makes a fault last up to 90.

### `bench balance`

It times `far` chains under the peak mix while the load is made uneven. `slow` lets one node run for a quarter of every 20 ms, `hot` puts each region's busiest third of
vats in one kernel, and `grow` doubles the cluster. `--unbalanced` turns [balancing](../../docs/operate/load.md) off.

| Key | Meaning |
|---|---|
| `p99_before_ms`, `p99_after_ms` | Of the first and the last 15 s |
| `settled_s` | For `slow`, until chains stay within 506 ms, or the p99 before. Otherwise, until the busiest node stays within 25% of the mean in processor time, and in turns with the hottest vat aside. |
| `worst_pause_ms` | The slowest chain after the first 15 s, less the last median. It includes every other cause of delay. |
| `busiest_turns_gain` | The busiest node's turns before, over those after: the gain in capacity if nodes had machines of their own |

### `bench calls`

Thirty-two caller vats on one node keep 4,096 calls in flight to 1,000 counters on another, chosen by Zipf's law (0.99). A call
carries 100 bytes, and its answer runs a saved continuation. Each node has one kernel a core. `--replicas 3` adds a third node.
`cpu_us_per_call` counts all the node processes. Latency is a sample, from the turn that sends to the turn that gets the answer.
That includes the commits of the call and of its effect, but not that of the continuation. `--from client` makes the calls from
one Java client.

| `--from` | The callers |
|---|---|
| `vats` | Vats, in which each answer runs a step. This is the default. |
| `client`, `once` | One Java client. With `once`, each call has a new key, in a named session. |
| `post`, `keyed-post` | POSTs to `/call`, on 256 connections with one call in flight each. One with no key follows its redirect. |
| `service`, `service-post` | Vats, whose counters are behind one [service](../../docs/develop/services.md): in two Java workers, or at an HTTP address. Each of the 32 callers has a lane for each counter. |
| `websocket` | One socket, with the messages that the npm package sends. |

`cpu_us_per_call` is what the nodes spent. Callers outside share their machine, and spent `client_cpu_us_per_call`.

### `bench promises`

One vat holds `--count` promises from another, each with a continuation, on one node with one replica. `bytes_per_promise` is the
growth in live heap after a full collection, plus the growth in resident memory off the heap. Most of it is caches of a fixed
size, so it falls as the count rises. The node is then killed and restarted, and all the promises are resolved.

### `bench overload`

Vats on one node send `--held` bytes, in random messages of 16 KiB and 32 MiB for each connection, to an unresolved promise on a
second node. The promise is then resolved to an object on a third, which checks order and content. Throughout, another client
calls a vat on each node, 200 times a second in all. `--crash` kills the second node before the drain.

Three subcommands measure the rest of overload. `hog KIND` times other vats beside one that takes too much, and `surge` offers twice the
cluster's capacity: `--help` lists their kinds. `surge` warms up for as long as
the surge lasts, and takes the capacity before and after it: a share means little unless the two agree.

`./vatline bench overload soak` looks for leaks. For an hour it ends promises in every possible way, under faults. It fails if tables,
disks or heaps grow by over 10% between the second quarter of the run and the last, or if anything but the vats' own references is left at rest.

### `bench sizes`

Each case starts three nodes of its own, runs twice to warm up (`--warm-ups`), and is timed once. `--only vats,table` chooses cases,
and `--scale` multiplies their sizes. A figure that ends in `cpu_ms` is the processor time of all three nodes. The WebSocket's
caller is Java, and sends the messages that the npm package does.

### `bench recover`

It times `far` chains under the peak mix, at 55% of the capacity that it first measures with as many unresolved promises as that load has, or at `--scale`. `cut` cuts the hot account's region off for 30 s,
`squeeze` gives its node a tenth of the time for 20 s, and `clients` restarts that node under 3,000 clients. Balancing is off.

`recovery_s` runs from the fault's end until, for 5 s, 49 chains in 50 are within 1.2 times the p99 before. `rejoin_s` and `leading_s` run until the node's
replicas are ready, and until it leads again. `elections` counts the kernels' new terms, hand-overs included. `backlog_goodput_share` is the node's turns a
second while it recovers, over those before.

## What the fixes from 5f1e38c0 to 565537bf cost

`taskset -c 0-3 ./vatline bench calls` on an otherwise idle AMD EPYC, in three alternating runs, gave 175, 196 and 168 thousand calls a second before, and 182, 161 and 168 thousand after.
The runs differ more than the builds do, so a cost of up to a tenth would not show.

## What all the fixes since cedfcb98 cost

The same command, in alternating runs, in thousands of calls a second. Its machine was idle, but its host was not, and the first two series show that.

| Before | After, at 4f5e5211 |
|---|---|
| cedfcb98: 193, 135, 233 | 114, 106, 116 |
| 05554c2b: 108, 139, 207, 177 | 121, 158, 186, 181 |
| cedfcb98: 194, 240, 199, 216 | 172, 184, 181, 157 |

The last series was the quietest, and its median is 15% lower than the release's. The first one's is 41% lower. The fixes since 05554c2b show no cost of their own.

# Injecting distance and loss

The benchmarks compare a chain with its floor to within 5%, so an injected 40 ms must be 40 ms. It must need no privileges, and `netem`
is missing from many kernels, including the one that this was built on.

## Where the delay goes

| Option | |
|---|---|
| A proxy process between the nodes | Two more system calls and a wake-up for each packet, charged to the product. Not built. |
| In each sender | The accepting side must be told the dialler's region, which puts a test feature in the wire format. Not built. |
| In the dialler, for both directions | It already knows its own region, and the address gives the other's. Chosen. |

It sits below TLS, so a cold link pays for its handshakes, which matters to the tail. An 80 ms round trip measured 80.13 ms at best,
80.40 ms at the median and 81.05 ms at p99, including the echo's own work.

Conditions are a file, and a process looks at its time stamp only when it has traffic and has not looked for 20 ms. Watching the file
would need an inotify instance in each process, and the usual limit is 128. Polling would wake 600 idle nodes.

The first version held the sender back with `Channel.isWritable()`, and hung on large sends: Netty counted the bytes in the TLS handler
as pending until their promises completed, and the delay line was withholding those promises. It now counts its own bytes.

## Loss

Bytes cannot be dropped above TCP, so loss is modelled as the delay that TCP would turn it into. A model can be wrong in its author's
favour, so I wanted real loss to check it against. Round trips of 100 bytes, 40 ms each way, 1% loss each way, 2,600 samples:

| How | p99 |
|---|---|
| The model | 360 ms |
| nftables drops packets on loopback, and the delay is injected above TCP | 107 ms |
| A TUN device delays and drops packets; Linux's usual timeout | 388 ms |
| The same, with the 20 ms timeout that nodes ask for | 193 ms |

nftables was built first, and it looked real: packets were dropped and counted. But TCP measured a round trip of nothing, and recovered
in 26 ms, which no real link can. Any figure from it would have flattered us, so it was removed.

The TUN relay needs no address translation. One address is routed to it, and it swaps each packet's source and destination, which
leaves every checksum valid. It agrees with the model for a stock kernel. The model keeps the 200 ms timeout, so that it errs against us.

## The model, and how close it is

| Condition | What happens |
|---|---|
| Delay | Each write arrives that much later. Up to 6 MiB may be under way in each direction, like a TCP window. |
| Jitter | Each write gets up to that much more. It never overtakes an earlier one. |
| Loss | **No packet is dropped.** TCP turns loss into delay, and this models that. Each 1,448-byte segment is lost with that chance. It then arrives 1¼ round trips after the next segment that gets through would, or a round trip and 200 ms late if that is sooner. Everything behind it waits. Lost acknowledgments and shrinking windows are not modelled. |
| Partition | Bytes are held, and delivered if it heals. A connection whose bytes have waited 90 s is closed, as a real one is. A one-way partition leaves the other direction flowing, where real TCP would soon stall without its acknowledgments. |

A slow disk is injected by the JVM property `vatline.syncDelayMicros`, which `--sync-delay` sets, or on a running node by a `sync` rule among the conditions. The real sync is made, and its thread
then waits out the rest of the time. Syncs of different logs overlap, as on a network disk. RocksDB's own syncs, at checkpoints, are not slowed.

Round trips of 100 bytes on quiet connections, with 40 ms each way:

| | Median | p99 |
|---|---|---|
| Injected delay | 80.4 ms | 81.0 ms |
| Injected 1% loss | 80.4 ms | 360 ms |
| Real 1% loss, with Linux's usual 200 ms timeout | 82.3 ms | 388 ms |
| Real 1% loss, with the 20 ms timeout that Vatline asks for on Linux 6.15 and later | 81.9 ms | 193 ms |

So the model is close for older kernels, and pessimistic for new ones. These are 2,600 round trips each, on a shared 32-core virtual
machine that was busy during the real ones.

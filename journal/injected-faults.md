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

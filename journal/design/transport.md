# The transport: Netty's loops as the kernels' loops, and BoringSSL

At scale almost nothing batches, so a packet's cost is its wake-ups, system calls and copies.

## One thread reads the socket and runs the kernel

A `NettyLoop` is a Netty event loop, and a connection's listener runs on it. A dialled connection lives on its dialler's loop. An
accepted one starts on the port's loop, and `moveTo` registers its socket with a kernel's loop once the first packet says which.
So no packet is handed between threads.

Netty's own loop runs tasks for up to a second before it polls again, and a busy kernel adds its next step from inside each step. So
the loop is overridden to work in rounds: poll, due timers, the tasks that were already waiting, and last the writes. Everything sent
on a connection in one round is one buffer, one TLS record where it fits, and one system call.

A backlog stays in the senders' own arrays, and is copied 256 KiB at a time as the socket takes it. Reading copies once, into the
array that the owner keeps, and that array grows as bytes arrive, so announcing 64 MiB costs an attacker 64 MiB.

## Which TLS

An echo between two loops of one process, with mutual TLS 1.3, on a shared 32-core virtual machine. CPU is the process's, for one
packet in one direction. Each column is one run.

| | BoringSSL, epoll | JDK TLS, epoll | BoringSSL, NIO | BoringSSL, epoll, `Unsafe` allowed |
|---|---|---|---|---|
| From start to the first echo | 815 ms | 1,162 ms | 783 ms | 755 ms |
| Resident then | 115 MiB | 147 MiB | 115 MiB | 106 MiB |
| CPU for each of the first 1,000 handshakes, both ends, with compiling | 6.0 ms | 14.1 ms | 6.7 ms | 5.9 ms |
| Resident memory for each of those connections, both ends | 67 KiB | 79 KiB | 74 KiB | 60 KiB |
| 200 bytes, one at a time | 37 µs | 41 µs | 38 µs | 36 µs |
| 200 bytes, 1,000 in flight | 0.36 µs | 0.49 µs | 0.37 µs | 0.32 µs |
| 64 KiB, 16 in flight | 61 µs | 97 µs | 62 µs | 62 µs |

I expected a native library to cost start time and memory, and it won both. Nodes use BoringSSL. Users' clients get the JDK's, so that
the client has no native dependency. `Unsafe` gains a little and is on its way out of the JDK, so it stays off.

The row to remember is the lone packet: it costs a hundred times as much as one in a batch, and neither the TLS library nor the poller
changes that. Only sending fewer packets does.

Epoll is no cheaper than NIO here. It is used for its timers (an injected 80 ms round trip took 80.4 ms against 81.5 ms) and for the
socket options below.

## A lost packet on a quiet link

Linux waits a round trip and at least 200 ms before it sends a lone packet again. Since 6.15 a socket can lower that floor. With 20 ms,
the p99 of an 80 ms round trip under real 1% loss fell from 388 ms to 193 ms. The longest wait between tries is capped at 1 s, so a
link is back soon after a partition, and a connection with nothing acknowledged for 10 s is closed.

## Lanes and limits

Connections between nodes open on first use, and are silent when idle. Each loop has its own, but for the first kind.

| Lane | Carries |
|---|---|
| `CONTROL` | Excuses for late heartbeats, and votes that would wait behind entries. Only between replicas of one group. |
| `REPLICATION` | Raft, likewise. These are the only heartbeats. |
| `LINKS` | Kernels' packets, questions about leaders, the map and operators' requests. |
| `COPIES` | Copies of packets between regions. Logs have three more such lanes. |

A connection with 32 MiB waiting drops further packets, since links and logs both send again. One that is silent for five seconds is
replaced if TCP gets no acknowledgment either. Otherwise its node is only slow, and it gets a minute. (Only Linux tells the two apart.)

Handshakes have a thread of their own. A port starts one at a time, and rests for as long as that took: replicas first, then
other nodes, then clients.

Two nodes that have both dialled use the connection of the lower number, so that TCP's acknowledgments ride on data. A loop writes to each socket at most twice a round: before its turns, and after.

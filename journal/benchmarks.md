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

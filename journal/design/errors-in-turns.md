# Errors in a turn

## One vat's overflow lost another's rows

**Problem.** A vat recursed until the stack overflowed, and read its own table on the way out. A scan first moves the store's newest
writes into its ordered layer. The overflow struck half way through that, the turn caught it, and a neighbour had 1 of her 100 committed
rows. A deployed turn was undone, but the damage was outside the turn.

Sweeping the depth showed two more of the kind. An overflow in `LocaleProviderAdapter`'s initializer broke `String.format` for the whole
process. One inside the linking of a string concatenation is wrapped in a `BootstrapMethodError`, which the JVM remembers for that
call site.

**Why it was missed.** We reasoned that "a turn changes nothing until it has ended", which is true of what it writes. But its reads
change caches and indexes, on the turn's stack. The tests overflowed only in a program's own code and in the JDK, with no kernel
underneath, and in a JVM whose classes were long initialized. The random programs threw only exceptions, and only between operations.

| Option | Verdict |
|---|---|
| Make each read safe against an error at any call | It would have to hold for `TreeSet`, RocksDB and all code written later. It does nothing for the JDK's initializers. Not built. |
| Treat an error in a read as the kernel's failure | Safe, but alone it lets one message depose each leader in turn. Kept as the second line. |
| Read on another thread's stack | A hand-off for each row, and the hand-off can overflow too. Not built. |
| A larger stack, with the limit on depth | The JDK's own recursion is bounded only by the data. Not built. |
| **Overflow early** | Chosen. Before a call out of the program, prove that 96 KiB of stack are left. |

Java cannot ask how much stack is left. Recursing 96 KiB takes thousands of compiled frames. `Headroom` instead calls a generated method
with 12,288 local variables: compiled code must touch every page that the interpreter would need. `HeadroomTest` checks that the JVM still does.

| Where to probe | Result |
|---|---|
| At every eighth level of the program's own calls | Cheap, but 5,000 composed functions put a lambda at the end of the stack at depth two. |
| On entering any method that calls out | Exact, but a probe takes 170 ns, where we had guessed 15: its pages fall in one set of the cache. A turn of streams went from 87 to 440 µs and more. Commit cb41c7f. |
| **Once for each such method in a turn, and again when it is nested deeper; not in a turn's first 128 steps** | Chosen. A short turn never probes, and streams cost what they did. |

The kernel's reads are probed each time after those first steps, and always for unmetered code. `GuardedDelivery` is a turn's only way
into the kernel. It keeps whatever a read throws, and throws it again at the kernel when the turn ends, so a program cannot swallow it.
That also covers a full heap, and a stop by the watchdog that arrives late. A turn can be deep in its first steps only through nested static
data. If that ever overflows inside the kernel, the process stops skipping probes, so the message is not a poison.

What is left:

- The JDK can overflow while it only calls itself, as in hashing nested lists, just as it first initializes a class. `BrokenClasses`
  then ends the node when a turn meets that class. Ending it at the overflow would let one message end every node.
- A method that ran earlier in the turn, and runs again under a deep JDK recursion, is not probed again. If it then takes a branch for
  the first time in the process, its call site can break as above. That turn is undone, and the program then [gets new classes](../bugs/a-broken-call-site-stayed-broken.md).

`OverflowTest` sweeps 25 operations in a new JVM, for deployed and class-path code. With the probe taken out it fails in all three ways.
Random runs now overflow in reads, throw errors while values are written, and have the kernel's reads throw (`Mishaps`). Of 200 seeds, 31 fail
without the probe, and 22 if a failed read is not thrown again at the kernel.

## Class-path programs

**Problem.** They had no meter, so a [watcher raced them for the heap](heap.md#a-turn-that-fills-the-heap), and nothing bounded their time.
**Why it was missed:** it was not. The lost races were measured and written into the manual, and the test was arranged so that it was no race.

| Option | Verdict |
|---|---|
| Load them exactly as deployed ones | It refuses static state, files, logging and libraries, all of which the first release allowed. |
| Meter only the jars in `programs` | It leaves out the node's own class path, which the benchmarks and `LocalCluster` use. |
| **Meter all that is not the JDK's or the node's, and check nothing** | Chosen. All 9,202 classes of Guava, Jackson, Kotlin's library and others still passed the JVM's verifier after rewriting. |

They keep what they could do before, apart from time. Garbage does not count: past a deployed turn's allowance the turn looks at the heap
itself, and is undone if half is still in use after a collection. So there is no race, and the watcher is gone. Their `finally` blocks
are not metered, because they must release locks. An aborted turn discards the class loader, which is the only way to undo a half-filled
static map or a failed initializer.

The test kit's classes stay unmetered, since a test shares static fields with them. It has one thread, so a full heap strikes the turn itself.

On three real nodes, with every kernel's turn filling the heap at once, no node ended. The machine was overloaded, which stretches the times.

| Heap, collector, kernels a node | Turns undone | A round of large arrays | Of a linked list |
|---|---|---|---|
| 512 MiB, G1, 1 | 30 | 0.4 s | 1.4 s |
| 512 MiB, G1, 4 | 120 | 0.8 to 1.1 s | 2.7 to 3.9 s |
| 512 MiB, ZGC, 1 | 30 | 0.3 s | 1.3 s |
| 128 MiB, G1, 1 | 30 | 0.3 s | 0.5 s |

Each cluster's first round, which was cold, took 0.9 to 2.8 s. One such turn alone took 0.7 s, and an endless loop or sleep 0.53 s. The price is the
meter's: an increment took 0.9 µs unmetered and 1.5 µs metered, the medians of three noisy runs.

## The host's settings

`toUpperCase`, `String.format` and `ZoneId.systemDefault` read the host's locale and zone. **Why it was missed:** "a program need not be
deterministic" is true of recovery, and hid that a user still expects the same answer after a failover. All simulated nodes share a JVM.

Rewriting each such call would need a list of hundreds that is never known to be complete, and refusing them would break ordinary programs.
So the defaults are replaced for the process. The locale is `en_US` and not the root locale, which prints January as "Jan" and has no
currency: most hosts already had English, so fewer programs change. The charset and line separator are fixed when the JVM starts, so a node
refuses to start with others.

# Isolation: an allow-list and a meter in the bytecode

**Problem.** Vats of many programs share a kernel's thread. Java 25 has no security manager and cannot stop a thread, and a
process for each vat would cost far more than the microsecond that a turn takes.

**Statics are judged by their values.** A rule on declared types must either refuse `static final List<String> NAMES =
List.of(...)` or accept an `ArrayList`. So every class is initialized at loading, under the meter, and what its static fields
reach is walked. Initializing at once has a second reason: an initializer that was aborted in one vat's turn would leave its class
broken for all. The compiler's own static arrays (`$VALUES`, `$SwitchMap$`) are mutable, so each read of one is rewritten to
copy it.

**Aborts stick.** A program can catch any error, so once a limit is passed every later call to the meter throws again, including
the one at the start of each handler. That alone would loop for ever, because `javac` lets a `finally` handler guard its own
first instruction. Those ranges are trimmed, and handlers that jump backward are refused.

**Counting steps is not enough.** These escape it, and each now has a guard and a test: a slow JDK call in a loop (processor
time); `LongStream.range(0, MAX).sum()`, which runs none of the program's code (a metering filter on stream sources);
`s = s + s`, which needs only 30 steps (allocation is read after JDK calls); sizes given as numbers (checked before the call);
regular expressions (the text counts its reads); and repeated squaring (results are bounded).

**Cost**, on a loop of 1,000 `HashMap.merge` calls (processor time, median of seven rounds):

| | Time |
|---|---|
| Not metered | 13.0 µs |
| Allocation read after every JDK call and lambda | 49.9 µs |
| Not after lambdas, or calls that add at most one element | 17.4 µs |

A counter increment takes the same time with and without the meter, within the noise (0.7 to 1.0 µs). The processor clock is
first read after 4,096 steps, so a short turn never pays for it.

**The limit on allocation follows the heap.** It was a fixed 128 MiB. Nodes exit when they run out of memory, and the last call
before a check can double what is live, which is too close on a 512 MiB heap. It is now at most an eighth of the heap.

**Not solved.** One JDK call can still be made to run long or allocate without bound. Closing that means metering a copy of the
JDK's classes, or a process boundary. The manual says plainly that this is not a sandbox for hostile code.

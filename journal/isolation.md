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

**One call can hide its cost in its operands.** The guards above left `String.format("%2000000000d", 1)`, and `toString` or
`hashCode` on lists that share their parts. Three kinds of fix close most of that:

- *Method references were the widest hole.* `list.forEach(text::append)` runs none of the program's code. Refusing references to
  guarded methods had worked while those were few, but not once `toString` and `add` were among them. Each reference to a JDK
  method now becomes a small method of the program's, and is metered like any other. The first attempt dropped stack maps
  between the two rewrites, and every loop failed to load: the class file API finds backward jump targets from them.
- *A walk before the call* visits a value as the JDK will, and charges a step for each part. It needs no memory of what it has seen,
  since the point is to count shared parts again. `List.add` is not walked, and `Set.add` is.
- *Metered replacements* for collectors that hash or join, and for `replaceAll`.

**Reading the list was not enough.** After fixing all that we could think of, we generated about 5,500 calls by reflection over the
allowed classes (of `java.time`, only six), with huge, negative and heavily shared operands, and ran each under the meter with a
256 MiB heap and 4 s. 20 ran out of memory and 14 ran too long, from causes that we had not guessed:

| Call | Cause |
|---|---|
| `Arrays.copyOfRange(a, -2e9, 0)` | It allocates before it checks the start |
| `Set.of`, `Map.of`, `toMap` | The message about a repeated key prints the key |
| `toLowerCase` | Very slow on long text full of `İ` and `Σ` |
| `equals` on lists of long strings | The walk counted parts, and not their length |
| `splits`, `rngs`, `equiDoubles` | Endless streams that are inherited from an interface |
| `HexFormat`, MIME encoders | A separator is repeated for each byte or line |

With those fixed there were none. Then sharing was built with `List.of` instead of `nCopies`, whose `equals` takes a short cut,
and that found `Predicate.isEqual` and `Collections.replaceAll`. A sweep of single calls says little about pairs of them.

Two more holes were ours. A table read fetched rows in batches sized by the rows before, so sixteen small rows could be followed by
128 of 16 MiB: the kernel now reads keys first, and stops at 4 MiB of values. And each class's initializer had an allowance of its own,
though what it makes stays for good.

The loop above now takes 21.1 µs, on a busier machine, and a counter increment 1.0 µs with or without the meter.

**No backstop for a full heap.** Three were considered, and none built:

| Option | Why not |
|---|---|
| Stop exiting on `OutOfMemoryError`, and fail the turn | The error goes to whichever thread allocates next. If a library catches it and goes on, a replica may continue from half-changed state. That trades an outage for a wrong answer. |
| Note the running turn on disk, and refuse it after a restart | The note cannot tell a guilty turn from one that was running when the node was killed, and each replica still dies once. |
| After a takeover, commit "about to run this" before each turn | The note would reach the next leader, but has the same doubt, and costs a commit for each turn just when a backlog is waiting. |

What is sound is there: a `StackOverflowError`, or an `OutOfMemoryError` that the JDK throws for an impossible size, aborts the
turn even if the program catches it, since it may have struck inside the runtime's own work.

**Not solved.** The manual lists calls that can still run without bound. Closing them all means metering a copy of the JDK's
classes, or a process boundary. The manual says plainly that this is not a sandbox for hostile code.

# Static fields: judged by their values and their uses

**Problem.** A program's vats share its classes, so they must not be able to change anything in a static field. A rule on
declared types must either refuse `static final List<String> NAMES = List.of(...)` or accept an `ArrayList`.

So every class is initialized at loading, under the meter, and what its static fields reach is walked. Initializing at once has a
second reason: an initializer that was aborted in one vat's turn would leave its class broken for all.

**The first rule refused ordinary Java.** It knew a list of immutable classes, and its test was written by the author of the
list. Eight model-written programs in everyday style, compared with the same jar on a plain class path, are now a test. All eight had
been refused, for such things as:

- `Comparator.comparing(...)`, `Collections.unmodifiableMap(...)`, `EnumSet.of(...)`, an `int[]` of weights, and the `HashMap`
  from which an enum finds its constants;
- outside statics, `java.lang.Exception` itself (a pattern wanted a letter before the word), `date.isBefore(other)` (its parameter
  is in `java.time.chrono`), `DecimalFormat`, and fields of the types `EnumMap` and `EnumSet`.

**The JDK's lambdas and views cannot be looked into.**

| Option | Verdict |
|---|---|
| Open `java.util` to reflection | Every JVM that runs the test kit would need the option |
| Serialize the lambda | Works only for comparators |
| **Note the operands of the call that made it** | Chosen. It is a constant if they are. |

**Tables that are only read.**

| Option | Verdict |
|---|---|
| Refuse them | Safe, but most real programs have one |
| Copy on each read | Was done for the compiler's `$VALUES` and `$SwitchMap$`, at the cost of a copy for each enum switch. For a program's own table it would lose writes silently. |
| Wrap them as unmodifiable | Turns a refusal at deployment into a failure in a turn, and does nothing for arrays |
| **Follow each read through its method** | Chosen. It covers the compiler's arrays too, and the refusal names the line that could change the table. |

The analysis does not follow a table into another of the program's methods, so it refuses some safe programs. The message says what
to write instead. A `LinkedHashMap` in the order of access changes when it is read and cannot be told from the other kind, so none is
accepted in a program that can make one.

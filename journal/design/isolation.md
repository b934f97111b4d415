# Isolation: an allow-list, a meter and a watchdog

**Problem.** Vats of many programs share a kernel's thread. Java 25 has no security manager and no `Thread.stop`, and a
process for each vat would cost far more than the microsecond that a turn takes. [Static fields](static-fields.md) have their own
entry.

## The program's own code is metered

Its bytecode is rewritten to count calls and backward jumps. A program can catch any error, so once a limit is passed every later
call to the meter throws again, including the one at the start of each handler. That alone would loop for ever, because `javac`
lets a `finally` handler guard its own first instruction. Those ranges are trimmed, and handlers that jump backward are refused.

Each reference to a JDK method becomes a small method of the program's, since `list.forEach(text::append)` would otherwise run
none of its code. The first attempt dropped stack maps between the two rewrites, and every loop failed to load: the class file API
finds backward jump targets from them.

The allowance of memory was a fixed 128 MiB. The last call before a check can double what is live, which is too close on a
512 MiB heap, so it is now at most an eighth of the heap.

## Forecasting the JDK's time failed

The first design worked out each JDK call's cost from its operands: a walk of every key before it was hashed, the product of two
sizes before `removeAll`, a text that counted a regular expression's reads. It was never complete. A generated sweep of 5,500
calls found 34 escapes whose causes we had not guessed, and a second found two more. Five kinds were left that no look at the
operands can foresee: colliding keys, sorting long strings that start alike, functions composed with themselves, a regular
expression that backtracks without reading, and a collection that misstates its size. It was also slow, and it aborted
`removeAll` on two lists of 23,000 that might have been quick. It is in commit 5f4780e.

| Option | Verdict |
|---|---|
| More forecasts and replacements | Backtracking without reading needs a regular expression engine of our own, and nothing shows when the list is complete. Not built. |
| A metered copy of the JDK's classes | `String` cannot be copied, and every value would need converting at the boundary. Not built. |
| An agent that adds checks to the JDK's classes in place | The kernel would pay for them too. Not built. |
| Run the turn on a thread that can be abandoned | The thread goes on using a core for good. Not built. |
| **Throw into the thread, as a debugger does** | Chosen. In a trial it ended five kinds of endless call in 0.5 to 4 ms. |

## The watchdog

One thread reads each running turn's processor time and allocation every 5 ms. Past a limit it sets a flag, which metered code
obeys. Force is for a thread that is still in the same call a millisecond later: it is suspended, its stack is read, and the error
is thrown only if every frame above the caller is in a part of the JDK that shares nothing. `Thread.stop` was unsafe because it
could strike anywhere. Here the allow-list has already ruled out locks and shared state in the caller.

The JVM's tool interface is reached with no native code of ours: `Stopper` binds three `native` methods to it through the foreign
function API. What went wrong:

- **JNI's local references end when the thread next runs any native method**, and the interpreter runs one to read a memory
  segment. The trial worked by luck, and `-Xcheck:jni` showed it. The three that are needed are now made global at once, and
  threads and errors are passed as a native method's arguments.
- **Stopping a thread also interrupts it.** Every unit test passed. On real nodes the loop's next read closed its log file, one
  replica after another. The turn now clears the interrupt, and the tutorial's test stops a call on real nodes.
- **The serial collector compiles counted loops with no safepoint.** One stop took 592 ms. The nodes now ask for safepoints.
- **Memory is a race.** A formatter that doubled a 1 MB literal filled a 256 MiB heap before a second look 5 ms later. An
  overdue turn is now looked at every 0.5 ms, which won with G1 and still lost with the serial collector. So calls that allocate
  at once or at the speed of a copy have forecasts, and so does `indexOf`, which the JVM runs as code of its own. Programs may
  no longer implement a collection or a text, whose size the JDK would believe.

`Sweep`, among the runtime's tests, now calls every allowed JDK method for which it has operands, with 30 ms and a 256 MiB heap.
Its first run, of about 24,000 calls to 4,932 methods, found that formatter, and
`copyOfRange` with a length that overflows. Two more seeds, 42,000 calls with G1, found nothing, and the slowest call took 149
ms. With the formatter forecast, neither did 18,500 calls with the serial collector. It now makes the operands that it
lacked, and [found more](../bugs/jdk-calls-that-the-sweep-had-missed.md). A sweep of single calls is evidence, not proof.

## A runaway turn deposed its leader

The limit was 1 s, and followers elect a new leader after 0.9 s of silence. So the failure was never saved, and the next leader
ran the turn again. No simulated test could see this, since computing is free there. On three real nodes, two such calls caused
ten elections among the groups, and took 3.5 and 4.9 s, command line included.

With 500 ms, eight runaway calls caused none. A cold turn can spend much of that loading classes and locales, so the watchdog
does not count the looks that find it doing so. A limit on wall time would have been surer, but would abort innocent turns on a
busy machine.

Processor time can still stretch. So a node remembers what it aborted, and gives the same message 25 ms if it meets it again under
a new leadership. With three nodes and two busy loops on one core, two runaway calls ended after 5.7 and 7.9 s, one of them by that rule.

## Cost

Microseconds of processor time for a whole turn, from `MeterCost`: the median of three alternating runs, and the worst. The
middle column also has the older encoding of values, which matters only to the first row.

| Turn | Unmetered | With forecasts of time | With the watchdog |
|---|---|---|---|
| One counter increment | 0.6 (0.6) | 1.1 (2.9) | 0.9 (0.9) |
| 1,000 map updates | 8.4 (8.6) | 19.5 (25) | 11.3 (12.1) |
| 10,000 steps of arithmetic | 8.6 (8.7) | 11.1 (11.3) | 9.2 (9.8) |
| 3,200 recursive calls | 2.8 (2.9) | 12.8 (13.6) | 11.5 (12.3) |
| Sorting and grouping 1,000 records in streams | 55 (58) | 183 (185) | 87 (99) |
| 4,000 `BigDecimal` operations | 11.7 (12.4) | 116 (120) | 24 (25) |
| Formatting 250 lines | 31 (31) | 117 (128) | 38 (39) |
| 250 matches of a regular expression | 22 (27) | 55 (57) | 28 (30) |

The old meter asked the JVM what the thread had allocated after most JDK calls. That is now put off until about a mebibyte can
have been, judged by the length of what calls return. A method with no call or loop is not metered. What is left in recursion is
finding the thread's meter; passing it as an argument would change every signature, and was not tried.

With class-path programs metered too, on a shared 32-core AMD EPYC virtual machine: these are whole turns
with no kernel, in microseconds of processor time: the median of three alternating runs, and the worst.

| Turn | Unmetered | On the class path | Deployed |
|---|---|---|---|
| One counter increment | 0.9 (1.0) | 1.5 (1.5) | 1.4 (1.6) |
| 1,000 map updates | 14.0 (14.4) | 10.0 (16.1) | 14.8 (15.1) |
| 10,000 steps of arithmetic | 9.6 (9.7) | 12.8 (12.9) | 11.6 (11.7) |
| 3,200 recursive calls | 3.2 (4.6) | 15.6 (16.9) | 12.3 (12.6) |
| Sorting and grouping 1,000 records in streams | 85 (89) | 130 (137) | 145 (149) |
| 4,000 `BigDecimal` operations | 21 (23) | 36 (36) | 39 (41) |
| Formatting 250 lines | 38 (43) | 47 (58) | 43 (69) |
| 250 matches of a regular expression | 37 (40) | 30 (36) | 36 (38) |

They come from `dev.vatline.runtime.MeterCost`, among the runtime's tests, with the argument `plain`, `class-path` or `deployed`. The machine was
busy, so runs differ by up to half.

## What a turn may cost, in short

The meter adds about half a microsecond to a turn, and about 3 ns to a call of the program's own method.

Checking and loading a small program takes about 95 ms in a cold process and 10 to 15 ms after that, and one of 1,000 small
classes 0.2 to 0.4 s. A jar is loaded beside the kernels' turns, so after a restart or failover only its own vats wait for it. Two
rare cases load it in a turn: a deployment that a failover interrupted, and a turn that needs another version than the current one.

All were taken on a shared 32-core AMD EPYC virtual machine.

The program's own code is metered as it runs. A watchdog thread looks at every running turn each 5 ms, and stops one that is
stuck in a single JDK call, such as a regular expression that backtracks or a hash table whose keys collide. A call that would
allocate too much at once, such as `"x".repeat(n)` or printing a list that holds one long string a million times, is foreseen and
never made.

An error in a turn changes nothing that other turns use. A call out of the program starts only with 96 KiB of stack to spare, so an
overflow strikes before it and not inside it. If a read of the kernel's rows throws all the same, the kernel is opened again from its
last commit, and the turn runs again.

## Where the limits bend

The limits also cover reading the object and its message, and the memory limit covers static initializers.
Saved values of 64 KiB or more (the object, its step, and two rows or results) are read with three times the time, and any memory while half of the heap is free.
Except under a debugger, even a turn that is stuck in one JDK call is stopped.
That needs the launcher's `--enable-native-access=ALL-UNNAMED`, and with the serial or parallel collector its `-XX:+UseCountedLoopSafepoints`.

If no limit can stop a turn, its node tells the other replicas before it exits.

| The turn | Its node | It is parked |
|---|---|---|
| Goes on for 2 s past its limit of time, as in reading a silent socket | Exits 8 s later, if the turn has not ended | By the next leader |
| Fills the heap, having allocated a quarter of it since half was free | Exits | By the next leader |
| Calls `System.exit`, in a trusted program | Exits with 70 | By the next leader |
| Is running when the process or its kernel fails in any other way | Is restarted by its supervisor, or opens the kernel again | Only if its next try fails too. That can take several restarts. |

A vat's constructor or a turn of the directory fails instead. `parked --retry` runs the turn again, so mend its cause first.
A kill from outside counts as such a failure. Once a try has ended well, or the turn is parked, nothing more is held against it or against equal calls.

# A turn's cost: generated accessors, and no resident objects

**Problem.** At the peak, running turns took 19.4% of the nodes' processor time, apart from the kernel's reads. Loading and saving an object's fields was half of that.
A turn that takes a microsecond in a loop took many times as long in a node, because other work empties the caches between two turns. The profile's top lines were
`itable stub`, `MethodHandle.invokeBasic` and hash lookups: chains of pointers, each a cache miss. So the lever was to touch less memory, and not to run fewer instructions.

## Each step by itself

Shares of all the nodes' processor time outside the JIT, by async-profiler, in `bench chain --load peak --nodes 3 --scale 12 --vats-per-node 1000` on four cores of a busy machine. Each is one run.
The kernel's reads did not change, and took 3.7 to 3.9% in every run, so the shares can be compared. About 1.5 points are the benchmark's own code.

| Step | Turns | Loading fields | Saving them |
|---|---|---|---|
| Before | 19.4% | 5.6% | 3.5% |
| Generated accessors. Names matched as bytes, from one array for each class. | 16.1% | 4.1% | 2.5% |
| Plain records go untested. Tables and promises report their sizes to the meter. Names compared by the word. | 13.5% | 2.9% | 1.8% |
| Resident fields, **not kept**: off, then on, in one build | 13.9%, 13.9% | 3.0%, 1.5% | 1.7%, 2.3% |

On a quiet 32-core machine, `4b0f4610` ran three times in turn with a copy that had this work and [that on keys](small-keys.md) reverted. Five benchmarks ran at once, on cores of their own. In µs of the nodes for a call:

| | Without | With |
|---|---|---|
| The peak: three nodes with one replica, `--scale 20 --vats-per-node 1000` | 85.8, 74.6, 76.9 | 73.2, 71.6, 72.0 |
| `bench calls --kernels 1` | 25.4, 23.6, 22.7 | 25.6, 21.0, 18.8 |

## Accessors

| Option | Verdict |
|---|---|
| Reflection and method handles, as before | Four objects to follow for each field. The JDK also generates a class for each handle after 127 uses, in the middle of a turn. |
| A whole codec generated for each class | Not built. The general codec must stay for migrations and unknown fields, so the logic would be there twice. Each new version of a program would start interpreted. |
| **A class with no logic, that moves all fields to or from an array, or calls one method** | Chosen. The codec stays one piece of code, which is warm for every program. |

An accessor is a hidden nestmate of its class. Only a constructor may assign a `final` field, so a deployed durable class loses that flag when it is metered, and keeps a mark for the upgrade check.
`RandomShapesTest` holds the bytes of states, rows, keys, calls, steps and results to checksums that 2836c65f gives.

**The cold start.** From loading the benchmarks' jar to the end of a short run, each of three nodes had the JDK generate 314 to 447 classes for method handles, and now 80 to 175. It also generates about
230 accessors and 42 proxies, for every class in that jar. So the total is about the same, but those are made while the program loads, off the kernel's thread and before a follower leads.
A program with libraries, a trusted one, or one with over 1,000 methods in its interfaces generates each method's accessor at its first use.

## Records

A record's constructor is run again when the record is saved or sent, and its result is compared when it is read. The comparison on reading a message had never been timed. By `TurnCost`, a call with
ten records took 4.6 and 5.2 µs without it, and 5.3 and 5.6 µs with it and a constructor that checks for null: at most 40 to 80 ns a record.
A constructor whose bytecode only assigns its arguments cannot fail these tests, so `PlainRecords` marks it and they are skipped. Records outside a deployed program are still tested.

## Guards

The wrappers around a turn took under 1% together, so joining them into one class could gain little, and each has one job and its own tests. They stay apart. The cost was elsewhere: after every call of a table or
a promise, the meter asked the JVM how much the thread had allocated, for 0.7%. The runtime now reports each value's size, and the meter asks after every 4 KiB of them.

## Why objects are still decoded for each turn

Commit `4019b74c` keeps the values of an object's fields from its last turn, with none of the checks that would make that safe. It halved the loading, but the values were cold when the turn came, so
the misses moved into the method and the saving. The whole turn gained nothing that one run could show, and loading and saving together 0.9%. A safe version would also have to drop or copy
collections of classes that decoding replaces, rebind every reference to the new turn, and be bounded. Decoding makes "a failed turn leaves no trace" true by construction.

## Wrong guesses, and what is left

- `Arrays.equals` looked like the quick way to match a name. On ten bytes its vector routine took 0.5% of a node's time.
- The first accessors allocated more than reflection had, since they fill an array. That cost nothing that showed.
- What is left is flat: no method takes 1% of a node's time. A prototype with typed state does a turn in a fraction of ours, but has no names in its values, no isolation and no checks on saving.

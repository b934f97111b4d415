# The time of the test suite

The suite took 647 s on twelve cores, and used only 2.2 of them. Each module waited for the one before, and each class for the one
before. The end-to-end tests were 390 s of it, mostly waiting for real clocks. On two cores the limit is different: it is the
processor time, about 1,430 s. No seed, check or fault was to be dropped.

All figures are from a 32-core machine that was overloaded with other work (load 25 to 130), so they are rough, and high.

| Change | Before | After |
|---|---|---|
| The compiler and linter in Maven's JVM, with the quick compiler only | 154 s of processor time, forked | 101 s. With the optimising compiler it was 176 s. |
| Less inlining in the unit tests' JVM | Kernel 178 s, simulator 228 s | 134 s and 164 s |
| The quick compiler only, for the unit tests | The same | 213 s and 203 s, so not used |
| The parallel collector, for the unit tests | Simulator 219 s | 216 s, and a test that weighs the heap failed, so not used |
| End-to-end tests: a JVM for each core, the quick compiler only, and the launcher's cache recorded first | 390 s on twelve cores | 105 s |
| Three of those JVMs on two cores, in place of two | About 400 s | About 400 s, so not used |

The first guess for the unit tests was the collector, which took 4 s. `-XX:+CITime` showed the optimising compiler's threads at work for 89 s in
all, in a 50 s run of the kernel's tests. The end-to-end tests give that compiler up, so a race that only its code shows is left to `vatline chaos` and `vatline audit`.

The whole suite then took 360 and 455 s on twelve cores that others were using too, and 771 s on two. It had grown meanwhile, most of all the kernel's
tests. Two cores are busy for four fifths of that time, so more overlap cannot bring it to ten minutes. Only less work can.

On a quieter machine of 32 cores (load 25 to 31), `mvn verify` on two of them took 533 s from a clean clone, with 855 s of processor time. Without
the packages for the JavaScript tests it took 442 s. Of the 533, the command line's module took 314 s, the simulator 77 s and the kernel 44 s. So much of the 771 s may have
been the load. Profiles of the last two were flat but for one place: the oracle's search for the slower case walked the path of every copy that a vat
had ever had. It now skips the copies that are too old. The five long seeds went from 19.8, 21.5 and 19.6 s to 14.0, 15.5 and 14.0 s on one core, with
the same reports there and on 500 short seeds, whose time did not improve.

With aimed faults, stalls and restarts beside a dead node, 600 random runs on whole clusters take 97 s of processor time, against 69 s in the first release. A profile put
37% of that in the programs' stack overflows. Trying far fewer of them gained nothing (110 s against 107), so that profile had misled, and they stay.

## The quick tests

They should take about three minutes on eight cores. Each module's tests wait for those of the modules below it, so the chain from the kernel to the command line counts as well as the total.

| Form | Processor time | Time |
|---|---|---|
| Every unit test but most of the simulator's, from a clean clone | 26.6 min | 16 min on three shared cores |
| Without 32 long classes and the two `FailoverTest`s, with 100 of the kernel's 2,000 seeds and the quick compiler only, already compiled | 10.3 min, for 2,749 tests | 4 min 15 s: three minutes on eight cores that other work filled, and the rest on three |

The run had about two and a half cores on average. Ten minutes over eight cores is 80 s, but no run on eight idle cores has been timed. The changes were not timed one by one.
The runtime's tests also compiled their programs one at a time, under one lock. They now share a pool of file managers.

## What running side by side broke

- Two clusters that were set up at once could pick the same free ports. Each now holds the UDP ports of the same numbers.
- Tests that weigh the heap must run alone, and are `@Isolated`.
- The pool of file managers grew to one for each core. On 24 cores it left 135 MiB of the runtime tests' 256 in use, so `HeapBlameTest` found the heap
  half full before it began. The pool now has at most four, which leave 28 MiB in use.
- A gateway test failed once, and the fault was the product's. A WebSocket that was refused in the middle of a large message was closed with input
  unread. That resets the connection, and the caller could lose the reason. The test now provokes it every time.

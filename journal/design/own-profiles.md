# Compiling for a node's own load, and a sixth less garbage

**Problem.** A dense call should take 60 µs, and took about 90. Its [profile](../measurements/turns-at-six.md) is flat, so this attempt looked for what touches everything.
**It missed too:** a loop takes 3 to 5% less time, and a call allocates 16.5 kB in place of 19.6.

## Method

Two clusters ran at once, on the same eight cores of a busy machine: `bench chain --load peak --spread --run-ahead --keyed --nodes 3 --scale 20 --vats-per-node 1000`, with two processors for each JVM.
Each row is one such pair. Runs of one build differed by up to 5% from pair to pair. Three more trials are left out, since other work took the cores and no cluster kept up.
In each of those three, a changed build fell further behind than the old one.

## The cache's profiles

The [ahead-of-time cache](../measurements/start-time.md) of JDK 25 also holds the profiles of the run that recorded it, which makes 200 payments one at a time. The JVM takes those for finished.
In a log of a dense node's compilations, about 4,200 were optimized, and only 2,000 to 2,800 gathered a profile. A hot method went from unprofiled code straight to optimized code, even after a failed guess had undone it.
So branches were laid out, and calls inlined, for a load that no busy node has. `-XX:-AOTReplayTraining` ignores the profiles and keeps the classes. Two options that only shortened the replay's delays went with it.

| Pair, µs a call | Warm-up, s | Loops: before | After | Whole nodes: before | After |
|---|---|---|---|---|---|
| The option alone | 60 | 68.6 | 64.7 | 93.5 | 89.6 |
| With the cuts in garbage | 55 | 69.1 | 66.9 | 94.4 | 92.6 |
| The same | 30 | 71.9 | 68.3 | 98.6 | 92.2 |

The option was also timed alone on a quiet machine, in three alternate runs of `far` on 15 dense nodes. The median went from 702, 675 and 689 ms to 677, 650 and 669, and the p99 from 890, 771 and 854 to 876, 730 and 867.
A node took 0.85, 0.76 and 0.76 cores before, and 0.76, 0.73 and 0.78 after, so that gain is not shown there.

With both, three nodes at the light load took 0.350 cores each against 0.373. A start took 4.7 to 5.7 s of a node's processor time against 6.2 to 7.0, and idle nodes had 147 to 161 MiB against 148 to 158. Those are single pairs too.
One `bench fault restart-all` gave only right answers, on too busy a machine for its times to count. So a node's return under load, and a takeover by a cold node, have no figure.

## The cuts

Each figure is the part of a profile that the change addresses, and so a bound. None is large enough to time alone.
Together, in one pair at half the load, the first three and the last took a call from 20.8 to 17.7 kB, its loops from 88.0 to 85.8 µs, and whole nodes from 130.2 to 129.5.

| Change | At most |
|---|---|
| Compression keeps its block and its encoder, and reads a block where it lies. Three encoders are no longer sized for an array that they only borrow. | 10% of the garbage |
| Leaders and followers use a batch's cells again, and followers its keys | 8% of the garbage |
| A frame's copies are in lists of two classes, where there were three | 0.4% of the time |
| A held turn makes no streams | 0.4%, where turns are held |
| `HeapWaits.entryBytes` has no guarded switch in its loop | 0.3% usually, and 2.5% at worst |

One profile had `entryBytes` in the interpreter for its whole length. In another run's log, it was the only method of ours whose loop the optimizing compiler gave up on. The cause inside the JVM was not found.

## What failed, or was left

| Idea | Result |
|---|---|
| More inlining, now that profiles are true (`InlineSmallCode=2000`, `FreqInlineSize=250`) | Loops took 63.1 µs against 64.4, but the compiler 4.8 against 2.7 after 55 s, and whole nodes 94.4 against 87.7. The JVM's own limits fell far behind on a crowded machine. |
| Packets as slices, to save the other five copies of a log's bytes | Not built. All copying of bytes is 1.2% of the time. |
| Fetching several vats' rows from memory at once | Not built. Searches are 7%, but the fair queue does not know who is next until it has charged the last. |
| Huge pages, the young generation, another collector | Not tried again: see [the JVM's options](jvm-defaults.md) and [the steps that are left](../measurements/missed-processor-aims.md#the-steps-that-are-left). |

Topics, callers and the new limits on flow each showed under 0.1% in the profile of three dense nodes. Larger clusters were not profiled.

## Changed tests

None. `BatchTest` has a new one, which compares cells that are used again with new ones.

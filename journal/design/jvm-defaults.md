# The JVM's options for a busy node

**Problem.** The options suited an idle node. The heap stayed small, so G1 paused often and kept marking. The manual told operators to ask for a fixed heap and ZGC.
[Light and dense](ticks.md) are as on that page. Each figure is one run, and times are of the processor unless they are a chain's.

## The collector

| Dense, with huge pages where they apply | Cores a node | Paused, ms a second | `far` p99, ms |
|---|---|---|---|
| G1, a fixed 3 GiB | 1.04 | 4.9 | 919 |
| Beside it, aiming at pauses of 10 ms | 1.10 | 21 | 1,701 |
| ZGC, a fixed 3 GiB, in the next run | 1.09 | 0 | 710 |
| *A later build:* G1, aiming at 25 ms | 0.85 | 12 | 1,196 |
| Beside it, generational Shenandoah | 0.96 | 0 | 642 |

At light load Shenandoah took 0.475 cores against 0.361, and its p99 was worse: 147 ms against 118. The concurrent collectors have the better tail when dense, for 5 to 14% more time.
G1 stays, because the count of machines is the larger gap, and ZGC cannot use the cache for quick starts. The manual still offers ZGC.

## The heap

With `-Xms4g`, an idle node had 211 to 237 MiB after two minutes. So the heap starts small, and after a marking grows to ten times what is in use.
At light load, pauses fell from 3.3 to 0.9 ms a second, and the collector's threads from 12 to 1.

That made the dense tail worse at first. Pauses of 130 to 160 ms, among others of 35 to 45, were mostly system time: the collector was the first to touch the pages that it copied to.
`AlwaysPreTouch` would touch gigabytes in one pause. `HeapPages` has Linux supply them in the background. In the next run, the last pauses had no system time to speak of.
G1 also lets the young generation grow until pauses reach its aim, and the usual 200 ms is enough to lose a lead. The aim is now 60, and most pauses took 22 to 54 ms, every 3 to 10 s.

## Huge pages and the compiler

| Change, side by side on a busy machine | Without | With |
|---|---|---|
| Huge pages, light: the loop's ms a second | 344 | 315 |
| Lower thresholds for optimizing, three spread nodes: the compiler's ms a second, from 30 to 50 s | 111 | 47 |
| The same: the compiler's seconds in all by then | 13 | 18 |
| The same: cores a node, from 30 to 50 s | 0.471 | 0.436 |
| The watchdog looks every 20 ms between turns, light: its ms a second | 9 | 2 |

Lower thresholds save no compiling. They do it sooner, so a node is slower in its first half minute and then quick sooner.
A start took 4.2 and 4.3 s of processor time, against 3.0 and 3.4. With them, the JVM's usual inlining kept the compiler at 0.67 cores.
Only the first compiler made the loop a third slower, even at light load. Netty now uses `Unsafe`, and no longer saves memory in a heap of 512 MiB, which took 0.7% of a profile. Neither showed by itself.

These runs were compiled by the profiles of the cache for quick starts, which [nodes now ignore](own-profiles.md).

The watchdog's longer look applies in full from a heap of 512 MiB. A runaway call into the JDK is noticed up to 15 ms later there.

## An idle node

Huge pages added 12 MiB, and lower thresholds up to 12. So `IdleHeap` collects once after a start that brought no work, and gives the rest back.
Three local nodes then had 146 to 154 MiB, against 144 to 158 before. Under `vatline node` with `-Xmx4g` on four cores they had **188 to 198, against 162 to 170**, with two kernels each where there had been one.

## The pause in which the heap grew

On 30 small machines, the heap's first growth paused a node for up to 270 ms, which is enough to lose a lead. The cause was `UseTransparentHugePages`. With it, G1 no longer knows that the new part of its marking bitmap is zero,
and clears it in the pause. That is 30 MiB of pages that a virtual machine has never touched. A bare program's growth by 2 to 3 GiB took 193 ms with the option, and 5 ms without.

| Option | Verdict |
|---|---|
| Grow in steps of 512 MiB | G1 grows so only after a marking, so the heap would stay tight and pause about three times as often. |
| Start with a large heap | An idle node is then too large. |
| **Drop the option, and have `HeapPages` ask for huge pages** | Chosen. It asks for the heap and for compiled code, once the node has work. |

On 30 such machines the longest of those pauses was then 100 ms. On one machine, four fifths of what is left is the unloading of classes. Young pauses reached 135 ms in the first minute, where earlier runs had 100 and 116.
Three idle local nodes had 145 to 152 MiB, where the build before had 161 to 167 on the same six cores. With a heap of 4 GiB they had 165 to 171.

## A warming node took itself for slow

A node [hands its leads over](noticing-silence.md#slowness) if it is stalled for a third of a second in one, unless it used three quarters of its cores itself. Beside a network that takes most of a core, it never can.
In each of nine such verdicts that were examined, the compiler was busy or the heap had just grown. A second in which those two took over half of the time now gives no verdict.
The next run on 30 machines had none. `bench fault slow-node` still moved the lead after 1.2 s.

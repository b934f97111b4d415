# A starved leader with heavy turns was never relieved

Found by: an independent test on real processes.

**How it showed.** A spread kernel had 90 to 100 turns of 5 ms a second, and two rivals on its core. Its followers were idle and healthy. Its delay grew by half a second each second, to 12 s, and the lead stayed. With turns of 0.25 or 1 ms, the lead moved in 3.5 s.

**Cause.** A kernel was [behind](../design/starved-leaders.md) only while its loop was over 98% busy. But heavy work rests after each portion, however much of it waits.

| Option | Verdict |
|---|---|
| A lower share than 98% | A rest can be as long as its portion, and a loop that is half busy with light turns has slack. |
| Count every rest as busy | A rest ends only when the kernel next looks, so an idle kernel would count. |
| **Count a rest while work waits** | Chosen. |

**Fix.** `Occupancy` adds those rests to the loop's busy time. The lead still moves only if the machine is starved or slow.

**The balancer at first kept the loop's own measure,** so it did not see such a kernel either. In the simulator, a kernel with 91 turns of 5 ms a second ran on a machine at 78% of the usual speed. Its loop was half busy, its delay grew by 0.18 s each second, and nothing moved.
Now there is one measure, and the lead moves to a neighbour after about 9 s. The balancer still weighs a move by the loop's real time, so it makes none that does not help.

**Test.** `HeavyTurnsTest`. It also shows that a starved leader that keeps up stays, and so does a healthy one that is behind. Its last test is the balancer's.

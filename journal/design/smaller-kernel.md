# A smaller kernel

**The problem.** Once merges had gone, `kernel`, `wire` and `base` had 29,500 lines. We read them all, and scanned their bytecode for unused members and their text for repeats.
We hoped to lose 1,400 lines, and found about 470. The scans found only three dead members.

| Removed | Lines |
|---|---|
| Fields and constructors of 19 parts that keep no state, and are now records. This removes no mechanism. | 310 |
| Repeated switches for a frame's target and size, a second way to tell the host, nine forwarders in `Programs`, and the sorting of leaps that only merges needed | 130 |
| A forwarding list of failures, and small repeats | 30 |

## One queue for each object

`Pacing` and `Parking` each queue an object's calls and steps, and have deadlocked each other before. One queue was designed on paper, and not built:

- **They let work out in different orders.** After a parked turn, all steps go before the calls. A paced object alternates them, or a loop of steps would starve its calls.
- **They count differently.** The size of the table of paced calls says that a kernel is busy. Calls behind a bug must not say so, and `status` reports them apart. One table would need two stored counters.
- **A stalled step costs more.** It counts each promise that it awaited, so that calls can follow it. A flood would pay that for every paced step.
- **A move under way carries their keys** in its frames and in its walk, so the migration would have to rewrite those too.

We estimated a net gain of under 100 lines, with both sets of rules still there. It is worth another look if the scheduler is rewritten.

## Also kept

| What | Why |
|---|---|
| The `Kernel` interface, with one class behind it | The simulator wraps it, and it is the module's manual. |
| The row for the last broken promise, beside that of operators' decisions | Its migration would be as long as the code that it frees. |
| `WaitingKeys`, `Aliases` and unsealed timers | They finish what earlier releases saved, which no migration can. |
| The list of every space in `GraphScan` | It makes the compiler ask about each new kind of row. |

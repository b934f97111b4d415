# A backlog held timers that fed nothing

**How it showed.** Both faults came with [the slowing of light senders](backlogs-did-not-reach-their-timers.md).

- A desk served requests, and a step of each called a worker that had somebody else's long job. The desk's timers sent nothing, yet they were 10 s late at 10 requests a second, and 16 s late at 300.
- A busy simulated cluster took up to 19.7 s to catch up after a cut of 15 s. Its busiest kernel ran at a third to a half of its rate for three seconds of that, with no backlog.

**Causes.**

1. Any step began a wait, since a step did not know what had led to it.
2. A wait held the whole vat. The manual promises that a slowed object holds up no other object's timers.
3. A wait let about eight timers through before the next began, so other timers could fall ever further behind.
4. A caller's wait runs from its own call. But the review that lets callers go compared the queue with what was left of the wait *since it was found*, and stopped looking once that had run out. A late caller sat out a whole wait for a queue that had gone.

| Option | Verdict |
|---|---|
| Wait only after a timer's own step | It misses a timer that calls through `later()` or after an answer. Not built. |
| Remember in memory which steps follow from a timer | It needs a table as large as the steps, or the schedule would depend on the cache. Not built. |
| **A step's row names the object whose timer led to it** | Chosen. It also covers a timer that makes a new object for each piece of work. |
| Hold only the one timer that feeds the queue | An object's timers would lose their order, and a timeout could pass the timer that prevents it. Not built. |
| Keep held timers in the object's pace | Its calls and its parked turns would wait with them. Not built. |
| **Keep them in a line of the object's own** | Chosen. Lines existed for vats, and only a timer that is held gets a second row. |

**Fix.** A turn that a timer has led to slows that timer's object. Any other turn makes its object slow, which passes the wait on to callers. A wait holds only timers that were set since it began, and those behind them. A loop must set a new timer
to go on, so it is slowed as before. The review compares a queue with the whole wait. The exception for a step that its own window slows is gone, since it only protected other objects.

| Catching up after the cut, ten seeds | Seconds | Most frames in inboxes |
|---|---|---|
| No timer is ever held | 16.1 to 16.4 | 2,882 |
| Before | 14.6 to 19.7 | 2,062 |
| This | 14.6 to 14.7 | 2,062 |

An inbox also made its callers wait from the moment that it was long, by a pace that was taken over a few milliseconds. After a brief stall, one call in 30 ms made 1,000 calls look like 30 s of work. An inbox now counts
after a second, as a link does.

On real processes, the latest timer of the desk with 300 requests a second was then 0.5 s late. In one run of `bench overload crowd agents --seconds 300` on four cores of a busy machine, the kernel kept 91% of its best rate of 4,668 a second.
Its backlog was at most 7,656, it had its usual times 1.4 s after the end, and its neighbour's p50 and p99 were 10 and 50 ms. The earlier run's 88% is within the noise of that machine.

**Cost.** A step that follows from a timer has a name more in its row. That and an object's line are forms of cluster version 7, so no timer is held before the raise, as in 0.6.0.

**What is left.** An object's timeouts wait behind its own slowed loop. A loop is not slowed if each round makes a new object, and only that object's own timer or a call to it leads to the queue.

**Tests.** `SlowedTimersTest`, `BusyClusterTest`, `LongInboxesTest` and `SlowObjectsTest`.

Found by: an independent test on real processes, by a model, and a seeded test of the simulator.

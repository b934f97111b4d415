# Pauses

**The problem.** A bad deployment made 1,374 wrong credits in 1,342 accounts within 22 seconds, and nothing could stop its vats short of stopping the nodes.

**The decision.** The map lists names and prefixes. The scheduler gives a matching vat no slice, at the place where it gives none to a vat whose program is loading, and the vat looks again every 750 ms.
So a pause adds no state to a kernel, and no rule to ordering, flow control or moves.

| Option | Verdict |
|---|---|
| Park each object's turns | That takes the calls out of the inbox, a row for each object, and a parked turn raises an alert. |
| A flag in each vat's row | Pausing a prefix would have to visit every vat first, and would miss those made later. |
| A table of paused vats, woken at the resume | No polling, but a new table that moves must carry. Not built. |
| **A pattern in the map, and a poll** | Chosen. Each paused vat that has mail writes an alarm each time, and an idle one nothing. |

A node that has not heard of a pause does not follow it. A lease would end that, but would stop every vat whenever the map is down. So the command waits for the nodes, and fails if one is silent.

`PauseTest` checks that no turn runs, among faults and moves, and that this check fails without the scheduler's rule. One random run in eight pauses some of its vats, and the oracle judges order and delivery.

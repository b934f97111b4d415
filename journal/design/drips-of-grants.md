# Drips of grants

**The problem.** The kernels' random run with seed 700, moves and version 6 grew from 75,000 events to 184,000 with the work on [crowds](crowds.md). A fix to free answers took it to 248,000, past its limit.
Printing every packet showed that three in four had no frame, and only widened a window. One link sent 37 such packets in 5 ms, each with a smaller step than the last.

| Cause | Change | Packets in that run |
|---|---|---|
| | | 56,057 |
| A budget has two limits: work, in which a byte of small frames weighs up to 15, and memory. Their minimum was divided by the weight. Where memory was the limit, a seal granted a fifteenth of what was free, and the next seal was due at once. | Each limit is counted in its own unit. | 29,476 |
| Every grant had an urgent packet, also for a peer that had plenty left. | A peer hears at once only if its window has grown by a quarter, or by a largest grant. The rest rides on other traffic. | 16,343 |

The last figure also has the fix to free answers. It was no livelock, since each drip used up some of the budget. The work on crowds had only changed that seed's course.

Both causes cost a real kernel most when it is behind: only then do links wait for grants, and a packet costs it as much as dozens of frames. TCP has the same trouble, and calls it the silly window syndrome.
`GrantsTest` fails without either change.

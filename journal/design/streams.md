# Leaving answers at their homes

## The problem

A resolved place and a waiting call hold a value only for others. Both watched each promise in it, took in the answer, and watched the promises in that. So both followed a stream to its end.
On real nodes, 1,000 empty links left 486,920 rows while their reader was cut off. And 400 links of 100 kB made an answer, or a saved call, larger than a frame.

## The choice

Such a holder may drop an answer and keep its count. The promise's place then stays, and answers the next watch. To everyone else this is an answer that is slow to come, so no frame and no rule of order changes.
Only rows change, and so it waits for cluster version 5.

| Holder | Leaves an answer at its home if |
|---|---|
| A call | It would take the call past 16 MiB, or past the references that one step may deliver. The answer is charged all the same. An answer that waits in an inbox has such a room too. |
| Either | It would take the holder past 24 MiB, whatever it is, unless it tells of a loss. |
| A place | It has no unresolved promise, and would take the place past 16 MiB. |
| A place, for one promise at a time: its *stop* | It has an unresolved promise with a greater name than any that the place has held. |

**No ring.** Values can contain each other, and counts alone would keep their places for ever. A stop leads to a place whose greatest name is strictly greater, whatever forwarders lie between. If other answers raise the holder's greatest name that far, it watches the
stop again. So some place in each ring follows it all the way round. A kernel's names grow, so a stream that goes on soon brings a greater one. No place with data holds a call, so calls need no such rule.

**One room.** At first each promise had an equal share, which needed no row. But a share halved at each link with two promises, so [small streams stayed at home](../bugs/a-waiting-call-kept-too-little.md). The call's tickets now share one row, which goes with the last of them.

**Failures last.** At first those were left at their homes like any value. One random run in some thousands then leaked: a failed place keeps its undone call, and that call's chain kept the place.
They, and values that may be in a ring, now stay at home only past 24 MiB. The choice there is between a possible leak and a false `TooLarge`.

**One stop.** Each answer watches all its promises at once. If each link has the next two, and places stopped at both, a late reader would be sent along every path, and their number grows exponentially.

## Not chosen

These were reasoned about, and not built.

| Option | Why not |
|---|---|
| A place never watches its value's promises | Rings would stay for ever, and a watch would go round them without end. |
| The excess in frames of its own, as when a vat moves | The call must wait for them at the gate. If the sender is abandoned between them, either they or its counts are left over. It does nothing for the rows. |
| A second place for a settled promise, in the sender's kernel | A survey counts by name, and would mix the two. |
| Frames with no limit on the values that travel apart | Moves and surveys read a call's values whole, so a refusal would become a full heap. Many small links would still fill a frame. |
| New promises in the place of the excess, as a feed has | A promise would no longer equal itself. |

## Costs

- An answer that is left at its home is sent twice. A call that waits again in another kernel is charged for it again, until it is delivered.
- If that home is abandoned, the value is lost with it, and the reader is told so.
- A place whose value came with unresolved promises saves four more numbers, and a waiting call's ticket one more. Such a call has one more row.
- A vat gives up its count when it is told. So it can pass on a stream only with all that it has heard, and past 32 MiB [that turn fails](../bugs/a-message-over-its-limit-left-a-gap.md).

## Still open

Each has a test in `StreamsTest` that is expected to fail.

- A place cannot tell a shared, unresolved promise from a ring, if it has the greatest name. It then follows up to 24 MiB, so a stream takes n²/2 rows.
- A ring of values that leads to over 24 MiB is never freed, since no place follows it round.
- A kernel that cannot cancel its watches in time is led along every path. It also goes on getting a stream that it has let go, for as long as links come faster than its close can travel.

# Leaving answers at their homes

## The problem

A resolved place and a waiting call hold a value only for others. Both watched each promise in it, took in the answer, and watched the promises in that. So both followed a stream to its end.
On real nodes, 1,000 empty links left 486,920 rows while their reader was cut off. And 400 links of 100 kB made an answer, or a saved call, larger than a frame.

## The choice

Such a holder may drop an answer and keep its count. The promise's place then stays, and answers the next watch. To everyone else this is an answer that is slow to come, so no frame and no rule of order changes.
Only rows change, and so it waits for cluster version 5.

| Holder | Leaves an answer at its home if |
|---|---|
| A call | It is larger than its ticket's share of 16 MiB. An answer's promises share what is left of that. The answer is charged all the same. |
| A place | It has no unresolved promise, and would take the place past 16 MiB. |
| A place, for one promise at a time: its *stop* | It has an unresolved promise with a greater name than any that the place has held. |

**No ring.** Values can contain each other, and counts alone would keep their places for ever. A stop leads to a place whose greatest name is strictly greater, whatever forwarders lie between. If other answers raise the holder's greatest name that far, it watches the
stop again. So some place in each ring follows it all the way round. A kernel's names grow, so a stream that goes on soon brings a greater one. No place with data holds a call, so calls need no such rule.

**Never a failure.** At first those were left at their homes too. One random run in some thousands then leaked: a failed place keeps its undone call, and that call's chain kept the place.

**One stop.** Each answer watches all its promises at once. If each link has the next two, and places stopped at both, a late reader would be sent along every path, and their number grows exponentially.

## Not chosen

These were reasoned about, and not built.

| Option | Why not |
|---|---|
| A place never watches its value's promises | Rings would stay for ever, and a watch would go round them without end. |
| The excess in frames of its own, as when a vat moves | The call must wait for them at the gate. If the sender is abandoned between them, either they or its counts are left over. It does nothing for the rows. |
| A second place for a settled promise, in the sender's kernel | A survey counts by name, and would mix the two. |
| New promises in the place of the excess, as a feed has | A promise would no longer equal itself. |

## Costs

- An answer that is left at its home is sent twice. A call that waits again in another kernel is charged for it again, until it is delivered.
- If that home is abandoned, the value is lost with it, and the reader is told so.
- A place whose value came with unresolved promises saves four more numbers, and a waiting call's ticket one more.

## Still open

Each has a test in `StreamsTest` that is expected to fail. Each failed before too.

- A vat gives up its count when it is told. So it can pass on a stream only with all that it has heard, and past 32 MiB that call is refused.
- A place cannot tell a shared, unresolved promise from a ring, if it has the greatest name. It then follows everything: a stream takes n²/2 rows, and a late watcher can get `TooLarge`.
- Failures are always taken in. So over 32 MiB of them, from thousands of promises, still make a waiting call or an answer too large.
- A kernel that cannot cancel its watches in time is led along every path. It also goes on getting a stream that it has let go, for as long as links come faster than its close can travel.

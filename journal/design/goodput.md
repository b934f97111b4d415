# Goodput

At twice its capacity a cluster should still do 80% of its usual work. That had been argued and simulated, and on real nodes it did not hold. The
figures are from four cores of a shared machine, with the generator on them too. Its capacity drifts by a tenth or more within a run.

## It fell to a tenth

`bench overload surge` offered 600,000 calls a second to nodes that could answer 300,000. They answered 16% of that capacity in the first five seconds, and 6% in the
last. No connection was near its soft limit. A call under way has rows in several tables, each table caches 32,768, and once the queues were longer than that, every call was
written to disk and read back.

| Option | Against it |
|---|---|
| A lower soft limit | It counts calls behind a slow promise too, and it is for each connection, so a thousand vats defeat it. |
| A flag on the link when the receiver is behind | It slows vats that call idle vats in the same kernel. |
| Faster reads from disk | Worth doing, but a cold call stays several times dearer than a hot one. |
| A flag on the credit, when the vat that got the call is behind | Chosen. It is for one connection, and calls that are held never raise it. |

That covers a receiver that is behind. A sender can be too: its answers queue behind requests for more work in its own inbox. So a vat with
unread answers also runs up a debt. A paced object's continuations used to wait with its calls, which here would hold up the very work that
ends the overload. They now wait only once one of them has sent.

Clients were first held in their sockets for this too, and got 41% of the capacity: a client's acknowledgments waited behind its own requests, so
its results stopped. Now only its receipts wait, and they come a few hundred at a time, or it would send 36,000 more calls at once.

## Then it stayed at half

That left 47 to 59%. The tables' sizes, printed ten times a second, and profiles at capacity and in the surge showed two different causes.

**From vats**, the calls under way were bounded, but the requests to make more piled up behind the paced objects, by 7,000 a second in each kernel. That is one
call in 33, and it looked harmless. But a quarter of the loop's time went to loading rows.

| Found | Change |
|---|---|
| A new row started as unused, so the clock evicted calls under way as readily as the backlog. | It starts as used. |
| Any read of a space emptied its [tail](../measurements/throughput.md) into the overlay. With a backlog there is always a read, so no short-lived row cancelled out. | A read looks in the tail, through the index that condensing builds anyway. With the first, single runs went from 56 and 63% to 72%. |
| Nothing told the client to stop: its calls had left the inbox, and so nothing was behind. | A paced object's queue raises the flag too. |

**From clients**, the receiver's inboxes swung between nothing and 60,000 calls, and it spent a third of a core on collections. A client hears of a late receipt only when
its 8 MiB are used, which is 34,000 calls, and it then sends a quarter of that at once.

| Step | Goodput | Longest inboxes |
|---|---|---|
| Before | 47 to 53% | 60,000 |
| The kernel says `Slowed`, and the client halves its unsaved requests | 63% | 33,000 |
| The connection may resume only with what it had under way when it was last flagged | 68% | 27,000 |
| Its row keeps that window when nothing is under way | 101%, of a capacity taken too early | 8,000 |

The first guess was that a window on unsaved requests would do. But a save takes 2 ms, so even 256 at a time is more than the receiver can take. The second
failed because a receiver drains in bursts: the count touched zero, the row was removed, and the source ran free. A fixed window in the client was not built, since
it would cap a client with a slow disk or a distant session.

## When to start

A call costs more long before rows leave the cache, because queues outlive young collections and fill the tail.

| Threshold, in messages | From vats | From clients | `bench calls --in-flight 32768` |
|---|---|---|---|
| 8,192 | 80, 80% | 87% | 352,000 to 393,000 |
| 4,096 | 77, 97% | | |
| 2,048 | 87, 90% | 108% | 274,000 to 299,000 |

Pacing a vat's continuations moves each through another queue, which is what the last column shows. So the low threshold is only for clients, whose waiting costs
the kernel nothing, and for unread answers while calls wait for paced objects. That benchmark is then level with what it was.

## The benchmark flattered

The capacity was taken after 10 s, when the compiler still had a fifth of a core in each node. One run found 104,000 before the surge and 173,000 after, and so a
goodput of 117%. It now warms up for 30 s. With these changes the old form gives 110% from vats and 140% from clients. The generator still wakes for each volley, which takes a 30th of the four cores in the surge only.

## What is left

| Source | Before | With these changes | At a later commit | There, on eight cores |
|---|---|---|---|---|
| Clients | 53% | 100, 92, 88% | 89% | 112% |
| Vats | 47, 59% | 88, 83, 80, 86% | **75, 77**, 82% | **74%** |

From vats the aim is not met reliably, and the share is lowest where the capacity is highest. Whether the later commit or the machine made the difference is not known: side by
side, the two gave 86 and 82%. The limit is the loop of the kernel that has both the session and half of the sources. Its tails still overflow, for 7 to 15% of its time, and
its collections cost twice as much or more. Letting a quarter as many calls wait for paced objects changed nothing, and pacing at 512 unread answers made the
overflow worse. The first five seconds are often the worst, as the compiler meets the paths that only overload takes.

## A larger tail, and the benchmark flattered again

A tail may now take 2 MB and a third of the overlay, where it had 500 KB and an eighth. Side by side, goodput from vats went from 82, 81, 86, 85 and 95% to 91, 88, 103 and 92%.
A fifth run, on disturbed cores, gave 128% of half the capacity. `bench calls`, `bench promises`, `hog hot` and `hog burst` were level, and `hog rows` went from 24 to 33 ms in one pair.

But in most of those runs the capacity after the surge was 40% above the one before. The heap had grown meanwhile, and was collected less often. With a fixed heap, the same change
took goodput from 73% to 80%, in one pair. The benchmark now fixes the heap. It gives 85, 79 and 85% from vats, so that aim is still not met in every run.

## A capacity that halved, and could not be made to again

At 44927156 the benchmark found a capacity of 55,000 to 69,000 calls a second, and then a goodput of 126 to 179% of that. The grants were suspected, since their budget of 5,500 pieces of work
is less than the 8,192 calls that the capacity phase keeps under way. These runs had eight cores at high priority, three at a time, on a machine whose disk and caches were shared with much other work.
Each figure is the capacity before the surge and after it, in thousands.

| Commit, oldest first | `--seconds 30` | `--seconds 15` |
|---|---|---|
| cedfcb98 | 136, 122 | 127, 116 |
| The one before fair queueing | 144, 149 | |
| 897c57eb, fair queueing | 140, 113 | |
| e88f0c55, before timers waited behind mail | | 97, 112 |
| 43a68e5d, before grants counted frames on their way | | 114, 104 |
| 6338b8af, after that | 117, 117 | |
| 44927156 | 107, 117 | |
| d0be1280 | 112, 134 | 104, 97 and 107, 96 |
| d0be1280 with three times the budget for work | | 96, 126 |

The halving did not come back, even at the same commit, and its cause is not known. Goodput at the last two commits was 87 to 107%. The capacity phase waits for answers and the surge does not,
so slow syncs would lower only the first. That fits the figures, but was not tested.

A loss of about 15% since cedfcb98 does show. It seems to be there before the changes to timers and grants, and the larger budget did not clearly win it back. One run's two figures
differ by as much, so these runs cannot name a commit. Nothing was changed.

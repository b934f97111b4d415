# What a dense call costs in 0.6.0's safe configuration

**Problem.** A dense call should take 0.6 of the processor time that 0.5.0 took, and `bench calls` should beat Pekko by a fifth. **The work on turns missed both.** It removed parts that were under 1% of a profile, and no gain in a whole call is shown.
This page has the profile, so that the next attempt need not start from nothing. [The last one](missed-processor-aims.md) found the same flatness, and [the next](../design/own-profiles.md) took 3 to 5% off.

## The profile

One run of `bench chain --load peak --spread --run-ahead --keyed --nodes 3 --scale 20 --vats-per-node 1000`, on eight cores of a busy machine, by async-profiler. It still had undo rows, which a region of one node does not write.
A call took 88 µs and allocated 18 kB. `bench calls --kernels 2` is beside it.

| Percent of the nodes' time | Dense | Calls |
|---|---|---|
| Running turns in the runtime | 18 | 30 |
| Of that, loading and saving fields | 6 | 8 |
| Checking them: rules, quotas and sizes | 5 | 6 |
| Effects, scheduling and local frames | 18 | 22 |
| Writing rows at the seal | 8 | 13 |
| Encoding frames | 2 | 5 |
| Followers' applying | 6 | |
| Writing and syncing logs | 7 | |

The hottest method is the search of a table's cache, with 4% and 6%, nearly all in its two loads from memory. Calls through interfaces take 3% and 2%, in dozens of places. No other Java method has much over 1%.
Over a fifth of the garbage is copies of the log's bytes on their way through packets, and a tenth is `Cell`s.

## What was kept

Each figure is the part of the dense profile that the change addresses, and so a bound.

| Change | At most |
|---|---|
| An object's header is written with no box. Primitive fields get no checker. Names are copied by the word. | 1%, and 1.6% of the garbage |
| Turns do not ask the system about a disk that has 2 GiB to spare beyond any limit. A fuller one is still asked each time. | 0.3% |
| A checkpoint makes no stream for each owner | 1.5% of the garbage |
| A host's turn opens only the tables that its method needs | Not measured |

In one later profile, on a much busier machine and with other changes, saving fields fell from 2.7% to 2.4%, and asking about the disk was gone. The header fell from 0.7% to 0.1%, so half of its wait only moved.

## What was weighed, and not built

| Idea | Bound | Why not |
|---|---|---|
| No rows that live for milliseconds | | Those that die within a batch are never written, and those that die before a checkpoint reach no checkpoint. The rest wait for another region, and a new leader needs them. [Short alarms](missed-processor-aims.md#what-failed) gained nothing. |
| Followers apply large sorted chunks | 1.5% | [Chunks of 2 MiB](what-rows-still-cost.md#what-failed) saved a fifth of applying. The layer is a hash table, so order gains nothing. |
| Generated codecs | Part of 6% | The logic would be there twice, and [resident fields](../design/turn-cost.md#why-objects-are-still-decoded-for-each-turn) showed that the misses only move. |
| A vat with no quota is weighed only now and then | 0.8% | It could keep hundreds of large answers after its disk had begun to limit it. |
| A small turn reads its thread's allocation once, not twice | 0.3% | Generating classes at a first use would be charged to the turn. |
| No entry for a fence | 4 to 5% | It is still the largest single step, and changes what order rests on after a crash. |

## The last commit

A keyed answer, a reference or a failure waits 80 ms for its session's commit. Saving all of that [cannot keep the promise](../design/previewing-references.md#what-still-waits). Saving half needs a follower in the third region to store packets beside its log.
That is a second durable store, every earlier frame of the link sent and synced again, and a new phase in elections. It gains nothing within a region, and adds to the load that delays chains most. It was not built.

# The aims for overload that are still missed

Beside each `bench overload hog`, other vats' p99 should rise by at most 50 ms. Six kinds miss that. After a region is cut off for 30 s at 55% of capacity, usual times should return within 32 s, and they take 37.
This page gathers what is known of each. Nothing was changed for them since, because no cause below has a fix that is both small and shown to work.

The figures are [earlier ones](earlier-figures.md#mostly-of-44927156): single runs on eight cores, of e00408e9 but for `promises`. The causes were [traced on an earlier build](../design/fair-queueing.md#measured), and not again on that one.

| Hog | Over the usual p99, ms | Cause | Evidence | What a fix needs |
|---|---|---|---|---|
| `crowd` | 204 | The benchmark's 200 clients start on the nodes' cores. | With them at the lowest priority it was 22. | A run with the clients on another machine, to see whether any miss is left. |
| `large` | 200 | Syncs take 20 to 60 ms beside checkpoints, whose compactions [write four times the data](../design/large-values.md#not-done). | With its data in memory it was 54. | Large values that compaction never rewrites. Even that would leave it at about the aim. |
| `promises` | 91, 82 | A call meets turns of 10 to 25 ms and collections of 15 to 50, in each of three passes through a kernel. | Data in memory changed nothing. ZGC gave 78, against 92 and 106. | A turn's resolutions applied in portions, each of which a new leader must be able to finish. |
| `turns` | 89 | One such turn takes 60 to 100 ms, and nothing can interrupt it. | Data in memory changed nothing. | Turns that run away from their kernel's thread. The aim allows for the turn's own time, but that run did not record it. |
| `deaf` | 76 | The loops wait for a processor when 64 clients wake on their cores. | Samples of the loops' waits. With data in memory it was 66, against 74 and 86. | The same run as for `crowd`. |
| `ring` | 62 | Probably slow syncs on a shared disk. | It was 35 to 42 in four earlier runs. In [the one miss that was traced](../design/fairness.md#what-was-ahead-of-a-small-call), both nodes had syncs of 44 to 49 ms. With another hog on its disk it reached 227. | A trace of a miss on today's build. |

## Catching up

[Arithmetic allows 24 s](../design/working-off-a-backlog.md#what-arithmetic-allows), if the cluster works at its whole capacity, which is 1.82 times its load. In the run of 37 s it did 1.6 times its usual turns.
The cut puts off 20 s of work, and 20 / 0.6 is 33 s. So about 9 of the 13 extra seconds are a rate that is 12% short of the capacity, and 4 are not explained. With those 4, the aim needs a rate of 1.71.

Why the rate falls short was not profiled after [the last stall was removed](../design/working-off-a-backlog.md#a-backlog-that-kept-asking-for-the-time). The likely cause is that a backlog's continuations have left the cache, and are read back.
The capacity is itself a measurement, and an error of a tenth in it moves the time that arithmetic allows by 5 to 6 s. So one run cannot tell 37 s from 32.

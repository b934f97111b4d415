# A surge went on for up to half a second, because none of its calls was sampled

Found by: running `SurgeTest` and `SurgeFailoverTest` over many more seeds than the suite has.

**How it showed.** A slowed vat's queue passed its bound of 1,500 in 8 of 200 seeds, with up to 2,216. The other test had up to 1,869 frames under way.

**Cause.** Samples fell evenly over a link's sequence numbers. Other frames use those numbers too, so one source's calls could miss every sample for long. No credit then narrowed its window, or the window lapsed and doubled.

**Fix.** Each source's calls to a kernel are numbered by themselves, in memory. No row or packet changes.
Both peaks are now under 810, over 200 and 100 seeds, and the tests keep their bounds.

| Other option | Why not |
|---|---|
| Derive a larger bound | My first plan. Those gaps have no useful bound. |
| Keep the number in the connection's row | A quiet connection has no row, and would need a write for each call. |

**Cost.** 4 KiB for each kernel.

**Test.** `SurgeTest`, with seeds 23 and 138.

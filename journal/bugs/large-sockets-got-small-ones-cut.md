# Two large sockets got small ones cut

Found by: an independent test on real nodes.

**How it showed.** Two sockets each left 64 MiB of results unawaited, beside 500 idle ones. A third was cut at 622 stubs, for "its budget of 260 KiB". A fourth lost 2,416 of 3,000 awaited results to `ResultGone`.

**Cause.** Once the total was full, each session's limit was an equal share, among idle sessions too. The large ones forgot only until the total fitted, so it stayed at the brim, and whoever added the next byte got the tiny limit.

**Fix.** Past the total, the limit is half of what the holder of an average byte has, which is the sum of the squares over the sum. Idle sessions do not lower that, and the largest session is always above it.
An idle session needs up to a second to give way, so equal shares still apply once the total is passed by a quarter.

| Option | Verdict |
|---|---|
| Count forgettable results apart, under a lower mark | It needs a second count in every slot, and still a rule for who forgets. |
| Divide only among sessions that hold something | An idle session holds a stub. |
| The average byte alone | By calculation, 500 sessions that grow at once could each take 3.8 MiB before the two gave way. |

**Still open.** A lone socket that awaits more results at once than its budget holds still loses some: 45,308 of 100,000 results of 1 KB. `capnweb` writes every call before the first pull, so the node cannot tell those from unawaited ones.
Reading ahead for pulls needs memory for every call in between. Leaving results in the kernel until they are pulled needs a new request. Neither was built.

**Tests.** `CallerMemoryTest`. `GatewayMemoryIT.resultsThatAreAwaitedTogether*` is expected to fail.

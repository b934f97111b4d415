# One huge POST failed its token's other POSTs

**How it showed.** With a heap of 128 MiB, a POST of 9 MiB got 502, and so did all that were waiting beside it, though they ran. Its caller is told to repeat a keyed 502, and so did that for ever.

Found by: an independent tester (a model), on real nodes.

**Cause.** A node does not read a request that is over four of its largest values, and ends that client's session. A token's POSTs share one session.

**Fix.** The gateway itself refuses a request that is over three such values, which no kernel with the same heap would take. The answer is 422, `TooLarge` and `NOT_RUN`.

**Cost.** None, if all nodes have the same heap, as the manual asks.

**Test.** `GatewayMemoryIT.aKeyedPostLargerThan*`.

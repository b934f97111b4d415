# A keyed POST that was too large was told to try again for ever

**How it showed.** A keyed POST of 9 MB to a node whose largest value is 8 MiB got 502 and `UNKNOWN` at every attempt. No release did this.

Found by: an independent tester (a model), on real nodes.

**Cause.** The [fix for a result that had grown too large](keyed-retry-said-not-run.md) took every `TooLarge` for an unknown outcome.

**Fix.** The node asks the key's shard. If the key is unused, the answer is 422 with `NOT_RUN`, and otherwise 410 with `UNKNOWN`. Trusting the node's own refusal would have been wrong after an attempt on a node with a larger heap.

**Cost.** That refusal waits for the key's shard. An earlier attempt that has not reached the shard yet is not seen, so the 422 [later became a 413](refused-attempt-spoke-for-its-key.md).

**Test.** `GatewayMemoryIT.aKeyedPostPastTheLimit*`.

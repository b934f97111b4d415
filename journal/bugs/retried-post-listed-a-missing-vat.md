# The retry of a keyed POST to a missing vat was listed as a failure that nobody had seen

**How it showed.** Every attempt got 404, and about a third of the retries also put `NoSuchVat` in `vatline failures`.

Found by: an independent tester (a model), on real nodes.

**Cause.** Each attempt looks its vat up, and a retry never uses that result. If the host that asked was also the key's shard, the result had not been passed to anyone either.

**Fix.** The shard waits for it in a step that does nothing.

**Cost.** That step, for each retry. A request that was refused with `KeyReused` or `KeyLost` could still list its missing vat, until [only a new key's vat was looked up](../design/cheaper-posts.md).

**Test.** `KeyLifetimeTest.theRetryOfAPostToAMissingVat*` and `aPostToAMissingVat*`.

# A keyed POST's failure was listed nowhere if its caller had gone

**How it showed.** `curl -m 2` with an `Idempotency-Key` timed out, and its call then failed. `vatline failures` never had it. With no key it did.

Found by: an independent tester (a model), on real nodes.

**Cause.** The key's host waits for the result and passes it on, and each counts as a look, though the host shows it to nobody.

**Fix.** The node that gives a caller the failure tells the key's host. If none has when the key expires, the host lists it, once, with the key. Listing it for each attempt that timed out would have listed one failure many times, also after a retry had collected it.

**Cost.** A message and a row for each keyed POST that fails. The operator sees the failure only once its caller can no longer collect it, by default after a day.

**Test.** `KeyLifetimeTest.aPostsFailureThatNoCallerWasGiven*`.

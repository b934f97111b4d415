# The retry of a keyed POST that had run was answered `NOT_RUN`

**How it showed.** In two ways. The promises in its result had since settled to over 32 MiB, and the retry got 422 with `TooLarge`. Or its token had been replaced by a narrower one, and it got 403.

Found by: an independent tester (a model), on real nodes.

**Cause.** The node took both types for refusals that every attempt would get.

**Fix.** `TooLarge` from a host has an unknown outcome. A token that may not reach the vat asks the key's shard, and gets 410 with `UNKNOWN` if its holder has used the key.

**Cost.** That 403 waits for the key's shard. A result that has grown past what can be sent [is now given again](results-that-outgrew-an-answer.md).

**Tests.** `PlainCallTest` (since renamed or removed), `KeyLifetimeTest.aNarrowerToken*`.

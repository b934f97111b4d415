# `abandon` ended a worker of a surviving service

Found by: an independent test of `abandon` on real nodes.

**How it showed.** Workers that had started while their service's shard was down ended with `Abandoned`.

**Cause.** A worker asked to join only once, and that request was lost with the shard.

**Fix.** It asks again each second while it gets `Abandoned`. The worker of a lost service still ends, once the name has gone.

**Test.** `ServicesAfterALossTest.aWorkerThatStartedDuringTheOutageServesAfterIt`.

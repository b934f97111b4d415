# `once` refused a true retry if the crash had broken a promise that the first attempt passed

**How it showed.** A process passed the result of a call that needed its own callback, and died before it had answered that. The payment ran. Its successor ran the same code, and got `KeyReused` and `NOT_RUN`.

Found by: an independent tester (a model), on real nodes.

**Cause.** Promises are compared by what they settle to. The first attempt's failed with its process, and the retry's succeeded.

**Fix.** An earlier process's promise that has failed with its outcome unknown matches the retry's promise in the same places. If it fails in another way, only during the comparison, or inside a set of alike items, a difference is reported as that failure, with the outcome `UNKNOWN`.

**Cost.** Another request that differs only in such a promise gets the first one's result.

**Tests.** `OnceTest.aRetryIsAnsweredThough*` and `ifItBreaksOnlyDuringTheRetry*`.

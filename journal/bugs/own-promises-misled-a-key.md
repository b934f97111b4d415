# Three more promises of its own misled a key

Found by: an independent test of an earlier fix.

**How it showed.** A true retry got `NOT_RUN` if its block decided a new promise, or if its promise had failed with another message. Another request got the first's result if it differed in the order of a map that its promise was forwarded to.

**Cause.** A resolver and a failure counted as exact. A forwarded promise counted as its settled value, which does not say which orders matter.

**Fix.** Those two are not exact. A forwarded promise counts as what it leads to, and every order in a vat's value counts.

**Cost.** Those retries get `UNKNOWN`.

**Test.** `DecidedPromisesTest.aRetryWhoseBlockMakesAndDecidesThePromiseIsNotCalledAnother`, `aRetryWhosePromiseFailedWithAnotherMessageIsNotCalledAnother`, `theOrderOfAForwardedMap*`.

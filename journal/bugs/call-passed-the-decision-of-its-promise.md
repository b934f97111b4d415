# A call passed the decision of a promise that it used

Found by: an independent check of the record, with killed clients.

**How it showed.** A client resolved a promise, and passed it in a call, which was confirmed. The client died, and the vat saw `ResolverDropped`. A keyed call on such a promise never ran, and its retries got `UNKNOWN`.

**Cause.** The decision was held behind a keyed request on its value. Later work was lined up by the resolver's name alone, so a use of the promise passed it.

**Fix.** A use of a promise waits for the decisions of it that came before.

**Cost.** Such a call waits as if it had passed the value itself.

**Test.** `EarlyRequestsTest.aCallIsNotConfirmedBefore*`, `aRequestIsNotSentEarlier*`.

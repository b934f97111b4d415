# A call passed the decision of a promise that it used

Found by: an independent check of the record, with killed clients.

**How it showed.** A client resolved a promise, and passed it in a call, which was confirmed. The client died, and the vat saw `ResolverDropped`. A keyed call on such a promise never ran, and its retries got `UNKNOWN`.

**Cause.** The decision was held behind a keyed request on its value. Later work was lined up by the resolver's name alone, so a use of the promise passed it.

**Fix.** A call on a promise, or a keyed request that passes it, waits for the decisions of it that came before. At first a plain call that passed it waited too. An independent test then hung a program in which that call settled what the decision waited for, so that case is a known issue.

**Cost.** Such a call waits as if it had passed the value itself.

**Test.** `OnceWaitsTest.aConfirmedCallKeepsAnArgumentThatWasDecidedAfterIt`, `aRequestIsNotSentEarlier*`.

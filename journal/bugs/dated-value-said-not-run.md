# A true retry with a service's reply was called another request

**How it showed.** `once` passed the promise of a service's JSON reply. Its retry, with the same reply, got `KeyReused` as `NOT_RUN`, though the payment had run. So did one whose promise held an equal map in another order.

**Cause.** A vat's promise counts as its value's bytes. Those had gained dates and writers' names after the value, and the fingerprint said that it was exact.

**Fix.** The client leaves those notes out, which also matches the keys that 0.4.0 saved. A value with a record, a set or a map can have other bytes, so it makes a difference `UNKNOWN`.

**Cost.** Another request with such a promise gets `UNKNOWN` too, where it got `NOT_RUN`.

**What is left.** A session does not parse values. If it finishes an [early request](../design/early-requests.md) for a client that has died, the notes count, and the retry gets `UNKNOWN`. A client of 0.4.0 still counts them, so if its request passes a promised value, the session makes a difference `UNKNOWN`.

**Tests.** `PromisedValuesTest` and `RulesTest.anEarlierClientsRetry*` (since renamed or removed).

Found by: an independent test of the clients, by a model.

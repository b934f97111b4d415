# A true retry with a decided promise was called another request

**How it showed.** Each attempt at `once` made a promise, and decided it first with a lookup, a forwarded promise or one unpublished object. The retry got `KeyReused` as `NOT_RUN`, though the payment had run. After a restart it got `UNKNOWN`.

**Cause.** Such a decision had no lasting name, so the promise counted as itself, and the fingerprint still said that it was exact.

**Fix.** `OutcomeHasher` follows a decision to all that it leads to, and the request waits for the lookups in it. If any of it is unknown, or may be new each time, a difference is `UNKNOWN`.

**What is left.** A request does not wait for a forwarded promise, since its own call may be what settles that. A promise inside a vat's value counts as its name, and saved keys fix that arithmetic. Both retries get `UNKNOWN`.

**Tests.** `DecidedPromisesTest`. The marked ones show what is left.

Found by: an independent check of clients' records, by a model.

# A 422 with a plain text body was not a refusal

**Found by** an independent test of services and their workers.

**How it showed.** The call failed with `UnreadableResult`, as `UNKNOWN`.

**Cause.** The body was parsed before the status was looked at.

**Fix.** A 422 whose body cannot be read is a bare `Refusal`.

**Test.** `HttpPosterTest.aRefusalNeedsNoJson`

# A settled promise of nothing was posted as a Java object's fields

**Found by** an independent test of clients and connectors.

**How it showed.** `Promise.of(Optional.empty())` reached the address as `{"value":null,"settled":true}`.

**Cause.** Such a promise is decoded as `Promise.done()`, which Jackson wrote as a bean.

**Fix.** The poster unwraps it, at any depth. Every other value without a reference is decoded as plain data.

**Test.** `HttpPosterTest.aSettledPromiseOfNothingIsPostedAsNull`

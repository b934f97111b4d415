# A POST that curl or Java sent again ran twice

**How it showed.** The connection dropped after a POST with no key had run. curl and `HttpURLConnection` sent it again by themselves, and the caller saw one 200.
A browser's second copy could also get 401 or 503, which say that nothing ran. A key on a batch was ignored.

**Cause.** Only requests with `Origin` were redirected to an address that works once. A refusal that came before the ticket's check knew nothing of the first copy.

**Fix.** Every POST with no key is redirected, as the manual said. No header tells which clients and proxies never resend, so none is exempt. The redirect's body says what to do.
Its address names the path's last part, because Java resolves a bare query wrongly. A 401 or 503 for a ticket that is unchecked becomes 502 with `UNKNOWN`. A batch with a key gets 400.

**Cost.** Callers that send no key must follow redirects, and pay a round trip, two commits and a second upload. Keyed POSTs are as before.

**Tests.** `WebPortIT.aPostWithNoKeyRunsOnlyAtAnAddressThatWorksOnce` and `aKeyOnABatchIsRefused`. The HTTP clients of the tests, the audit and the benchmarks now follow redirects.

Found by: an independent review of cedfcb98, by models.

# Posts tried only the first address of a host name

**Found by** an independent test of services and their workers.

**How it showed.** With the first of a name's two addresses down, all 20 attempts were `Unreachable`.

**Cause.** The JDK's HTTP client takes the first address, and has no way to be given another.

**Fix.** Posts use Apache HttpClient, which tries each. Its retries, redirects, cookies and compression are off.

**Test.** `HttpPosterTest.eachAddressOfANameIsTried`

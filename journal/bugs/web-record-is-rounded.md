# A record from the web was silently changed by its constructor

Found by: an independent test of the clients and the web port.

**How it showed.** A POST sent 10.999, the vat paid 10.99, and the status was 200.

**Cause.** The check that a constructor changes nothing was skipped for JSON.

**Fix.** JSON is checked too. Only a decimal's scale may change, since JavaScript's numbers have none.

**Cost.** A constructor can no longer tidy web input, as by trimming it. The method must.

**Tests.** `ResultsAcrossVersionsTest.aConstructorMayRescale*`, which replaces a test that demanded the fault.

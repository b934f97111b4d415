# A client hung for good when one call passed very many settled results

**How it showed.** A call with a list of 270,000 settled promises was never sent, and nor was any later call.

Found by: an independent tester (a model), on real nodes.

**Cause.** Each needs two fresh names, and the client waited until it had them all. The kernel lends at most 524,288 at a time, and more only as those are used.

**Fix.** The results are given to the kernel one by one, as names allow.

**Cost.** None.

**Test.** `ManyResultsTest`.

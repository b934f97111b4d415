# Releasing an argument broke a call that was already queued

**How it showed.** A client's method used its argument and released it. A second call with the same argument worked if it arrived later, and failed with `IllegalStateException` if it had arrived already.

Found by: an independent tester (a model), on real nodes.

**Cause.** All copies of a reference share one handle, and `release` ended it under the queued call.

**Fix.** A handle counts the queued calls that bring it, and is not released while there are any. A call also brings the references inside its arguments' settled promises. The first fix missed those, as a model that read the code found.

**Cost.** None.

**Not a bug.** The tester also saw that a settled promise for the released object is refused. It stands for that reference, and keeping the object for it would make `release` of an awaited result do nothing.

**Test.** `OwnObjectsTest.releasingAnArgument*` and `releasingAnArgument*`.

# A worker that released an argument failed other calls for good

**Found by** an independent test of clients and connectors.

**How it showed.** Of 200 calls with the same reference, about 170 failed without an attempt.

**Cause.** All copies of a reference share a handle, [as for published objects](release-broke-a-queued-call.md). Jobs come in a result, so nothing counted them.

**Fix.** A worker borrows the handles of a batch as it arrives, of each job until it is reported, and of each answer until it is sent. A release waits for the last loan, and counts only if every call that brought the reference asked for it.

**Test.** `WorkersTest.anArgumentIsReleasedOnlyOnce*`

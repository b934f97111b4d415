# Many ignored calls that failed were counted as one

Found by: a reading of the journal.

**How it showed.** Fifty ignored calls returned one promise, which failed. `failures` counted one for each kernel.

**Cause.** One watcher, or one held frame, stands for all the ignored results in a place.

**Fix.** From version 5 on each counts them, and a watcher's answer carries the count.

**Test.** `IgnoredResultsTest.ignoredCallsThatReturnOnePromise*`.

# Answers waited a minute for each retry

Found by: an independent test of clients on real nodes.

**How it showed.** Three held retries of `once` delayed an unrelated answer for 180 s, where the manual says a minute.

**Cause.** One clock timed the oldest answer, and began again for the next. So did the clock of first requests.

**Fix.** Each piece of work keeps the time at which it came.

**Test.** `EarlyRequestsTest.severalRepeatsShareThatMinute` (since renamed or removed).

# A forwarded answer passed a held request

Found by: an independent test of clients on real nodes.

**How it showed.** A method returned its own promise, and forwarded that to a stage. The stage's task sent a `once` that had to wait, and completed. The caller was told "booked", and a crash lost the booking.

**Cause.** A decision counted as an answer only if a method had returned that very promise.

**Fix.** The client no longer traces how an answer depends on a promise. [Any promise that was used before an answer](../design/early-requests.md) may complete it.

**Test.** `AnswersFollowSendsTest.anAnswerFollowsARequestHoweverItDependsOnALaterDecision`.

**Later.** [`once` now waits in its caller](../design/once-waits.md), which ended held requests and replaced their tests.

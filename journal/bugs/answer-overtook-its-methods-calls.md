# A worker's answer overtook the calls that its method had sent

**Found by** an independent test of the [fix for slowed workers](slowed-client-silenced-its-worker.md), on real nodes. No release did this.

**How it showed.** A method sent a booking to a slow vat, and returned. Its process was killed. All 1,200 calls succeeded, and 46 bookings never ran.

**Cause.** Any exchange without references went ahead of the session's other requests, also one with reports. So the service saved an answer while the booking was still in the process, and made no other attempt.

**Fix.** Only an exchange that reports nothing goes ahead. That is enough to show that the worker is alive.

**Test.** `WorkersTest.anAnswerDoesNotOutliveTheCallsThatItsMethodSent`

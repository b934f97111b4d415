# A session was cut for results that it had read

Found by: a test of services, after a change of pacing.

**How it showed.** With a hard cap of 128 KiB, a worker ran a batch of 150 KB. Its report ended it with `ConnectionCut`, and the service stood still.

**Cause.** A client acknowledged events at the end of a packet, so the requests before that were judged as if they were unread.

**Fix.** The acknowledgment goes first.

An independent test then cut a client that only answered calls, under a cap of 4 MiB: up to 8 MiB of those were put on their way to it. That window is now at most half the cap.

**Test.** `WorkersTest.callersThatAreEachWithinTheHardCap*` and `SmallCapTest`.

# One address that stalled in its replies held up a node's other services

**Found by** an independent test of the [bound on replies](service-replies-filled-the-heap.md), on real nodes. No release did this.

**How it showed.** 64 replies of one service stalled after 9 kB. Another service's call, which was answered at once with 10 kB, took 119 s.

**Cause.** A reply of unknown length reserves a MiB, and all services waited for that memory in one line.

**Fix.** Each service has its own line. The memory is now a sixteenth of the heap, and half of it is kept for services that hold none.

To let every such service read a reply, whatever is free, would leave the heap without a bound. To reserve bytes only as they come could leave all replies half read.
So others can still wait while one service for each 32 MiB of heap stalls, which `HttpPosterTest.manyServicesWhoseRepliesStall*` shows.

**Test.** `HttpPosterTest.aServiceWhoseRepliesStallLeavesRoomForAnother`

# One address that stalled in its replies held up a node's other services

**Found by** an independent test of the [bound on replies](service-replies-filled-the-heap.md), on real nodes. No release did this.

**How it showed.** 64 replies of one service stalled after 9 kB. Another service's call, which was answered at once with 10 kB, took 119 s.

**Cause.** A reply of unknown length reserves a MiB, and all services waited for that memory in one line.

**Fix.** A reply of over 8 KiB is read into a file, and takes memory only once it is whole. So no address decides how long memory is held. Each service also has its own line. The memory is now a sixteenth of the heap, and half of it is kept for services that hold none.

To let every such service read a reply, whatever is free, would leave the heap without a bound. To reserve bytes only as they come could leave all replies half read.
The lines alone were tried first, but one stalled service for each 32 MiB of heap still held up the rest.

**Test.** `HttpPosterTest.aServiceWhoseRepliesStallLeavesRoomForAnother` and `manyServicesWhoseRepliesStall*`

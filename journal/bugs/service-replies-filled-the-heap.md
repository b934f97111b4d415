# A service's HTTP replies filled the heap of one node after another

**Found by** an independent test of clients and connectors.

**How it showed.** 1,000 posts at once, with replies of 900 kB, ended a node of 512 MiB in four seconds, and then the next leader.

**Cause.** Each reply was read whole and kept until it was reported. The only bound counted one service's calls.

**Fix.** A node has two budgets, each for all its services. With only one, calls could fill it, and their replies could never be read.

- `CallMemory` limits the calls that are taken. A worker stops once it has as much as is free, so a service that hangs leaves room for others.
- `ReplyMemory` limits what is read past a reply's first 8 KiB, until the service has saved it. The rest waits in a file, [in its own service's line](stalled-replies-held-up-other-services.md). That wait is the node's own, so it extends the attempt's timeout. An error's body is never read past that size.

**Test.** `HttpPosterTest.aLargeReplyWaits*` and `CallMemoryTest`

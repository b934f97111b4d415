# Idle workers waited in the kernel that their service had left

Found by: an independent test of moves and lost kernels.

**How it showed.** A service with Java workers moved while it had no calls. When the old kernel went down, however much later, the service served nothing, though it, its workers and its callers were all elsewhere.

**Cause.** Idle workers wait for one shared promise, and a promise stays in the kernel that made it. The queue also gave that promise to workers that asked after the move. A feed did the same to its reads. Posts are made by the same workers.

**Fix.** The host that records a service's move sends it `describe`, which release 0.4.0 knows too. A queue that finds its promise left behind settles it, so the workers ask again and get a new one. That works for workers of 0.4.0 as well. A feed's next `read` makes a new promise, and forwards the old one to it.

Heartbeats from idle workers would cost commits for ever, and would not help older clients.

**Still open.** A feed's `read` that was already waiting needs the old kernel for its one answer. No host knows which of a vat's tables are feeds, and the only way to make a reader ask again is an empty or failed answer, which programs do not expect.

Since this fix, that read also needs each later kernel in which the feed was read, because each promise is forwarded to the next. To resolve each directly, `Feed.Head` would have to keep them all, and release 0.4.0 reads that row too.

**Test.** `MovedQueuesTest`.

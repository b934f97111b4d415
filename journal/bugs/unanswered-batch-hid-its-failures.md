# A batch that was never answered hid its failures

Found by: an independent test of 0.6.0, on real nodes.

**How it showed.** A `POST /calls` had twelve calls that threw and one slow call, and its caller gave up. When the keys expired, four
failures were listed. The other eight left no trace.

**Cause.** Each call told its key's host that its failure had been shown as soon as its own part of the answer was ready. The answer leaves
only when all parts are, and not at all if the node has no room for it.

**Fix.** That word is sent when the whole request has its answer. A single POST takes the same path.

**Test.** `UnansweredBatchIT`.

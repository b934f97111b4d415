# Unread stories and polls ran a node out of heap

Found by: an independent test of 0.6.0, on a real node.

**How it showed.** Readers with valid tokens asked for a story, or polled a subscriber, and read no answer. The text grew sixfold as JSON.
With 512 MiB and 16 tokens the node ended after about 120 requests. With 128 MiB, 25 requests for a story or 11 polls were enough. The
same node outlived 320 POSTs with answers as large.

**Cause.** Only a call's result asked whether unread answers had room for it. The other two were counted once they had been built. Holding
their session back came too late, since 8 MiB of results were already on their way.

**Fix.** All three measure their JSON first, and build it only if there is room. A story then gets 503. A poll is halved until it fits,
since 64 batches may never fit a small heap, and a reader that was always refused would never get on. Polls also take their turn at
unfolding large values, as results do.

**Not tried.** The body of a post to a service is still built without asking. A service's concurrency bounds how many there are.

**Test.** `UnreadAnswersIT`.

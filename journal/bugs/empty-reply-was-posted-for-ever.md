# A call that got a 204 with a framing header was posted for ever

**Found by** an independent test of services and their workers.

**How it showed.** 25 posts in 12 s, and the lane never went on.

**Cause.** The JDK's HTTP client throws on such a reply, which counted as none.

**Fix.** [The new client](posts-tried-one-address.md) ends a 204 at its head.

**Test.** `HttpPosterTest.aReplyWithNoContent*`

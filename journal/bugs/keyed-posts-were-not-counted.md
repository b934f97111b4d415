# Keyed POSTs counted against no connection

**How it showed.** With a hard cap of 4 MiB, 40 keyed POSTs of 1 MB each were all taken in and held behind promises. With no key, the session was slowed after six.

Found by: an independent tester (a model), on real nodes.

**Cause.** A host passes its caller's charge on with one of its sends, and that was the first. Here the first is a small lookup, or the start of the chain.

**Fix.** The last send of a host's turn carries the charge.

**Cost.** A backlog of keyed POSTs now slows its token's session.

**Test.** `PacingTest.keyedPostsCountAgainstTheirSession*`.

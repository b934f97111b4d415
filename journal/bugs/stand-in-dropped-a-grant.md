# A reused key took a token's limits off its lookups

**How it showed.** A named session sent `once` on an unresolved promise, and used the key again for a block that began with a lookup. Its next lookup waited for that promise, and then found a vat that its token may not reach. No release had this.

Found by: an independent tester (a model), on real nodes.

**Cause.** The repeat's target was the host, which got a [stand-in](call-overtook-a-repeat.md). Only a call that is sent straight to a host carries the client's grant, and a host takes one with none for a vat's.

**Fix.** A host never gets a stand-in.

**Cost.** None. A true repeat's first request went straight to the host too, so there is nothing to wait for.

**Test.** `OrderBehindRepeatsTest.aKeyThatIsReusedForALookup*`.

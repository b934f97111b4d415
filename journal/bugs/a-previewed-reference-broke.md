# A reference that a client was shown could break, though its object survived

Found by: a model that compared the journal's admitted costs with the promises.

**How it showed.** Under `spread`, a client was shown a reference before its own kernel had committed it. That leader was lost, and the sender abandoned. Calls on the reference then failed with `Abandoned`, and so did those on a copy that the client had held before.

**Cause.** References were [previewed](../design/previewing-references.md) to save a round trip, and this outcome was accepted as its price.

**Fix.** A kernel previews only plain values. A client ignores a reference that a node of 0.4.0 previews, so either side's upgrade is enough. The client no longer holds back or rewrites requests.

**Cost.** Under `spread`, a result from another region that is a reference takes one more round trip, and so do the results just behind it. In `SpreadTest` a reference and a call on it take 240 to 260 ms, and took 160 to 180.

**Tests.** `LostPreviewTest.aReferenceToASurvivor*` and `aCopyThatTheClientHeldBefore*`, and `PreviewsTest.aReference*` (since renamed or removed).

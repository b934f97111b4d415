# `once` on a vat waited for a directory that was cut off

**Found by** an independent test of the [fix for `once` on a service](once-on-a-service-said-not-run.md), on real nodes. No release did this.

**How it showed.** A client had looked up vats in its own region. While another region was cut off, keyed calls on some of them waited, and so did the later calls on those.

**Cause.** The first keyed request looked each name up again, to learn whether it was a service's. The name's shard can be in any region.

**Fix.** The extra lookup goes just before the program's own, so both are answered in one round trip. For a lookup that a block returns, it goes just after the block.

**Cost.** The directory answers two lookups for each one that a Java client makes outside a block, or returns from one. An answer that says whether it is a lane would end that, but older nodes could not give it.

**Test.** `OnceWaitsTest.onceDoesNotWaitForTheDirectoryOnceItsVatHasBeenFound`.

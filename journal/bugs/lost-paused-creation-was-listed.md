# A paused creation was listed in a lost kernel just after `abandon`

**Showed.** For under three seconds after `abandon` had finished, 12 of 120 paused creations were listed in the lost kernel that they had been moved to, in 2 of 2 runs on real nodes. No release has this.

**Cause.** The repair frees only the names of built vats. A held vat's name is freed by its builder's answer, which comes a little later.

**Fix.** Once the repair is over, a list waits for that answer if the vat's kernel is lost. Freeing the name in the repair would let the late answer meet a new vat of that name.

**Test.** `HeldOrdersAfterALossTest.oneThatWasMovedToALostKernelIsNotListedThere`.

Found by: an independent test.

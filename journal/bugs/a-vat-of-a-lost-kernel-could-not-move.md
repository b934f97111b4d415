# A vat that a lost kernel had made could never move again

**How it showed.** Each move failed with `MoveFailed`, so the vat's kernel could not be retired.

Found by: a review of the project's known faults.

**Cause.** A move settles once the vat's birth kernel has recorded it.

**Fix.** From cluster version 5, a [stand-in](../design/standing-in.md) records it. The random runs now demand that every retirement ends after a loss.

**Tests.** `LimitsOfAbandoningTest.aVatThatALostKernelMadeCanMoveAgain`, `EscapedVatsTest.anEscapedVatMovesOnWhileItWaitsAndLeavesNoRowWhenItEnds` and `DrainsAfterALossTest.aDrainRetiresAKernelThatHasAVatWhichALostKernelMade`.

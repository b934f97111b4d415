# `abandon` broke survivors' promises for a vat that had left the lost kernel

**How it showed.** A vat waited for a survivor's promise, and moved. Its birth kernel, or the one where it began to wait, was then abandoned. It was told `Abandoned`, though the promise later had a value.

Found by: a test of moves before a loss.

**Cause.** An answer goes to the kernel where the vat watched, and from there by way of its birth kernel. The survey failed every wait whose way had either of those.

**Fix.** From cluster version 5, a [stand-in](../design/standing-in.md) takes the birth kernel's place, and an answer for a lost kernel goes straight to the vat that it names.
If the answer is lost already, or only the lost kernel knew whose it was, the survey has the vat watch again.

**What remains.** A result that its caller only awaited has no place. Nobody can be asked again, so it fails as `UNKNOWN` unless [a survivor still has its answer](abandon-discarded-the-only-answer.md).

**Tests.** `EscapedVatsTest` and `LimitsOfAbandoningTest.aVatThatALostKernelMadeStillHears*`.

# `abandon` discarded an answer that a survivor still had

Found by: a test of moves before a loss.

**How it showed.** A vat awaited a survivor's result, and left a kernel that was then lost. The answer set off toward that kernel. The vat was told `Abandoned`, though the answer still lay in the survivor's outbox.

**Cause.** Abandoning a kernel empties the outboxes for it. A result that is only awaited has no place, so nobody could be asked again.

**Fix.** From cluster version 5, a kernel keeps the outcomes that it discards before its first repair. The next survey has each sent to the vat that awaits it, in place of the failure, or dropped.
The survey decides, and not the kernel, since the lost kernel may have passed the answer on without acknowledging it.

**Cost.** One row for each such answer, until that survey.

**Later.** 0.6.0 [drains the links first](../design/abandoning.md#draining-before-repairing), and keeps answers with references too.

**Tests.** `EscapedVatsTest.anEscapedVatGets*`.

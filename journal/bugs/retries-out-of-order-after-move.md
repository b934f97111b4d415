# Retried failures ran out of order after a move

**How it showed.** After a move to a kernel with a lower number, `failures --retry all` ran the later failure first.

**Cause.** Failures were sorted by id, whose high bits are the kernel.

**Fix.** They are sorted by time and then id. A failure has its vat's time, which after a move is later than any that it had before, whatever the target's clock says.

**Cost.** `now()` gains up to a millisecond at a move, until the kernel's time has caught up.

**Test.** `RetriedFailuresTest`.

Found by: an independent review of cedfcb98, by models.

# A deposit that a full vat refused was not refunded

Found by: an independent test of ordinary programs, which read the manual's samples.

**How it showed.** `OverQuota` had the certainty `THREW`. The ledgers of the manual, the template and the examples refund only what surely took no effect, so they lost the money or kept it in doubt.

**Cause.** Every turn that broke a rule counted as having run. A program could not mend that by testing the type: a deposit that took effect can pass on another vat's `OverQuota`.

**Fix.** The call that a full vat refuses fails as `NOT_RUN`. It is undone whole and is never kept for a retry. Passed on, it turns into `THREW` like any other. No program needs to change.

**Test.** `UnboundedStorageTest.aCallThatAFullVatRefusesIsSafeToRefund`.

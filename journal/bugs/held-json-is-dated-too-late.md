# JSON that waited in the gateway skipped its migration

Found by: an independent test of the fixes for [records without their types](../design/untyped-records.md).

**How it showed.** A call with 5 euros waited for another argument across a migration to cents, and paid 5 cents.

**Cause.** JSON was dated when the gateway sent it on.

**Fix.** It is dated when the gateway reads it.

**Tests.** `WebUpgradeIT.jsonIsReadAsWhatItWasWrittenFor`.

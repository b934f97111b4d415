# A result that JavaScript passed on was migrated as another record

Found by: an independent test of the fixes for [records without their types](../design/untyped-records.md).

**How it showed.** `bank.pay(bank.quote())` paid 50,000 cents for a `Quote` of 500, where `pay` takes a `Money` that has a migration. A missing component became zero, and a `Money` was refused as a `Quote`.

**Cause.** The gateway kept a result's form, which means nothing for another class.

**Fix.** The result is passed as JSON, as it is once awaited. It is refused if a migration came between its call and its passing.

**Tests.** `WebUpgradeIT.jsonIsReadAsWhatItWasWrittenFor`.

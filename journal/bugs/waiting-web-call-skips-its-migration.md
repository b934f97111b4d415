# A web call that waited across an upgrade skipped its migration

Found by: an independent test of the clients and the web port.

**How it showed.** A POST that had its 202 deposited 5 cents in place of 5 euros.

**Cause.** JSON was taken for the present form, whenever it had been saved.

**Fix.** JSON is dated, and read as what the program had then. [The design](../design/untyped-records.md) has the rest.

**Tests.** `UntypedRecordsTest.jsonIsRead*` and `WebUpgradeIT`.

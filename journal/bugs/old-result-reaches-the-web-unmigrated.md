# A promise that settled before an upgrade reached the web unmigrated

Found by: an independent test of the clients and the web port.

**How it showed.** Java read a quote as 500 cents. JavaScript was shown 5, and `bank.cents(bank.quote())` gave the vat 5 cents.

**Cause.** The gateway has no classes, so it showed the old form, and passed it on as a map.

**Fix.** A result that JavaScript asked for before a migration, and passes on after it, is refused. A vat that returns a settled promise returns the migrated value. [Some old records are still shown as they are](../design/untyped-records.md#what-it-does-not-end).

**Tests.** `UntypedRecordsTest.aSettledPromiseIsReturned*`.

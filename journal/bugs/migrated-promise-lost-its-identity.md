# A promise inside a result lost its identity after a migration

Found by: an independent test of upgrades, on real nodes.

**How it showed.** A vat kept amounts by promise, and got those promises back in a list. After an upgrade that migrated their record, it found none, and summed 0 for 600.
A feed whose entry had the promise of 90,000 records could not be read, since each read decoded them all, and passed its limit of memory.

**Cause.** A fix that was never released wrote such a promise as its migrated value, so that the web, which has no classes, would see the present form.

**Fix.** That fix is undone. A result may go to any holder, so its writer cannot tell whether the reader has classes. The web again sees the old form there, as in 0.4.0, which is a known issue.
A promise that is returned alone is still migrated, but only up to 256 KiB.

**Test.** `UntypedRecordsTest.aSettledPromiseInsideAResultStays*` and `aVeryLargeOne*`.

# A promise inside a result lost its identity after a migration

Found by: an independent test of upgrades, on real nodes.

**How it showed.** A vat kept amounts by promise, and got those promises back in a list. After an upgrade that migrated their record, it found none, and summed 0 for 600.

**Cause.** A fix that was never released wrote such a promise as its migrated value, so that the web, which has no classes, would see the present form.

**Fix.** That fix is undone. A result may go to any holder, so its writer cannot tell whether the reader has classes. The web again sees the old form there, as in 0.4.0, which is a known issue.

**Test.** `UntypedRecordsTest.aSettledPromiseInsideAResultStays*`.

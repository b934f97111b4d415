# A repeated rollback brought the bad version back

**Showed.** `vatline rollback` was run twice. The second went forward to the bad version and exited with 0, and a credit of 100 gave 200. A repeat of the
rollback that ended a trial changed every vat's version.

**Cause.** A rollback made the version that it left the previous one, and the end of a trial left the previous one as it was.

**Options.**
- Let the repeat succeed and do nothing. Rejected: an operator who meant to go one more step back would take that for done, and resume.
- Save whether the last change was a rollback. Rejected: it is a new saved form, and the numbers already say it.
- Refuse a rollback without `--to` whose target is newer than the running version. Chosen.

**Fix.** `Registry.revert` refuses that, and names the running version. A trial that ends becomes the previous version, so the same rule covers it.
`rollback --to` was always safe to repeat.

**Costs.** Going forward again, and going back after an ended trial, now need `--to`.

**Test.** `AfterARollbackTest.aRepeatedRollback*`. `TrustedRollbackTest` and `UnboundedStorageTest` went forward with a plain rollback, and now name the version.

Found by: an independent test.

# An export hid a record's form

**How it showed.** Rows in cents and rows in tenths of a cent looked alike, so a sum was 300 for a true 1,200. A key of nanoseconds, or with a tab, was a blob.

**Cause.** The form's tag was dropped, and a key's type was guessed from its bytes.

**Fix.** A later form is written as `@form`. A deployed program's keys are read by the types in its schema. A class-path program has none, so its keys are still judged by their bytes.

**Cost.** `export` reads the backup once more.

**Tests.** `ExportTest.aRecordsFormAndADeployedProgramsKeysAreShown`, `TableKeysTest`.

Found by: an independent review of cedfcb98, by models.

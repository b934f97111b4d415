# An export left out failures that were kept for a retry

**How it showed.** Five payments were in no table of an export, with no warning. `failures --retry` then ran all five.

Found by: an independent test of the operator's tools, on real nodes.

**Cause.** `CutReader` skipped them, since they do not run by themselves.

**Fix.** They have a table, `failures`. A stage in `calls` would have changed the sums of queries that are in use, and a failure may as well be dismissed.

**Test.** `ExportTest.whatIsKeptForARetryIsInATableOfItsOwn`.

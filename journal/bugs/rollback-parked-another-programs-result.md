# A rollback parked the steps that read another program's wider result

Found by: an independent test of upgrades, on real nodes.

**How it showed.** A desk read only the cents of another program's quote. After a rollback of its code alone, each such step was parked, since the quote had a `currency` and so did one of the desk's fields.

**Cause.** A component that a result's reader lacks may be from the reader's newer version. Every name in any version was taken for such a one.

**Fix.** A name counts only if some version has it in a place where the running one reads that class of record. Otherwise the newer version would skip it too, so there is nothing to wait for.
If one has, the step still waits: [results do not say which program wrote them](../design/values-with-no-fix.md#another-programs-result-after-a-rollback).

**Test.** `RemovedComponentsTest.aWiderResultIsParked*`, `norIsItIf*`, `norIfItIs*`, `itIsIfTheNewer*`.

# An exception could be renamed with no mark, and a refund was missed

Found by: a review of what the journal admitted.

**How it showed.** An upgrade renamed `Closed` and left out `@SavedAs`. A step that refunds on `failure.is(...)` then did not know a failure from before the upgrade.

**Cause.** Exceptions were no part of the check.

**Fix.** One that vanishes is a removal. If the program also stops looking for one and starts looking for another, even allowing removals is not enough.

**Cost.** Deleting an exception class needs `--allow-removals`.

**Tests.** `RenamedRefusalTest`, `RegistryTest.theCodeOfAVersionThatAReleaseChecked*`.

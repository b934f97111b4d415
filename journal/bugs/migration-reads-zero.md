# An object's migration read zero for a name that was never saved

**How it showed.** `record Before(long cents)`, where the field was `balance`, was accepted. The balance became 0 for good.

**Cause.** The check skipped the parts of earlier forms, and the reader filled in zero.

**Fix.** The upgrade is refused. If it was accepted earlier, the turn is parked and the value kept. A field that `Before` lists still starts
afresh, as the manual now says: giving it its old value would double the contents of a list that a migration moves elsewhere.

**Cost.** None.

**Tests.** `SleepingObjectsTest.aMigrationCannotTakeAFieldThatNoVersionSaved`.

Found by: an independent review of cedfcb98, by models.

# A true retry of the second release's key for a set of alike items got `UNKNOWN`

**Cause.** That release's hash counted such items in their order, and clients had stopped computing it.

**Fix.** From version 5 a request with such a set carries [that hash too](../design/comparing-requests.md). Version 4 has no room for it.

**Test.** `SavedKeysTest.aSetOfAlikeItemsInTheSameOrder*`.

Found by: a test of a folder that the second release saved.

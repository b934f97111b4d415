# A map's keys could not be migrated from strings

**How it showed.** `Map<String, Long>` became `Map<Id, Long>`, where `Id` had a migration from `String`. The upgrade was accepted, and every old object was parked.

Found by: an independent tester (a model), on real nodes.

**Cause.** A map of strings is saved as fields, which the reader took only for `String` keys.

**Fix.** It also reads them as keys that have a migration, a conversion to `String`, or an `Optional` around one of those.

**Cost.** None.

**Test.** `VersionsTest.aMapsKeysAreMigratedFromStrings`.

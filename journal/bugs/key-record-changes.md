# A change to a table's key record lost its rows

**How it showed.** A key record gained a `@Migration`, or a constructor that normalizes. The upgrade was accepted. `get` then missed a row with 500 in it, and each sweep paid that row again, since `remove` missed it too.

**Cause.** Keys are stored by position and are never converted. The upgrade check looked only at their components' types.

**Fix.** The schema has a key record's forms, and a fingerprint of its constructor or conversion with all of the program's code that it calls. A new form is refused. A new fingerprint is
refused unless removals are allowed. A constructor that only checks has none. A key that is read, and would not be written as the same bytes, parks the turn.

**Cost.** A harmless change to such code needs `--allow-removals`. A change inside a library that it calls is seen only by a scan. Each scanned record key is encoded once more.

**Tests.** `KeyChangesTest`.

Found by: an independent review of cedfcb98, by models.

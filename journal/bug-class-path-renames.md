# A field that was renamed on the class path read as zero

**How it showed.** It was read, and then shown by its test. A class-path program is changed by a restart, and nothing compares it with what it saved. A renamed balance was 0.

**Cause.** The reader kept the old field as unknown, and took the new one for an addition.

**Fix.** With unchecked code, an object is parked if it has an unknown field and lacks one that has no initializer. `@SavedAs`, an initializer or a migration lets it go on.

**Still open.** A renamed table starts empty, with its old rows kept. Its name is only in its rows' keys, so finding that out would take scans at each miss. Nothing could then say that a removal
beside an addition was meant, as `--allow-removals` does for a deployed program. For the same reason a renamed field that has an initializer starts from it, with its old value kept.

**Cost.** A program that removed one field and later added another must give that an initializer.

**Tests.** `VersionsTest.aFieldThatMayHaveBeenRenamedOnTheClassPathParksItsObject`, and `soDoesATable` and `andAFieldThatHasAnInitializer`, which are expected to fail.

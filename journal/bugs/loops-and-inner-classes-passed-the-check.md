# A loop with no round, and an anonymous class, got an empty table past the upgrade check

Found by: an independent test of the fixes to that check, on real nodes.

**How it showed.** A constructor newly put a limit in a table, and old objects let a payment pass it. In one upgrade the migration copied an empty map into the table. In the other the constructor's work was in an anonymous `BiConsumer`, and no migration was asked for.

**Cause.** Any loop counted as filling a field. And a call through a type of the JDK led to none of the program's classes.

**Fix.** A loop does not count for a field that every constructor is sure to fill. Making an object that has an outside type counts as running its public methods, as making a lambda does.

**Test.** The last three rows of `FirstValuesTest.aMigrationThatLeavesItUnsetIsRefusedUnlessThatIsMeant`.

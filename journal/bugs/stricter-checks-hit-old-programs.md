# Stricter checks of upgrades hit programs that had done nothing wrong

Found by: an independent tester (a model), on real nodes that held the releases' data. None of these was in a release.

| How it showed | Cause | Fix |
|---|---|---|
| A constructor had `cents = 500; cents += ...`, and a migration added to `cents`. After the nodes' upgrade a sleeper got 700 where its twin had 200. Another was parked, since a statement read a field that was still null. | The first assignment was [taken for an initializer](first-values.md), and run before the migration. | It is not, if it follows a use of a parameter or lies within the constructor's lines. |
| The first release's `EnumSet` was parked once its enum had been reordered. So was a map that had become an `EnumMap`. | That release did not tag sorted collections, so they looked like [a later version's order](rollback-lost-forms-orders-sharing.md). | The order is demanded only after a rollback or the removal of a component, and not if the first release made the last change. |
| A class-path object was parked under an unchanged jar, if its class had once lost a field and one of its tables was empty. | An object of a release [lists no tables](class-path-renames.md), so an empty one counted as new. | It is matched only with unknown rows, or a field of its own name. Every class-path object now saves the list, even an empty one, so that the two can be told apart. |
| A class that a release's second version had added could not have its constructor fill a field, or a record lose a component, with any flag. | All that the first version lacked counted as late. | A part is not late if the first version that has its parent has it too. Up to 12 versions or 4 MiB are loaded to tell. |
| A new record with a list inside was refused if the constructor read a number from it. | Any read counted as filling. | A call of an accessor for a simple value does not. |
| Adding or renaming an enum's constant, or renaming a field, changed another field's first value. | The fingerprint had ordinals and Java's names. | It has saved names. |

**Cost.** One byte in a class-path object that has no tables.

**What is left.** [Some constructors' first statements](constructor-with-no-parameters.md) cannot be told from initializers, and are refused. A sorted collection of the first release whose order has changed
is [judged by its program's history](move-parks-a-first-release-set.md) after a rollback or removal. An enum's ordinal still counts in an initializer that does more than wrap constants, and `--allow-removals` then passes it.

**Tests.** `FirstValuesTest`, `RollbacksTest.withNoRollback*`, `VersionsTest.aTableMayHaveTaken*` (since renamed or removed) and `SleepingObjectsTest.whatCameWithItsParent*`.

# Any migration let a table that the constructor fills stay empty

Found by: an independent test of programs and upgrades, on real nodes.

**How it showed.** An upgrade added a table of limits, which the constructor fills, and a migration of another field. Old objects had no limits, and a payment of 999,999 passed a limit of 1,000. A map did the same, and so did a field that the migration assigned on only some paths.

**Cause.** For a table or a field with an initializer, the check asked only whether the class gained a form. For other fields it asked whether the migration mentioned them.

**Fix.** The migration from each form must [assign or fill it on every path](../design/what-migrations-must-prove.md), and go on doing so in later versions.

**Cost.** An empty migration or `--allow-removals` no longer lets such a field start empty. That takes `--vouch empty:FIELD`. An upgrade that an earlier release accepted goes on as it did: nothing records whether its deployer meant the zero.

**Tests.** `FirstValuesTest.aTableThatTheConstructorFills*` and `aMigrationThatLeavesItUnset*`, `MutatedProgramsTest`.

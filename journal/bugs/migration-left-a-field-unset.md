# Any migration let a field that only the constructor sets start as zero

Found by: an independent tester (a model), on real nodes.

**How it showed.** An upgrade added `final long limit`, set from a constructor's parameter, and a migration of another field. It was accepted, and old accounts had a limit of 0 for good.
With no migration it was refused, with the advice to add one, though a migration cannot assign a `final` field.

**Cause.** The check assumed that a new migration sets every such field.

**Fix.** It follows the migration from each form that the cluster has run, and the program's code that it calls. If that never assigns or fills a field which is new or taken over, the upgrade is refused unless removals are allowed.
A newest migration with an empty body still lets fields start as zero, null or empty, since it can have no other purpose. That does not hold for a `final` field that is no collection.

**Cost.** More upgrades are refused. One that was accepted earlier goes on as it did, and so does the class path, since parking their sleepers would stop programs that meant the zero.
The gaps that this left, and both excuses, [were closed later](new-table-stayed-empty.md).

**Tests.** `FirstValuesTest.aMigrationThatLeavesItUnset*` and the three after it.

# A constructor's statements ran on old objects, out of order

**How it showed.** An upgrade added fields that only `Bank(long opening)` set. `single = 1000; daily = 5 * single;` gave an old account a `daily` of 0. `opened = balance` gave it its present balance,
and `bonus = grant()` added 500 to that. No fault or migration was needed.

Found by: an independent tester (a model), on real nodes.

**Cause.** Any assignment that used no parameter was taken for an initializer, as in the second release. Those run in the order of their fields, on the object as it is now.

**Fix.** An assignment that may be a statement, by its line or because it is out of its field's order, is judged by what it uses. With only constants and `final` simple values it gives what a new object gets, and still runs.
If it uses the time or the object in any other way, the upgrade is refused until a migration begins by assigning the field, and it then does not run.

Such an upgrade may have been accepted already, and on the class path nothing checks it. There an object is parked if the statement, or a method of its class that it calls, uses another field.
An `Optional` that surely only a constructor sets is left empty instead, as one that is set from a parameter is: the first release's manual advised such a field, and an independent tester (a model) found its sleepers parked.
Any other statement, such as `opened = now()`, goes on as it did. Parking those too would have stopped every sleeper of many programs that work.

**Cost.** More upgrades are refused. A sleeper is parked even where the other field happens to have the right value.

**Still open.** A constructor on one line that looks like the compiler's in every way, and has no initializer above it, compiles as initializers on the class's first line do. Its assignments run as those would.
The two class files differ only in one line's number, and neither says where its class begins. Counting both as unclear was built and taken out: it passes the test, but refused five correct upgrades
in `FirstValuesTest`, such as `long n = 2L * early` on its class's line, and would park the sleepers of such a program that runs now. A method on an earlier line would show some of these constructors, but not one that comes first.

**Tests.** `FirstValuesTest.anyOtherFirstValue*`. Line numbers are [no longer read](../design/upgrades-that-prove.md#first-values).

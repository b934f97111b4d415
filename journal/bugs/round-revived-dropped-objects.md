# A round of migrations revived dropped objects

**Showed.** A standing order and its schedule held each other, and the order was cancelled by dropping it. The next version started a timer in a migration.
`vats each --migrate` migrated the cancelled order, which then paid for ever, with no reference by which to stop it. It failed 3 of 3 times.

**Cause.** `MigrationWalk` called every object that had saved state. Cycles are collected only once an hour, and an object's rows are deleted 128 at a time.

**Options.**
- Follow references from the vat's first object. Rejected: it misses objects that only another vat or a client holds.
- Find garbage inside each vat. Rejected: a cycle can span vats, and the marks would have to outlast moves.
- Have a node search on the command's behalf. It would serve every role, but needs a new request, and so a new cluster version.
- Have the command search before each run. Chosen. An object that is dropped after that cut could as well have been migrated just before it was dropped.

**Fix.** `UnreachableObjects` empties what nothing can reach, including what a dropped object still holds while its rows are deleted. It breaks no promise.
The walk passes over an object that is emptied, or whose count is zero.

**Costs.** Each run reads the cluster's references once. Emptying objects needs an administrator, so the command of any other token stops if a cycle holds an
object in the round's vats.

**A bug of that fix.** A second independent test found that the command failed now and then beside an archiver, before it had printed the round's name. A search gives
way to each cut, and was repeated only if a leader had changed. The command now prints the name first, and repeats the search until its timeout. Skipping the search
when no class has a migration would need a new request. So `--no-search` lets an operator run a round during a long backup, with a kernel down, or with a `deploy` token.

**Left.** A search takes every object of a moving vat for alive, so a cycle in a vat that moves during the search can still be migrated.

**Test.** `DroppedObjectsInRoundsTest`.

Found by: an independent test.

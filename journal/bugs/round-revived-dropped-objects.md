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

**Moving vats.** A search takes all that a moving vat has or holds for alive, since its rows can be in two kernels. So a cycle in a vat that moved during
the search was still migrated. That was found by reading, and then shown in the simulator.

| Option | Verdict |
|---|---|
| Search until no vat moves | A large cluster always has some move, so rounds would be refused. |
| Search until no vat has moved in every search | It misses a cycle that spans two vats, of which each moves in another search. |
| Mark what is alive only because of a move, and search until each of the round's vats has once had no such object | Chosen. It needs no new fact from the kernels, and an unrelated move costs nothing. |

**Left.** By reading, rows that a moving vat changed in its last moment can be in neither kernel at the cut. A cycle that only they hold, in another vat, then counts as alive.

**Test.** `DroppedObjectsInRoundsTest`.

Found by: an independent test.

# An ended trial or a rollback blinded the next upgrade's check

**Showed.** A trial lacked a field, covered no vat, and was ended. The next version renamed that field with no `@SavedAs`, and was accepted, so a confirmed
hold of 100 read 0. In the same way a step's parameter went from `long` to `String`, and the saved step was parked. Each failed 3 of 3 times.

**Cause.** The history marks what the newest version lacks as removed, and forgets its steps and methods. The check excuses whatever is so marked,
though the running version was still writing it.

**Options.**
- Merge the running version into the history as if it were the newest. Rejected: that marks the later version's additions as removed, and the name of a
  removed component can never be used again, so going forward after a rollback would be refused.
- Check against the running version's own schema. Rejected: a migration may take a field that only an earlier version had.
- Compare constructors' work with the running version too. Not needed: the newest version has answered for the running version's objects, whenever they are made.
- Check a second time, against the history with the running version's parts restored. Chosen. The stored history stays as it was.

**Fix.** `Upgrade.problemsAfter` checks against `Schema.stillSavedBy(running)` whenever the running version is not the newest.

**Costs.** A removal that was rolled back needs `--allow-removals` again.

**Test.** `AfterARollbackTest.aFieldOf*` and `aStepOf*`.

Found by: an independent test.

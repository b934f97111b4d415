# A loop in a constructor had harmless upgrades refused

Found by: an independent comparison of upgrades with 0.4.0.

**How it showed.** A constructor opened two accounts in a loop, and each started a timer. Adding a table to the account's class then needed `--vouch`.

**Cause.** The loop's fingerprint took in all code behind each method that returns a value, even if the loop ignores that.

**Fix.** If it is the object's own, such a method counts only if it can change a field that the loop reads, or takes or returns a collection.

**Cost.** None.

**Test.** `ConstructorWorkTest.anyChangeToAMethodThatALoopCallsNeedsAVouch`.

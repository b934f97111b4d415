# After 256 rounds of calls and steps, a call that never ran failed as `THREW`

Found by: an independent tester (a model), on real nodes.

**How it showed.** A step watched and returned a call on a name that did not exist. After 250 rounds it saw `NOT_RUN`, and after 260 `THREW`, so its refund was skipped.

**Cause.** The call carried its loop's count of rounds. A kernel that only forwarded it took it for one tail call too many, and marked it as having run.

**Fix.** Only a tail call ends a run of forwarders.

**Cost.** None.

**Test.** `LongPathsTest.aCallThatNeverRanSaysSoAfterHundredsOfRounds`.

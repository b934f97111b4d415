# A snapshot sends a voter back to the gate

Found by: one of 100,000 seeds of `GateStormTest`.

**How it showed.** After an override, a voter said that it had restarted, and waited for a member that was down. It had not restarted.

**Cause.** Its log ended in entry 68 of term 5, which never committed. The new leader sent it a snapshot at entry 74 of term 4.
A replica reads its folder again after a snapshot, and `OpenReplica.recovered` skipped the gate only if the log was not behind what it
remembered. Positions are compared by term first, so the snapshot looked like a disk that had gone back.

It takes neither an override nor a change of members. A voter must have led for a moment, and be so far behind that it needs a snapshot,
while another voter is down. An override, or the return of that node, ends the wait and loses nothing.

**Tried.** Also skipping the gate if the log's index has grown mends that seed and the directed test. It was left out, since it changes
when a replica may vote, and was not tried against old disks.

**Fix.** The replica remembers where the snapshot ends that it is installing, and skips the gate if its log ends exactly there. That is a committed
position which its old log did not hold, so whatever the snapshot replaced never committed. No other disk is trusted that was not before.

**Tests.** `SnapshotOfAnOlderTermTest.theOtherTwoGoOn`, and seeds 61092868 and 720016572 in `GateStormTest`, fail without it.

# A snapshot sends a voter back to the gate

Found by: one of 100,000 seeds of `GateStormTest`. It is still open.

**How it showed.** After an override, a voter said that it had restarted, and waited for a member that was down. It had not restarted.

**Cause.** Its log ended in entry 68 of term 5, which never committed. The new leader sent it a snapshot at entry 74 of term 4.
A replica reads its folder again after a snapshot, and `OpenReplica.recovered` skips the gate only if the log is not behind what it
remembers. Positions are compared by term first, so the snapshot looked like a disk that had gone back.

It takes neither an override nor a change of members. A voter must have led for a moment, and be so far behind that it needs a snapshot,
while another voter is down. An override, or the return of that node, ends the wait and loses nothing.

**Tried.** Also skipping the gate if the log's index has grown mends that seed and the directed test. It was left out, since it changes
when a replica may vote, and was not tried against old disks.

**Tests.** `SnapshotOfAnOlderTermTest.theOtherTwoGoOn` and `GateStormTest.itRecoversFromThisStorm*` are expected to fail.

# What still stops cuts

**Found by** a reading of the manual against the size of cluster that is promised. All four are open. Each costs a gap in the archive or a second try, and none gives a wrong cut.
Each has a test that shows it. The options were worked through against the code, and none was built.

## An archiver's restart needs a full copy

To go on, an archiver needs the last cut's number, the full copy's, and the ends of both chains. Those are in the cut's object, which it cannot decrypt.

| Option | Why not |
|---|---|
| Give it the private key | Whoever took its machine could read the whole archive. |
| Store those in the clear, and append to the old chain from the last cut's marks | The store has no conditional put. The old archiver may still run, or its last put may land late, and replace a segment that every later cut needs. A restart would then risk cuts that cannot be restored. |
| Begin a new chain of the log on the old full copy | This is safe, and is the way forward. But a cut names one such chain, so it needs a new form of cut, and of pruning. Release 0.6.0 would see no cut that needs the old chain, and delete it. |

Replicas keep their logs for five minutes, so no option helps after a longer stop. `ArchiverChangesTest.anArchiverThatRestartsNeedsNoNewFullCopy`.

## No cut is made while a kernel is down

| Option | Why not |
|---|---|
| Use that kernel's last cut with the others' new one | The others may have taken its later calls, and have dropped the frames that it acknowledged. Money would be made or lost. |
| Use as much of its log as was copied | The same holds for what it committed after the archiver's last read. |
| Do that only if no other kernel's links show anything later | A client can carry a result from one kernel to another, which no link shows. |

The others' commits are still copied meanwhile, so the first cut after the outage has them. `ArchiverChangesTest.cutsGoOnWhileOneKernelIsDown`.

## A full copy starts again after two minutes without its store

The replicas keep the rows of its cut only while their reader gets on. Keeping them longer would [block backups](store-that-hangs.md), since a replica keeps one cut, and would pin its old files.
Spooling the rest to the archiver's disk needs room there for the whole cluster. `StoreTroubleTest.aFullCopyGoesOnAfterTheStoreHasFailedForMinutes`.

## A backup starts again if all of a kernel's replicas restart

[A change of leader no longer matters](an-election-restarted-a-backup.md) once the cut is confirmed. To outlive all the replicas, a cut must be on their disks, which [the design](../design/backup.md#a-cut-that-outlives-its-leader) weighs.
`CutTest.aBackupEndsThoughAKernelsOnlyReplicaRestartsFromALaterCheckpoint`.

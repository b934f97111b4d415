# A stalled checkpoint stopped a kernel

**How it showed.** One sync of the leader's checkpoint took a minute. Its kernel answered nothing meanwhile, beside two sound replicas.

Found by: an independent test of storage.

**Cause.** Only a write of the log counted as a stall. A full store holds commits back, so there was no such write.

**Fix.** A store that has been full for three seconds of one checkpoint counts as a stalled disk. A leader then hands over if another voter can lead, and a follower reports a hung disk.

**Test.** `StalledCheckpointTest.aLongStallBesideTwoSoundReplicasStopsNoCommitForLong`.

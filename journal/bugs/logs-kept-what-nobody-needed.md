# Logs kept what nobody needed

**How it showed.** Disks grew by 12 to 14% under an even load, nearly all of it logs. Memory outside the heap rose too.

Found by: the hour's soak.

**Cause.** Followers always kept 32 MiB of log, in segments of 16 MiB, with spares. A slow log took a quarter of an hour to reach that size after each rebuild. RocksDB's cache kept the blocks of deleted tables.

**Fix.** Followers keep old log only while a member is away. A slow log has short segments and no spares. Deleted tables leave the cache. See [the soak](../measurements/soak.md#the-cure).

**Test.** `LogGrowthTest.aSlowLogKeepsLittleMoreThanFollowsItsCheckpoint`, `LogGrowthTest.followersKeepTheLogOnlyWhileAMemberIsAway` and `RocksCheckpointTest.theBlocksOfDeletedTablesLeaveTheCache`.

# After `override map`, the audit log lacked changes that were in force

**How it showed.** Tokens were created and revoked while the map's third replica was down, and the first region was then destroyed. After the override the changes held, and `audit-log` listed none of them.

Found by: a model that read the code. A log that lacked two changes of tokens after an override had been seen once before, and this would explain it.

**Cause.** A leader after an override starts from the newest copy of the map that its node has heard of. Entries were only in the keepers' log, which was older.

**Fix.** Each version of the map lists the entries of its latest changes, and a leader that takes a copy adds them to its rows. An entry's key comes from its content, so none is listed twice.
Working the entries out from the difference between two maps was not taken: it cannot say who or when, or show a token that came and went.

**Cost.** The map grows by up to 32 entries of about 60 bytes, or 1,000 while only one of two regions has the log. Changes before those can still outlive their entries.
The list is at the end of the map's bytes, and absent if empty, so earlier maps and fingerprints are as they were.

**Tests.** `MapInTwoRegionsTest.theEntriesOfConfirmedChangesOutliveTheFirstRegionToo` and `theMapListsOnlyItsLatestChangesWhileItsThirdReplicaKeepsUp`.

# After `override map`, the audit log lacked changes that were in force

**How it showed.** Tokens were created and revoked while the map's third replica was down, and the first region was then destroyed. After the override the changes held, and `audit-log` listed none of them.

Found by: a model that read the code. A log that lacked two changes of tokens after an override had been seen once before, and this would explain it.

**Cause.** A leader after an override starts from the newest copy of the map that its node has heard of. Entries were only in the keepers' log, which was older.

**Fix.** Each version of the map lists the entries of its latest changes, and a leader that takes a copy adds them to its rows. An entry's key comes from its content, so none is listed twice.
Working the entries out from the difference between two maps was not taken: it cannot say who or when, or show a token that came and went.

**The first fix was too short.** It listed 32 entries, or 1,000 while only one of two regions had the log. In three regions, a keeper that missed more than 32 changes and was then the only one left still lost entries.

| Option | Verdict |
|---|---|
| A longer list | Any bound is passed in the end, and in silence. |
| List every entry for ever | Each version of the map goes whole to every node, and would grow by about 60 bytes with each change. |
| **List an entry until every keeper has synced it, and hold changes back past 1,000** | Chosen. Revocations and the changes that replace a keeper are never held back. |

The new test also found that two changes of one millisecond shared a row if their texts had one hash code. Each listed entry now has a millisecond of its own.

**Cost.** The map lists 32 entries while its keepers keep up, and about 60 kB at worst. If every keeper loses its disk, only the listed entries are left.
The list is at the end of the map's bytes, and absent if empty, so earlier maps and fingerprints are as they were.

**Tests.** `AuditEntriesOfTheMapTest`, `MapInTwoRegionsTest.theEntriesOfConfirmedChangesOutliveTheFirstRegionToo` and `theMapListsOnlyItsLatestChangesWhileItsThirdReplicaKeepsUp`.

# A new cluster asked for an override when its only joined founder was damaged

**How it showed.** A founder joined, and its log was damaged before the other two had joined. One damaged and two empty disks look like an old group that has lost everything, so the gate stayed shut.

Found by: the random runs.

**Cause.** The proof that a founder has had no term was in its log, and went with it.

**Fix.** A replica that joins with no term makes an empty file, `no-term`, and deletes it durably before it writes its first. While that file is there, damage hides no vote and no entry, and the replica
answers as an empty one. The size of the log or its receipt could have told the same, but an old group's can be as small.

**Cost.** A few syncs of the folder, once in a replica's life. A folder without the file is treated as before.

**Tests.** `DamagedFounderTest`. The log's storms now damage disks during the founding too.

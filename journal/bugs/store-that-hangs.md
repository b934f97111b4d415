# A store that hung or was slow stopped the archive, and blocked operators

**Found by** two independent tests of 0.6.0, on real processes.

| How it showed | The cause | The fix | After |
|---|---|---|---|
| One HTTPS upload stalled, and there was no cut and no output for 390 s. | The JDK's client closes a TLS socket only once its writer lets go. | Apache's client, which the library can abort, and a minute for each attempt | A cut after 61 s |
| A folder hung during a full copy. For 150 s `backup` and `cycles` were refused, and `abandon` gave up after 129 s. | The network's thread renewed the claim on the cut, whatever the reader did. | A `Claim` lapses a minute after the last part. `abandon` ends the leader's cut at once, and its reader goes on at the followers. A call to a folder has a minute. | Both were made during the hang. |
| Eight seconds of 503 threw a full copy away. In 120 s it began 7 copies of 64 MiB, stored no cut, and left 281 MiB. | Three attempts in the library, and none in the copy | 12 attempts with a backoff. A full copy repeats its segment for two minutes. One that is given up is deleted by the next pruning. | A cut after 21 s |
| No cut for 100 s, while 3,000 objects were deleted at 30 ms each. | The pruning ran to its end on the only thread. | `Pruning` makes one call between the archiver's other work, and skips the chains that it keeps. A bucket deletes 25 at once. | At most 2 s between cuts |
| No cut in 75 s after the node of `--connect` died. | Only that address was dialled. | The nodes of the last map are tried too. | Cuts go on. |
| 403 for ever after the bucket's key was replaced. | The file was read once. | It is read for each request, and the token's file for each connection. | Cuts go on. |
| A cut was unpacked in `/tmp`, whatever `TMPDIR` said. | The JVM ignores that variable. | The launcher passes it to commands, which name the folder. | |

By reading, two more. A refused token during a cut counted as a gap in the log. An archiver that had not yet claimed an archive, because its cluster was down, pruned it all the same.

| Option | Verdict |
|---|---|
| `DeleteObjects`, with 1,000 keys a request | Servers disagree about its checksum, and some lack it. Plain deletes work wherever 0.6.0 did. By arithmetic, a day's 370,000 take about eight minutes. |
| Prune on another thread | The simulator could not replay it. |
| A thread for each call to a folder | A write that ended late could meet its own repeat in one temporary file. |
| Keep a stalled copy's cut for longer, by a slow renewal | Each renewal refuses backups for six seconds. So a full copy starts again after two minutes without its store. |
| Let `backup` end a sound full copy | Hourly backups would starve a copy that takes hours. |

**Tests.** `StoreTroubleTest`, `BucketStoreTest`, `FoldersTest`, `ArchiverTest.cutsGoOnWhenAllTheNodes*` and `ArchiveIT`. `BucketStoreTest` stalls plain HTTP. The stall under TLS was run on real processes only.

**A mistake on the way.** Apache's jars were first given the prefix that keeps an archive's libraries from nodes. Nodes post to services with the same jars, and `TrialRestoreIT` failed.

A run against SeaweedFS, through a proxy that stalled, refused or broke off 6% of the requests, showed one more. The library takes a listing that breaks off for bad XML, and does not repeat it. That failed 1 of the first 9 restores. Such a page is now asked for again, and in the next run all 20 restores had all the money.
That run showed that Apache's client takes an answer that breaks off among its headers for a whole one. A broken date then failed the call, and a listing with no body would have counted as empty, which pruning must never believe. Both are now repeated.

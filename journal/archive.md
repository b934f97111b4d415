# Continuous backup

**The problem.** In a trial as a settlement network, a bad deployment made 1,374 wrong credits in 22 seconds. Restoring would have thrown away 6,703 settled payments, because the only backup was a whole copy that
someone had to take. Two backups of an idle cluster each copied all 43 MiB, in plain text, and nothing showed a backup's age.

**The decision.** A process outside the nodes pulls each kernel's committed entries, and stores the final batches. Each minute it makes a [cut](backup.md) that is only a mark in each log. A restore replays batches onto a full copy up to those marks.
Batches are changes of rows, so no program runs. The result is an ordinary backup, and all that follows is the code that there was.

| Question | Option | Verdict |
|---|---|---|
| Who uploads? | Each leader, every ten seconds | The first design. Every node would need the store's credentials, 12 MB of libraries and a queue to bound, and every change of leader a handover. |
| | **One process that pulls** | Chosen. A node only answers reads of its log. The price is that one thread encrypts and uploads for the whole cluster. |
| How many chains? | One for each kernel | 600 kernels would make 864,000 objects a day even when idle. |
| | **One for all** | Chosen. Unpacking sorts it into a file for each kernel. |
| What if two histories have one index? | Create each object only if it is absent | After an override that lost commits, that keeps the dead history. |
| | **Random names, digests, and a place that describes the log** | Chosen. A replica refuses a reader whose last entry with rows is not its own, and the archiver starts anew. |
| Who works out what is final? | The replica | It would need state for each reader, and a way to split a batch over replies. |
| | **The archiver, with the followers' own `FinalBatches`** | Chosen. It starts at a confirmed cut, where nothing is undecided. |
| Where is the age kept? | In the map | A new version of the map each minute, for every node. |
| | **In a small file on each node** | Chosen. The least age counts. |
| After the archiver's restart | Go on where it was | Not built. It has no private key, so it would need its places in the clear. It makes a full copy. |
| One kernel alone | Restore it | Impossible, since its peers remember later calls. So `abandon` stays. |

The libraries are AWS's SDK with its plainest HTTP client, and Tink's HPKE. Their 33 jars are not on a node's class path. The SDK is given its region, credentials, mode of defaults and an empty profile, since it would otherwise look for them, also at a machine's metadata address.

## A cheaper cut

A backup's cut takes a view on every replica, which each keeps for a minute. With a cut each minute they would never be free of one. A bare mark takes none, and so can also be made while a full copy is read.

A kernel must tell its clients nothing that follows its cut until all have cut. It used to withhold all their packets, also those of batches that were sealed before the cut and were about to commit. Those are in the cut, so they now go.
Under `spread` the wait of a later batch then overlaps its commit.

| Option | Verdict |
|---|---|
| Cut at an agreed time, and wait only for the clocks' error | A wrong clock would give a wrong backup. |
| Withhold nothing | A client could carry a result from a kernel that has cut to one that has not. |
| **Withhold only later batches** | Chosen. |

## What it costs

One run of `bench chain --spread --run-ahead --keyed` on three nodes and a busy machine made 6,400 calls a second, with a cut every ten seconds. The archive grew to 120 MB in about 45 seconds, which is some 400 bytes a call. Nothing is compressed.
The archiver used 13 s of processor time beside the nodes' 1.7 cores. One that could not connect used 8 s, so much of that is its start. At that size for a call, the whole peak would be 100 MB a second through one thread, which has not been tried.
The aims of 5% of the nodes' processor time and 20 ms at p99 have yet to be measured on a quiet machine, and so has the gain of the cheaper cut.

## How it is checked

- `ArchiveStormTest` restores every cut that was made among payments, all kinds of fault and a failing store, and counts the money. `ArchiverTest` compares an unpacked cut with a backup, byte by byte.
- Half of the random runs that take a backup take it from an archive, and the oracle judges the turns before the cut with those after the restore. `ArchiveRunsTest` shows that they fail if batches are not replayed, or a cut is stored too soon.
- `ArchiveIT` restores three times from a folder and three from SeaweedFS, with real processes that are killed meanwhile.

**A wrong guess.** The random runs at first wanted a cut among the faults, and got one in 2 of 16 runs, since some kernel nearly always lacked a leader. They now also restore from a cut after the faults, which builds on the batches of all that time.

Not tried: AWS itself.

## Changed tests

`BackupIT`'s payments moved into a method that `ArchiveIT` shares. It asserts what it did.

## Second reading

An independent reading, by a model, found no way to restore a state that the cluster did not have. It found three other faults.

| Fault | Fix |
|---|---|
| The archiver never looked whether its full copy was still there. After a second archiver had pruned it, or a folder was emptied or unmounted, it stored cuts that could not be restored for up to a day, and `status` showed no gap. | Before each cut it asks for the first segment of both chains, which is the one that pruning deletes first. If one is gone, it makes a full copy. |
| Another cluster's cut was restored, if its whole archive had been copied in and had the same key. | The cut must be of the cluster that has claimed the archive. |
| A local restore of six spread replicas wanted six regions. So six nodes became 18, with `region` placement. | It wants three regions. |

A segment that is lost from the middle of a chain is still found only by a restore or its `--check`. Listing both chains at each cut would find it, at one request for each thousand segments.

Nothing had tested that void batches stay out. `ArchiveVoidsTest` cuts a leader off from its followers while a neighbour runs ahead of it, with three replicas and with six. An archiver that takes every batch for final gave a wrong restore in 6 of 8 seeds.
With only two nodes a region it did in 2 of 7, and never with six replicas, where the neighbour has a copy of the lost batch. The test also fails without stamps. The random runs still show neither.

With the rules in place, 40 seeds of that test passed, and 30 of `ArchiveStormTest`. Six real nodes with six replicas, running ahead, were archived across a crash, and restored.

`BackupIT` asserts all that it did, and `ConstructorWorkTest` only lost two expected failures. Of nine ordinary changes beside a constructor that starts work in a loop, one needs a vouch: a new constant of an enum whose constants it names.

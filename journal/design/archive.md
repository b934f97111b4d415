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

The libraries are AWS's SDK with [Apache's HTTP client](../bugs/store-that-hangs.md), and Tink's HPKE. Their jars are not on a node's class path. The SDK is given its region, credentials, mode of defaults and an empty profile, since it would otherwise look for them, also at a machine's metadata address.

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

The aims were 5% of the main job's processor time, and 20 ms at p99. These are three runs each of the [safe configuration](../../docs/performance.md#the-safe-configuration) with `far` chains, in turn, on 32 idle cores.
`archive follow --cut-every 5s` was started against the benchmark's cluster as its vats were linked, and wrote to a folder. That is twelve times as many cuts as by default. No delay was added to the archiver's own connections.

| | No archive | Archive |
|---|---|---|
| Cores of each of 15 nodes | 0.755, 0.762, 0.749 | 0.786, 0.771, 0.803 |
| Cores of the archiver | | 0.31, 0.22, 0.24 |
| p50, ms | 666, 666, 666 | 676, 673, 691 |
| p99, ms | 715, 726, 854 | 730, 731, 763 |
| Stored | | 36 MB a second, or 300 bytes a call |

By the medians, p99 is 5 ms later, the nodes use 4% more, and the archiver adds 2%. **So the nodes are within the aim, and the two together miss it by about one point.** The third run with an archive waited 23 s for its host's processors. The other two come to 7% and 4%,
so these runs cannot resolve that point. The share of the nodes' 4% that is due to the frequent cuts, each of which asks every node for its status, was not measured.

**The cipher was most of the archiver.** A segment of 8 MiB was encrypted in one call. The JVM uses the AES instructions only in code that it has compiled, and a call every second never gets that far. 75% of the samples were in `GHASH` and `CounterMode`.
Each object now has its own key, sealed by HPKE, and its bytes go through Tink's stream of 4 KiB pieces. At 7.8 MB a second the archiver went from 0.23 cores to 0.09, in single runs on a busy machine.

What is left has no peak. SHA-256 is a sixth of the archiver's samples, and each byte is copied about ten times between the socket and the store. Nothing is compressed. At these rates the whole peak is 75 MB a second, or 6.5 TB a day, and half a core.
A million calls a second would need more than the archiver's one thread, and so a chain for each of several groups of kernels.

**A cut,** in the simulator, with a call every 5 ms and the archiver 40 ms from the other regions:

| Placement, and the vat | Usual answer | Worst at a cut | Calls that are over 20 ms late |
|---|---|---|---|
| `spread`, in the caller's region | 85 ms | 85 | None |
| `spread` or `region`, in another region | 82 to 84 | 161 | Those of 60 ms |
| `region`, in the caller's | 1 | 78 | Those of 60 ms |

So a cut costs at most the archiver's round trip, where it once cost 152 ms. With a cut each minute that meets one answer in a thousand. It would reach p99 only with a cut every six seconds. The wait is that of telling every kernel that all have cut, which only agreed clocks could shorten.

## How it is checked

- `ArchiveStormTest` restores every cut that was made among payments, all kinds of fault and a failing store, and counts the money. `ArchiverTest` compares an unpacked cut with a backup, byte by byte.
- Half of the random runs that take a backup take it from an archive, and the oracle judges the turns before the cut with those after the restore. `ArchiveRunsTest` shows that they fail if batches are not replayed, or a cut is stored too soon.
- `ArchiveIT` restores three times from a folder and three from SeaweedFS, among payments between real processes. Two cuts of each three are made while a node is dead, and the bucket's cluster is spread and runs ahead. Each restore must have all the money, and exactly the vats that were made before its time.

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

A segment that was lost from the middle of a chain was then found only by a restore or its `--check`. [The archiver now lists both chains](../bugs/cuts-that-could-not-be-restored.md).

Nothing had tested that void batches stay out. `ArchiveVoidsTest` cuts a leader off from its followers while a neighbour runs ahead of it, with three replicas and with six. An archiver that takes every batch for final gave a wrong restore in 6 of 8 seeds.
With only two nodes a region it did in 2 of 7, and never with six replicas, where the neighbour has a copy of the lost batch. The test also fails without stamps. The random runs still show neither.

With the rules in place, 40 seeds of that test passed, and 30 of `ArchiveStormTest`. Six real nodes with six replicas, running ahead, were archived across a crash, and restored.

`BackupIT` asserts all that it did, and `ConstructorWorkTest` only lost two expected failures. Of nine ordinary changes beside a constructor that starts work in a loop, one needs a vouch: a new constant of an enum whose constants it names.

## The pieces, read again

An independent reading, by a model, changed a real segment of 1,725 pieces in twelve ways. It was cut at a piece's end, emptied, extended or deleted, and pieces were dropped, doubled, exchanged or taken from another segment.
`restore --check` refused each by the segment's name. `ArchiveIT` checks more than it did before the cipher changed, and nothing less.

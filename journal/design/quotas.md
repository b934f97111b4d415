# Quotas, and dropping old versions

**The problem.** In `UnboundedStorageTest`, a vat that saved 4 MB on a disk with 2 MB of room stopped its neighbour. And 24 upgrades left 24 jars on every kernel.

## The default

These were weighed by reasoning, and only the last two were built.

| A vat may have | What is wrong with it |
|---|---|
| Half of the disk | No protection once others use the other half. It stops a vat that compresses well on a disk that is nearly empty. |
| As much as is free | When something else fills the disk, every vat's steps are parked, where a new leader would have cost a second. |
| Any size while half of the disk is free, and then the free space or a tenth of the disk | Many small vats can still fill a disk together. A large vat that compresses well is stopped early, once its disk is half full. |
| The same, but only once the files of one of the node's replicas are past that size (chosen) | Many small vats can still fill a disk together. |

Free space is the measure because a full compaction writes a kernel's rows again before it deletes the old ones.
The files are measured for each check-in, which a quick writer could outrun. So all the space that has gone since then counts as the largest replica's.

## Where the operator's number lives

In the map. In the vat's row it would have to follow moves, and could not cover vats that are yet to be made. In the nodes' files, a change would need restarts.

## What a call pays

At first a vat in memory had an allowance of 64 KiB, from which each turn subtracted its fields, rows and steps, and the counters were read only when that was used up.
That was a second count beside the true one, and it [missed whole kinds of data](../bugs/quota-missed-kinds-of-data.md). Now each turn that writes looks at the counters. The quota and the disk are looked up once in 64 KiB, and what a turn replaces is read only at the limit.

Objects, steps and references are counted when their batch is sealed, so a vat can pass its quota by one batch.

Large tables are estimated from one row in 16, which is poor when rows differ much in size: on real nodes, a vat with 200 tiny rows saved 32 of 500 kB under a quota of 1 MiB, until one fell in the sample and counted as 8 MB.

| To count exactly | What is wrong with it |
|---|---|
| Read before every write, in every vat | Vats with no quota pay too, and old estimates still need a recount. |
| A counter for large rows alone | A large row from before the counter would be subtracted without ever having been added. |
| Weigh a vat once it has a quota, and read before each of its writes from then on (chosen) | Its rows are read once, and again after each move. |

## What a full vat does

The first version treated a refusal like any failure, and the test's disk filled all the same, after 36 calls. A failed call is kept for a retry, which stores the very bytes that were refused.
So such a call is not kept: if its caller never looks, only its failure is listed. A one-way call is parked instead.

A call that throws for its own reasons is kept. Its caller may never look, and a one-way call has none:

| A one-way call that throws in a full vat | What is wrong with it |
|---|---|
| Park it (built, and undone) | Its object can then be neither read nor emptied. The calls behind it take the same disk. |
| List it without its message | It throws away arguments that were confirmed as saved, and that nobody else has. |
| Always keep it (built, and undone) | One caller can fill the disk, which stops every neighbour. |
| Keep it within a reserve, and past that treat it like a call that grows the vat (chosen) | The object waits for an operator in the end, as it would if those calls had succeeded. Its senders are then slowed, so the disk is safe. |

The reserve is half the quota, and at least 4 MiB. Kept calls have no counter of their own, and one could not be filled for those that are already saved. Two bounds on them cost nothing: how far the vat is past its quota, and what it has outside tables.
Alone, they [took timers for failed calls](../bugs/timers-used-up-the-reserve.md). So once both pass the reserve, `KeptCalls` searches the vat's steps, 1,024 for each failed call, and follows what is kept or removed meanwhile. Only what it has found can refuse a call.
It is not stored. After a change of leader or a move, a vat with many steps keeps more calls until the search has caught up, up to one more reserve. Searching them all at once would stall its kernel.
A call with a caller is told `OverQuota` past the reserve. An earlier reserve told it what was thrown and silently kept nothing, so that a retry of all failures missed it.

Results cannot be held to a quota either. Take two histories in which a vat saves the promises of 60 calls. In one the results are empty, and in the other each has 16 MiB. No node can tell them apart until the callees have run and committed, and then each result must be kept somewhere, or lost.
To reserve the largest value for each promise would let a vat with 1 GiB await 64 calls. So results count once they come, and stop the vat's next growth.

Deleting a large table takes steps, and a step is saved. So a full vat may have 1,000 steps of up to 1 KiB.

## Versions

The shard marks versions as dropped, and tells each kernel of each jar. A kernel deletes its copy unless a program there still needs it, since two programs or versions can share a jar.
That check also makes a late message harmless. What the versions could have saved is one merged schema, which stays. An earlier release's schema is rebuilt from the jars before any is dropped.

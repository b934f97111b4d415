# Pages that keep only the bits that vary

**Problem.** `bench chain --load peak --scale 20 --nodes 3` had cost 105 to 118 µs a call with a p99 of up to 1.2 s, and now cost 75 with no change. With `--spread` it cost 122.
A count of the [resident rows](resident-rows.md) gave the likely reason. A waiting promise is nine rows and 477 bytes, so a kernel's 100,000 took 47.7 MB. One replica in a heap of 512 MiB
may have 50.3 MB, and each of three a third of that. So the first case was at the edge of a spill, and the second far over it. There, reads of RocksDB on the loop took
about 22 µs, its compactions 9 and its table files 3.

All figures are from a virtual machine that other work kept busy, with a load average of 30 to 300 on 32 cores. Only runs that were side by side can be compared.

## Options

| Option | Why not |
|---|---|
| A larger share of the heap | Three replicas would need 143 MB, and twice that during checkpoints. |
| Pages outside the heap | It moves the same bytes to where no limit counts them. |
| Keys that share their prefix | Saves 135 of the 477 bytes. |
| LZ4 for each page | Each read would unpack a page, and each checkpoint would pack all of them again. |
| Followers that keep no resident rows | Patches need old values, and a new leader would first read 48 MB. |
| **For each length of row in a page, one pattern and a mask of the bits that vary** | Chosen. |

Only the last was built. Neighbouring rows differ in the low bits of a few names and times. `Long.compress` and `Long.expand` are single instructions on recent x86
processors, so a usual row is packed or restored in about eight steps, and any row can be read alone. Rows whose pattern would save nothing stay whole.

I expected 120 bytes for a promise, and a run at scale 5 had 178, with the calls in flight and each page's index. The bound went from 1.5 to 2 overlays, since
pages that do not change are now shared, and a checkpoint no longer encodes a second copy.

The checkpoint stores each page as it is, under its first key, and writes only those that changed. So runs, their merging at a restart and the flag for an unfinished spill are gone.
**The cost** is in random updates of a large resident table: each checkpoint then writes all of its pages, up to 128 MiB, where runs wrote the changes. That was not timed.

In a run's first two minutes promises expire in no order, and packing every page again took 3.5 µs on three replicas. A page that only loses rows now keeps its patterns.

## The other changes

| Change | Effect |
|---|---|
| A table lends its key and its encoder to the log, cells and frames are used again, and a write that changes nothing is dropped | 12.5 to 10.3 kB allocated with one replica, and 17.7 to 15.0 with three |
| Keys enter the overlay's order only at the next scan, when most timers have gone | Its tree took 0.9 µs, and left the profile's first thirty lines |
| A table counts the keys that have left its cache | It no longer asks the store for most rows that do not exist |

## Results

Each row is one pair of runs side by side, at scale 20 on three nodes with heaps of 512 MiB. The machine's load added 30 ms or more to every median, so the times say little.

| | Other build | µs a call: other, new | kB | p99, ms |
|---|---|---|---|---|
| One replica | `e54712f` | 131, 68 | 18.1, 10.1 | 3,821, 604 |
| | `e54712f` | 138, 66 | 18.0, 10.4 | 4,073, 562 |
| | Before these changes, with no spill | 61, 63 | 12.3, 10.4 | 611, 607 |
| `--spread` | Before these changes | 125, 81 | 27.0, 15.3 | 763, 651 |

Alone, `e54712f` took 109 µs and 12.5 kB. Other runs with `--spread` took 82 and 73 µs, and 84 with 1,000 vats a node. In one more pair the machine was so short of cores that neither build kept up.
So the gain in time is that of not spilling. Less garbage did not show in it.

A restart first answered after 1.8 s, against 2.9. Calling every vat afterwards took 1.7 s against 1.5, with 8.3 s of processor time against 5.7.

With [3,000 bytes in each hop](cadence.md#traffic-that-was-not-tuned-to), scale 5 with `--spread` still did not keep up.

## What did not help

| Tried, side by side | Result |
|---|---|
| Caches of 8,192 rows for each table, not 32,768 | 75.0 against 75.5 µs. Finding a slot took 4.0 against 4.4. |
| Huge pages, in `bench calls` | +4% and 0% |
| The JVM's usual inlining | 68 against 61 µs, since the compiler is still at work. +5% in `bench calls`. |
| The parallel collector | +9% in `bench calls`, but it stops for every full collection |
| A young generation of 24 MiB, to stay in the processor's cache | -30% |

The log's bytes are now copied eleven times, not fourteen. The rest are about 3 kB and under 1% of the time. Syncs take about 9 µs on three replicas, with their hand-offs.
One sync for all of a node's replicas, and io_uring, were again not tried.

## One saturated kernel

`bench overload surge` still has 0.5 to 0.86 of the first release's capacity, and `bench calls` on four cores made 276,000 calls a second beside Pekko's 253,000 to 263,000. **Both miss their aims.**
In one pair of profiles the loops took 12.4 µs for a call, against the first release's 9.1.

| Part | ns more | Cause |
|---|---|---|
| The overlay | 960 | Its hash table takes each write, where the first release cancelled most in a list. Alone it takes 100 ns a write, with no hot line. |
| Budgets of class-path code | 210 | The first release had none. |
| Checks that a saved field comes back the same | 190 | Likewise |
| The rest | 1,900 | No class has more than 210. |

Inlining is not the cause: the usual limits gave +17%, +14% and -10% in three pairs.

A call there writes six rows, and two of them are its answer going into the inbox and out again, because answers arrive by the thousand and the batch is sealed before they have run.
Two designs were tried against that. With no portions for heavy work, capacity rose by 11 and 12%, but small calls would lose their protection. With seals put off for 5 ms while work remains, commits
fell by half or more, but 60 to 100% of the answers were still written and the time for a call was the same. The next design to try is to leave packets undecoded until the kernel can run them.
One record for a promise and its continuation would save two more of the six.

# The rows of a call

**The problem.** A call of the peak's mix wrote 10.4 rows, read 1.7 from the store, and searched a table 60 times. A profile priced a write at 2.3 µs over three replicas, before checkpoints, and a read at 3.5 µs.
The aim was 5 writes, 15 searches and half of the kernel's time. It reached **6.3 writes, 38 searches and four fifths of the time**.

## Method

`SimulatedPeak` ran with three spread replicas, 1,000 vats a node and syncs of 5 ms, which gave 42 calls a batch. The times are processor time, from async-profiler on a crowded machine.
One build's kernel took from 28 to 32 µs there, so each gain below is an estimate, from the prices above or from its own part of the profile. `PeakCostTest` holds the counts, without those of each batch.

| Side by side, µs a call | Before | After |
|---|---|---|
| The kernel, without programs and their values | 39.9 | 31.9 |
| Followers' applying | 9.4 | 4.7 |
| Checkpoints | 8.2 | 4.2 |

The second column also has the cheaper applying and rarer checkpoints that were made meanwhile.

## What each change saved

| Change | Writes | Reads | µs |
|---|---|---|---|
| A vat with no mail starts its queues again, so its row stays the same and is not encoded | 1.49 | | 3.5 |
| Tasks become rows only at a seal, their spans come from their keys, and a vat points at its lane and its meter | | | 2.5 |
| A promise's last watcher moves into its place's row | 0.20 | 0.08 | 1.5 |
| A step stands for the entry of the result that it awaits (`ImpliedEntries`) | 0.73 | 0.19 | 3 |
| A place stands for its resolver's export | 0.22 | 0.09 | 1.5 |
| A batch writes all its vats' saved sizes in one note (`SizeRows`) | 1.06 | | 2 |
| An object's steps share one hold on it (`StepCounts`) | 0.70 | | 2 |
| A name that is newer than the last flush is not sought in the store | | 0.15 | 0.5 |
| Unused new rows leave a full cache early (`Newcomers`), and 2,048 alarms are kept in order. These were measured together. | | | 1 to 3 |
| `Lookahead` also overlaps the cache misses of different vats | | | 0 to 1 |
| A link samples small frames' flows | | | 0.8 |

Only the tasks' spans needed a migration. The other changes use spare bits of flags, so an old row is a valid new one. Three million idle promises take 72 bytes each.

What is left: states 1.37, steps 1.35, entries 1.30, alarms 0.64, programs' tables 0.39, places and exports 0.41, and 0.8 of all other kinds.
The entries are mostly fences, which every send must save. Apart from those searches, no method of the kernel takes 1 µs by itself.

## What failed, or was not built

| Idea | Result |
|---|---|
| A cache of 65,536 or 200,000 rows | Reads fell from 1.6 to 1.3 and 0.5, and the kernel's time did not. The collector's rose from 4.3 µs to 5.9 and 11.6. |
| Fifteen searches | Not pursued. Most of those that are left repeat one of the same turn, and the profile has the time in the first, which misses the processor's cache. All 38 take 4.4 µs. |
| Open addressing in `Slots` | Not built. It saves half a miss for an old row, and adds one for each short-lived row. |
| Log each batch's rows as one, and write them singly half a second later | Estimated at 5 µs, against 10 for the changes above. It would add about 40 ms to a takeover, and every reader of stored rows would have to know of it. |
| Encoding each frame while it is in the processor's cache, and not at the seal | In one profile each of `bench calls`, that work went from 4.0% to 2.5%. It was not worth a second way to encode. |
| A filter of the keys of programs' tables | Not built. A new leader would have to scan every row to fill it. |
| One wait queue for `Pacing` and `Parking`, and alarms keyed by vat | Not built. Neither queue is on an ordinary call's path. Both are also in the frames of a move that is under way, whose indexes a migration would have to merge across kernels. |

**A bug on the way.** A vat's confirmed time covered its mail up to an index, and a rested vat uses its indexes again. So it covered later calls too. `ConfirmedTimeTest` holds the fix.

## Heavy flows in a surge

Ordinary busy vats count as heavy by their rows, and so waited for a commit after each portion. Four variants ran at once on a quiet machine, on eight cores each, three times.

| Variant | `overload surge --seconds 15`: capacity, thousands a second | Bystanders' p99 beside `hot`, ms | `rows` | `promises` |
|---|---|---|---|---|
| As it was | 88, 108, 121 | 130, 126, 129 | 140, 133, 137 | 184, 215, 228 |
| **The wait lasts only as long as large values and slow turns cost** | 110, 113, 139 | 136, 134, 130 | 136, 128, 133 | 197, 232, 226 |
| Rows count half | 103, 115, 129 | 138, 127, 132 | 129, 141, 140 | 215, 261, 207 |
| Both | 110, 121, 151 | 127, 138, 133 | 133, 133, 134 | 205, 212, 215 |

The second was chosen, since it leaves batches as small as they were. It gains 14%. Bystanders lose 5 ms beside `hot` and 9 beside `promises`, and gain 4 beside `rows`, which three runs cannot tell from noise. Their calm p99 was 94 ms.

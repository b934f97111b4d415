# Large values in parts

**The problem.** A value of 16 MiB was one commit. On its way out and back it was committed whole up to four times, and was written twice in some of those
commits: as a blob, and again as a link's chunks. Each commit took 60 to 180 ms and stopped its kernel. A bystander's slowest call in `hog large` met seven of them.

## What was built

One rule: **a large value is written a part at a time before any row mentions it.** Until then it is a draft, which a new leader deletes. So nothing
about a half-written value has to be recovered, and the commit that does mention it is small.

| Where it comes from | How |
|---|---|
| A client | It sends the parts ahead of the request, and gets a large event in the same way. |
| A link | The same parts, ahead of the frames. They are written where they will stay, and not joined. |
| A turn | The turn is held in memory while its values are written. Its message waits in its object's stall, as a parked turn's does, and its vat takes no other turn. |

A `Value` may now name stored parts in place of holding bytes. So it moves from an inbox to an outbox or an event as a number, and only a turn reads it whole.

| Other ways to write a large turn | Against it |
|---|---|
| Apply its effects in portions | Each portion is a state that a new leader must finish, and every reader of the rows must know of it. |
| Apply it at once, and let its bytes follow | No later batch could commit before them. |
| Let the vat's other objects go on meanwhile | They could see a later time, or a later state of a promise, and yet commit first. |
| Hold it in a new kind of row | The stall already keeps a tried call in order, through crashes and moves. |

A held turn is forgotten if the leader changes or its vat moves or ends, and then it has had no effect. The simulators had recorded a turn with the batch that it
ran in, and now record it with the one in which it takes effect. In 900 random runs of bare kernels, 16,006 turns were held, and a crash forgot 90 of their values.
`LargeValuesTest` crashes each kernel after every commit of a value's way out and back.

## What was slow after that

The slowest calls were laid beside every step, seal, sync, checkpoint and collection, and beside samples of each loop's stack and its waits for a processor.

| Found | Change |
|---|---|
| Reading a value for its turn took up to 157 ms. Tables of large rows were not [read back](checkpoints.md) into the system's cache. | All are. The usual turn of `large` takes 13 to 16 ms. |
| When the clients of `deaf` woke, each seal gave them 4 MiB and took up to 63 ms. | Clients with large events share 512 KiB a seal. |
| Acknowledging a bundle read it from disk, for up to 32 ms in `burst`. | A bundle of 16 KiB or more keeps its bytes in a blob of this kind. |
| Parts escaped the limit on a client's packet. | They count against it together. |

## Not done

- **Compaction.** Values arrive side by side, so each checkpoint's table overlaps all the others. For 1 GiB of parts, RocksDB wrote 4 GB on each node. Over the usual p99,
  `large` was 99 and 210 ms as it is, 76 and 118 with no compaction, 90 and 503 with compaction at the lowest priority, and 93 with a quarter as many compactions. Other work shared that
  disk, so these decide nothing. Taking clients' large values one at a time would probably help more.
- **Some turns are still one commit:** one that puts a large row in a table, one whose many values are each under 128 KiB, and a host's.
- A kernel holds at most one largest turn's values in memory. Beyond that, as when several vats surprise it together, it writes them at once.
